#include "plan/lookback.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "plan/result_bounds.h"
#include "reference/operator_tree.h"
#include "sql/compile_job.h"

namespace lockstep {
namespace {

constexpr int64_t kStartOf2024 = 1'704'067'200'000;
constexpr int64_t kSpringClockChange = 1'711'846'800'000;  // In Europe/Berlin, 2024.
constexpr int64_t kAutumnClockChange = 1'729'990'800'000;
constexpr int kTableCount = 3;

// `windows` is a window table function over rows with a column `v`. The tables are a, b and c.
LogicalNodePtr CompileWindowSums(const std::string& windows, const std::string& zone = "UTC",
                                 const std::string& options = "") {
  std::string sql = fmt::format("SET 'table.local-time-zone' = '{}';", zone);
  for (const char* name : {"a", "b", "c"}) {
    sql += fmt::format(
        "CREATE TABLE {} (k BIGINT, v BIGINT, t TIMESTAMP_LTZ(3), WATERMARK FOR t AS t - INTERVAL '1' SECOND) "
        "WITH ('connector' = 'filesystem'{});",
        name, options);
  }
  sql += fmt::format(
      "CREATE TABLE sums WITH ('connector' = 'blackhole') AS "
      "SELECT window_end, SUM(v) AS total FROM TABLE({}) GROUP BY window_start, window_end;",
      windows);
  return CompileJob(sql).queries.front().root;
}

std::string FormatTumble(const std::string& query) {
  return fmt::format("TUMBLE(({}), DESCRIPTOR(t), INTERVAL '10' MINUTE)", query);
}

std::string FormatJoin(const std::string& columns, const std::string& type = "INNER") {
  return fmt::format(
      "SELECT {} FROM a {} JOIN b ON a.k = b.k AND b.t BETWEEN a.t - INTERVAL '2' MINUTE AND a.t + INTERVAL '7' MINUTE",
      columns, type);
}

struct InputRecord {
  int table_index = 0;
  Row values;
  int64_t event_time = 0;
};

// Returns a record of each table for every minute of the 8 hours around `time`.
std::vector<InputRecord> GenerateRecords(int64_t time, std::mt19937_64& random) {
  std::vector<InputRecord> records;
  for (int64_t minute = -240; minute < 240; ++minute) {
    const int64_t event_time = time + minute * kMillisPerMinute;
    for (int table_index = 0; table_index < kTableCount; ++table_index) {
      const Row values = {Value{static_cast<int64_t>(random() % 3)}, Value{static_cast<int64_t>(1 + random() % 1000)},
                          Value{Timestamp{event_time}}};
      records.push_back({table_index, values, event_time});
    }
  }
  return records;
}

struct SumCollector final : RowCollector {
  void Emit(Row row, const Firing* /*firing*/) override {
    sums.emplace(row[0].Get<Timestamp>().millis, row[1].Get<int64_t>());
  }
  void ReportLateRow(Lateness /*lateness*/) override {}

  std::multiset<std::pair<int64_t, int64_t>> sums;
};

auto ComputeSums(const LogicalNodePtr& root, const std::vector<InputRecord>& records,
                 const std::map<int, int64_t>& min_event_times) {
  OperatorTree tree(root);
  SumCollector output;
  for (const InputRecord& record : records) {
    const auto min_time = min_event_times.find(record.table_index);
    const bool is_omitted = min_time != min_event_times.end() && record.event_time < min_time->second;
    for (int leaf_index = 0; leaf_index < std::ssize(tree.leaves()); ++leaf_index) {
      tree.ProcessWatermark(leaf_index, record.event_time - kMillisPerSecond, output);
      const auto& scan = std::get<ScanNode>(tree.leaves()[leaf_index]->operation);
      if (is_omitted || scan.table->table_index != record.table_index) continue;
      Row row;
      for (const FieldPath& field : scan.fields) row.push_back(record.values[field.front()]);
      tree.ProcessRow(leaf_index, std::move(row), output);
    }
  }
  for (int index = 0; index < std::ssize(tree.leaves()); ++index) tree.ProcessWatermark(index, kMaxWatermark, output);
  return output.sums;
}

TEST(LookbackTest, OlderRecordsChangeNoWindowAfterTheBoundary) {
  const std::string hop = "HOP(TABLE a, DESCRIPTOR(t), INTERVAL '5' MINUTE, INTERVAL '15' MINUTE)";
  const std::string hop_sums = "SELECT k, SUM(v) AS v, window_time AS t FROM TABLE(" + hop +
                               ") GROUP BY k, window_start, window_end, window_time";
  const std::vector<std::string> windows = {
      hop,
      "TUMBLE(TABLE a, DESCRIPTOR(t), INTERVAL '1' HOUR)",
      "TUMBLE(TABLE a, DESCRIPTOR(t), INTERVAL '10' MINUTE, INTERVAL '3' MINUTE)",
      "CUMULATE(TABLE a, DESCRIPTOR(t), INTERVAL '5' MINUTE, INTERVAL '30' MINUTE)",
      FormatTumble(hop_sums),
      FormatTumble(FormatJoin("a.v + b.v AS v, a.t")),
      FormatTumble(FormatJoin("a.v + b.v AS v, b.t")),
      FormatTumble(FormatJoin("COALESCE(b.v, 0) - a.v AS v, a.t", "LEFT")),
      FormatTumble("SELECT j.v + c.v AS v, c.t FROM (" + FormatJoin("a.k, a.v + b.v AS v, b.t") +
                   ") j JOIN c ON j.k = c.k AND c.t BETWEEN j.t AND j.t + INTERVAL '4' MINUTE"),
      FormatTumble("SELECT h.v + b.v AS v, b.t FROM (" + hop_sums +
                   ") h JOIN b ON h.k = b.k AND b.t BETWEEN h.t AND h.t + INTERVAL '25' MINUTE"),
      FormatTumble(
          "SELECT MAX(v) OVER (PARTITION BY k ORDER BY t RANGE INTERVAL '9' MINUTE PRECEDING) AS v, t FROM a")};
  std::mt19937_64 random(1);
  for (const std::string& window : windows) {
    for (const int64_t time : {kStartOf2024, kSpringClockChange, kAutumnClockChange}) {
      const LogicalNodePtr root = CompileWindowSums(window, time == kStartOf2024 ? "UTC" : "Europe/Berlin");
      const std::vector<InputRecord> records = GenerateRecords(time, random);
      for (int repetition = 0; repetition < 6; ++repetition) {
        const int64_t boundary = time + static_cast<int64_t>(random() % 180) * kMillisPerMinute;
        const LogicalNodePtr restricted = RestrictWindowEnds(root, {.after = boundary});
        const auto expected_sums = ComputeSums(restricted, records, {});
        ASSERT_FALSE(expected_sums.empty());
        ASSERT_EQ(ComputeSums(restricted, records, FindMinEventTimes(*root, boundary + 1)), expected_sums)
            << window << " after " << boundary;
      }
    }
  }
}

TEST(LookbackTest, AnIntervalJoinAddsOnlyTheReachOfTheOtherSide) {
  const LogicalNodePtr root = CompileWindowSums(FormatTumble(FormatJoin("a.v, b.t")));
  const std::map<int, int64_t> expected_times = {{0, kStartOf2024 - 7 * kMillisPerMinute}, {1, kStartOf2024}};
  EXPECT_EQ(FindMinEventTimes(*root, kStartOf2024 + 1), expected_times);
  EXPECT_EQ(FindMinEventTimesByWindowStart(*root, kStartOf2024), expected_times);
  EXPECT_EQ(DescribeLookbacks(*root), "a 17 min, b 10 min");
}

TEST(LookbackTest, UnboundedHistoryNeedsAHorizon) {
  const std::vector<std::string> windows = {
      "SESSION(TABLE a, DESCRIPTOR(t), INTERVAL '1' MINUTE)",
      FormatTumble("SELECT v, t FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY k ORDER BY t) n FROM a) WHERE n = 1"),
      FormatTumble("SELECT SUM(v) OVER (ORDER BY t) AS v, t FROM a"),
      FormatTumble("SELECT SUM(v) OVER (ORDER BY t ROWS 2 PRECEDING) AS v, t FROM a"),
      FormatTumble("SELECT SUM(v * 1E-1) OVER (ORDER BY t RANGE INTERVAL '1' MINUTE PRECEDING) AS v, t FROM a")};
  for (const std::string& window : windows) {
    EXPECT_EQ(FindMinEventTimes(*CompileWindowSums(window), kStartOf2024 + 1).at(0), kMinWatermark) << window;
    const LogicalNodePtr root = CompileWindowSums(window, "UTC", ", 'scan.history.horizon' = '2 h'");
    const int64_t lookback_ms = kStartOf2024 - FindMinEventTimes(*root, kStartOf2024 + 1).at(0);
    EXPECT_GE(lookback_ms, 2 * kMillisPerHour) << window;
    EXPECT_LE(lookback_ms, 2 * kMillisPerHour + kMillisPerMinute) << window;
  }
}

TEST(LookbackTest, TheGapBoundsTheHistoryOfASessionWithAKnownStart) {
  const LogicalNodePtr root = CompileWindowSums("SESSION(TABLE a, DESCRIPTOR(t), INTERVAL '1' MINUTE)");
  EXPECT_EQ(FindMinEventTimesByWindowStart(*root, kStartOf2024).at(0), kStartOf2024 - kMillisPerMinute);
}

}  // namespace
}  // namespace lockstep
