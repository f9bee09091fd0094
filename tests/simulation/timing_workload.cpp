#include "simulation/timing_workload.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "simulation/simulated_topic.h"
#include "sql/compile_job.h"

namespace lockstep {
namespace {

using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace)

constexpr int kTableCount = 3;
constexpr uint64_t kKeyCount = 6;
// Stragglers have a key of their own, so that the rows of all other keys do not depend on them.
constexpr int kStragglerKey = -1;
// A record is punctual if it is readable this long before the maximum append delay has passed.
constexpr Duration kAppendDelayMargin = 200ms;

constexpr std::string_view kSourceColumns =
    "k BIGINT, ms BIGINT, arrival AS PROCTIME(), t AS TO_TIMESTAMP_LTZ(ms, 3), "
    "WATERMARK FOR t AS t - INTERVAL '0.5' SECOND";

// The rows of each depend on the order of the tables, and on idleness only through late records.
constexpr std::array<std::string_view, 6> kQueries = {
    "SELECT k, MIN(ms), COUNT(*) FROM TABLE(TUMBLE(TABLE t0, DESCRIPTOR(t), INTERVAL '1' SECOND)) "
    "GROUP BY k, window_start, window_end",
    "SELECT k, MIN(ms), COUNT(*) FROM TABLE(TUMBLE(TABLE united, DESCRIPTOR(t), INTERVAL '1' SECOND)) "
    "GROUP BY k, window_start, window_end",
    "SELECT k, MIN(ms), COUNT(*) FROM TABLE(SESSION(TABLE united PARTITION BY k, DESCRIPTOR(t), INTERVAL '1' SECOND)) "
    "GROUP BY k, window_start, window_end",
    "SELECT a.k, a.ms, b.ms FROM t0 a LEFT JOIN t2 b ON a.k = b.k AND b.t BETWEEN a.t AND a.t + INTERVAL '2' SECOND",
    "SELECT a.k, a.ms, b.ms FROM t1 a JOIN t2 b ON a.k = b.k",
    "SELECT k, ms, ms FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY k ORDER BY arrival) AS row_index FROM united) "
    "WHERE row_index = 1"};

// Its TTL expires nothing, but makes a backlog derive the idleness of its tables.
constexpr std::string_view kEventTimeDeduplication =
    "SELECT k, ms, ms FROM (SELECT /*+ STATE_TTL('united' = '1 d') */ *, "
    "ROW_NUMBER() OVER (PARTITION BY k, ms ORDER BY t) AS row_index FROM united) WHERE row_index = 1";

std::string DrawJobSql(Scheduler& scheduler) {
  const auto format_table = [](const std::string& name, std::string_view columns) {
    return fmt::format("CREATE TABLE {0} ({1}) WITH ('connector' = 'filesystem', 'path' = '{0}', 'format' = 'json');\n",
                       name, columns);
  };
  std::string sql = fmt::format("SET 'table.exec.state.ttl' = '{} s';\n", scheduler.DrawInteger(1, 5));
  for (int index = 0; index < kTableCount; ++index) sql += format_table(fmt::format("t{}", index), kSourceColumns);
  sql += "CREATE VIEW united AS SELECT * FROM t0 UNION ALL SELECT * FROM t1;\n";
  const uint64_t query_mask = scheduler.DrawInteger(2, (1 << kQueries.size()) - 1);
  const auto add_query = [&](size_t index, std::string_view query) {
    sql += format_table(fmt::format("sink{}", index), "k BIGINT, x BIGINT, y BIGINT");
    sql += fmt::format("INSERT INTO sink{} {};\n", index, query);
  };
  for (size_t index = 0; index < kQueries.size(); ++index) {
    if ((query_mask >> index) % 2 != 0) add_query(index, kQueries[index]);
  }
  if (query_mask >> (kQueries.size() - 1) != 0) add_query(kQueries.size(), kEventTimeDeduplication);
  return sql;
}

// The ranges ascend, and leave time for the retries after each.
std::vector<TimeRange> DrawOutages(Scheduler& scheduler, Duration end_time) {
  std::vector<TimeRange> outages;
  for (Duration time{}; scheduler.DrawChance(0.5);) {
    const Duration start_time = time + scheduler.DrawDuration(0s, 20s);
    const Duration duration = scheduler.DrawDuration(kMinOutageDuration, scheduler.DrawChoice<Duration>({2500ms, 10s}));
    time = start_time + (1 + kRetryDelayFactor) * duration;
    if (time < end_time) outages.push_back({start_time, start_time + duration});
  }
  return outages;
}

class PartitionGenerator {
 public:
  PartitionGenerator(Scheduler& scheduler, const TopicLog& log, bool has_stragglers)
      : scheduler_(scheduler),
        log_(log),
        has_stragglers_(has_stragglers),
        max_append_delay_(std::chrono::milliseconds(log.options.max_append_delay_ms)),
        max_interval_(scheduler.DrawChoice<Duration>({500ms, 500ms, 3s, 15s})),
        max_read_delay_(scheduler.DrawChance(0.5) ? max_append_delay_ - kAppendDelayMargin : Duration{}),
        transaction_probability_(scheduler.DrawChoice<double>({0, 0, 0, 0.03})) {}

  std::vector<LoggedRecord> DrawRecords(TimeRange range) {
    for (Duration time = range.start + DrawInterval(); time < range.end; time += DrawInterval()) {
      AppendRecord(time, range.end);
    }
    // All partitions end in one step, so that none is left out of the watermark earlier.
    records_.push_back({FormatRecord(0, range.end), range.end, range.end});
    return std::move(records_);
  }

 private:
  static std::string FormatRecord(int64_t key, Duration event_time) {
    return fmt::format(R"({{"k":{},"ms":{}}})", key, ConvertToWallTimeMs(event_time));
  }

  Duration DrawInterval() { return scheduler_.DrawDuration(1ms, scheduler_.DrawChance(0.03) ? 20s : max_interval_); }

  void AppendRecord(Duration send_time, Duration end_time) {
    LoggedRecord record{has_stragglers_ && scheduler_.DrawChance(0.1)
                            ? FormatRecord(kStragglerKey, send_time - scheduler_.DrawDuration(0s, 5s))
                            : FormatRecord(static_cast<int64_t>(scheduler_.DrawInteger(1, kKeyCount)), send_time),
                        send_time};
    for (const TimeRange& outage : log_.outages) {
      if (outage.Contains(send_time))
        record.append_time = outage.end + scheduler_.DrawDuration(0s, (outage.end - outage.start) * 3 / 2);
    }
    const LoggedRecord previous =
        records_.empty() ? LoggedRecord{{}, Duration::min(), Duration::min()} : records_.back();
    record.append_time = std::max(record.append_time, previous.append_time);
    record.readable_time = record.append_time + scheduler_.DrawDuration(0s, max_read_delay_);
    if (previous.is_transactional && record.append_time < previous.readable_time) {
      record.is_transactional = true;
      record.readable_time = previous.readable_time;
    } else if (scheduler_.DrawChance(transaction_probability_)) {
      record.is_transactional = true;
      record.readable_time = record.append_time + max_append_delay_ - kAppendDelayMargin +
                             scheduler_.DrawDuration(2ms, scheduler_.DrawChoice<Duration>({kAppendDelayMargin, 8s}));
    }
    record.readable_time = std::max(record.readable_time, previous.readable_time);
    if (record.readable_time < end_time) records_.push_back(std::move(record));
  }

  Scheduler& scheduler_;
  const TopicLog& log_;
  bool has_stragglers_;
  Duration max_append_delay_;
  Duration max_interval_;
  Duration max_read_delay_;
  double transaction_probability_;
  std::vector<LoggedRecord> records_;
};

// The records of a transaction take effect at its commit, which the log holds.
void AddCommitTimes(const TopicLog& log, int table_index, std::vector<WatermarkOverride>& overrides) {
  for (int index = 0; index < std::ssize(log.partitions); ++index) {
    for (int64_t offset = 0; offset < std::ssize(log.partitions[index]); ++offset) {
      const LoggedRecord& record = log.partitions[index][offset];
      if (!record.is_transactional) continue;
      overrides.push_back({.kind = WatermarkOverride::Kind::kRaiseClock,
                           .partition_id = MakePartitionId(table_index, index),
                           .position = MakePosition(offset),
                           .step = MakeStep(ConvertToWallTimeMs(record.readable_time) / log.options.tick_interval_ms)});
    }
  }
}

void LogTopic(const TopicLog& log) {
  for (const TimeRange& outage : log.outages)
    spdlog::info("outage from {} to {} ms", outage.start / 1ms, outage.end / 1ms);
  for (size_t index = 0; index < log.partitions.size(); ++index) {
    for (size_t offset = 0; const LoggedRecord& record : log.partitions[index]) {
      spdlog::info("partition {}, offset {}: {} is appended at {} ms and {} at {} ms", index, offset++, record.payload,
                   record.append_time / 1ms, record.is_transactional ? "committed" : "readable",
                   record.readable_time / 1ms);
    }
  }
}

}  // namespace

Workload DrawTimingWorkload(Scheduler& scheduler, Duration end_time) {
  const std::string sql = DrawJobSql(scheduler);
  spdlog::info("{}", sql);
  Workload workload{"timing", CompileJob(sql)};
  workload.connectors = CreateConnectors(workload.plan, "/");
  workload.has_topics = true;
  const bool has_stragglers = scheduler.DrawChance(0.5);
  const bool has_idle_timeouts = scheduler.DrawChance(0.6);
  const bool has_outages = scheduler.DrawChance(0.5);
  ReferenceOptions options;
  for (auto& [table_index, source] : workload.connectors.sources) {
    TopicLog log{{.order = ScanOrder::kAppend}};
    log.options.idle_timeout_ms = has_idle_timeouts ? scheduler.DrawChoice<int64_t>({0, 500, 2000, 2000}) : 0;
    log.options.max_append_delay_ms = scheduler.DrawChoice<int64_t>({200, 1000, 1000, 1000, 8000});
    if (has_outages) log.outages = DrawOutages(scheduler, end_time);
    const TimeRange range{-scheduler.DrawChoice<Duration>({0s, 10s, 1min}), end_time};
    for (uint64_t count = scheduler.DrawInteger(1, 3); count > 0; --count)
      log.partitions.push_back(PartitionGenerator(scheduler, log, has_stragglers).DrawRecords(range));
    spdlog::info("table {}: {} partitions, idle timeout {} ms, append delay {} ms, {} outages", table_index,
                 log.partitions.size(), log.options.idle_timeout_ms, log.options.max_append_delay_ms,
                 log.outages.size());
    LogTopic(log);
    AddCommitTimes(log, table_index, options.overrides);
    source = CreateTopicSource(workload.plan.tables[table_index], std::move(log), scheduler);
    options.inputs[table_index].partitions = source->ListPartitions({});
  }
  workload.expected_rows = ComputeReferenceRows(workload.plan, workload.connectors, options);
  // Whether a straggler is late depends on when a partition became idle.
  if (has_stragglers && has_idle_timeouts)
    workload.undetermined_row_prefix = fmt::format(R"({{"k":{},)", kStragglerKey);
  return workload;
}

}  // namespace lockstep
