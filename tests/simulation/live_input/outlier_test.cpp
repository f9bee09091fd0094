#include <fmt/format.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>

#include "connectors/sink_reader.h"
#include "runtime/engine.h"
#include "simulation/workload.h"

namespace lockstep {
namespace {

using std::chrono::milliseconds;

constexpr int kRowCount = 100;  // In each partition, one for each second.
constexpr int kOutlierOffset = 20;
constexpr Duration kOutlierTime = milliseconds(2000);
constexpr Duration kEndTime = milliseconds(20000);

constexpr std::string_view kWindowQuery = R"(
  SELECT MIN(id), MAX(id), COUNT(*) FROM TABLE(TUMBLE(TABLE event, DESCRIPTOR(event_time), INTERVAL '2' SECOND))
  GROUP BY window_start, window_end)";
constexpr std::string_view kJoinQuery = R"(
  SELECT a.id, b.id, a.id + b.id FROM event a, event b
  WHERE a.kind = b.kind AND a.event_time BETWEEN b.event_time - INTERVAL '3' SECOND AND b.event_time)";

// Runs one engine to the end of its input, and keeps its output.
class RecordingHost final : public EngineHost {
 public:
  void SendFrame(int /*node_index*/, std::string /*frame*/) override { FAIL() << "there is only one node"; }
  void StageOutput(OutputSegment segment) override { segments_.push_back(std::move(segment)); }
  void SaveSnapshot(NodeSnapshot /*snapshot*/) override { is_saved_ = true; }
  void ReportFailure(std::exception_ptr error) override { std::rethrow_exception(error); }
  void ReportEndOfInput() override { has_ended_ = true; }

  std::vector<std::string> Run(const std::shared_ptr<const PhysicalPlan>& plan, const RecordedTable& table,
                               Scheduler& scheduler) {
    Assignment assignment{.key_groups = {{0, kKeyGroupCount}}};
    for (const PartitionInfo& partition : table.partitions) assignment.partitions[0].push_back({partition});
    SimulatedProcess process(scheduler);
    const std::shared_ptr<Engine> engine = StartEngine(plan, assignment, {}, {.parallelism = 2}, process, *this);
    while (!has_ended_) scheduler.RunNextEvent();
    engine->RequestCheckpoint(false);
    while (!is_saved_) scheduler.RunNextEvent();
    bool is_stopped = false;
    engine->Stop([&] { is_stopped = true; });
    while (!is_stopped) scheduler.RunNextEvent();

    std::vector<std::string> rows;
    for (const OutputSegment& segment : segments_) {
      if (segment.query_index == OutputSegment::kAuditIndex) continue;
      plan->connectors.sinks.at(1)->GetReader().ReadStaged(segment.staged_bytes,
                                                           [&](std::string_view row) { rows.emplace_back(row); });
    }
    return rows;
  }

 private:
  std::vector<OutputSegment> segments_;
  bool has_ended_ = false;
  bool is_saved_ = false;
};

// Partition 1 has one record 60 s ahead of its others. On files that is an outlier and harms no other record, so live
// input must give the same rows however the records arrive.
class LiveOutlierTest : public testing::TestWithParam<std::string_view> {
 protected:
  void SetUp() override {
    std::filesystem::create_directories(directory_ / "input");
    for (int partition = 0; partition < 2; ++partition) {
      std::ofstream file(directory_ / "input" / std::to_string(partition));
      for (int offset = 0; offset < kRowCount; ++offset) {
        const int second = offset + (partition == 1 && offset == kOutlierOffset ? 60 : 0);
        file << fmt::format("{},0,2020-01-01 00:{:02}:{:02}\n", partition * kRowCount + offset, second / 60,
                            second % 60);
      }
    }
    std::ofstream(directory_ / "job.sql") << R"(
      CREATE TABLE event (id BIGINT, kind INT, event_time TIMESTAMP(3), WATERMARK FOR event_time AS event_time)
      WITH ('connector' = 'filesystem', 'path' = 'input', 'format' = 'csv');
      CREATE TABLE output (first_value_ BIGINT, second_value BIGINT, third_value BIGINT)
      WITH ('connector' = 'filesystem', 'path' = 'output', 'format' = 'csv');
      INSERT INTO output)" << GetParam();
  }

  void TearDown() override { std::filesystem::remove_all(directory_); }

  void ExpectRowsOfFiles(const BurstTable& bursts) {
    const Workload workload = LoadWorkload(directory_);
    const std::vector<std::string> expected_rows = workload.expected_rows.value().at(1);
    for (uint64_t seed = 1; seed <= 20; ++seed) {
      Scheduler scheduler(seed);
      JobConnectors connectors = workload.connectors;
      connectors.sources[0] = CreatePacedSource(workload.tables.at(0), scheduler, {.is_live = true, .bursts = bursts});
      const auto plan = std::make_shared<const PhysicalPlan>(CreatePhysicalPlan(workload.plan, connectors, {}));
      std::vector<std::string> rows = RecordingHost().Run(plan, workload.tables.at(0), scheduler);
      std::ranges::sort(rows);
      ASSERT_EQ(rows, expected_rows) << "seed " << seed;
    }
  }

  const std::filesystem::path directory_ =
      std::filesystem::temp_directory_path() / fmt::format("lockstep-live-outlier-{}", getpid());
};

// The reader of partition 1 says that it has caught up while the rows that refute the jump are on their way, and the
// other partition has run 30 s ahead of them.
TEST_P(LiveOutlierTest, CutWaitsForRowsThatAreAtTheBroker) {
  ExpectRowsOfFiles({{{{}, kOutlierOffset}, {kOutlierTime + milliseconds(100), 50}, {kEndTime, kRowCount}},
                     {{{}, kOutlierOffset},
                      {kOutlierTime, kOutlierOffset + 1},
                      {kOutlierTime + kMaxCaughtUpAge, 50},
                      {kEndTime, kRowCount}}});
}

TEST_P(LiveOutlierTest, LaterRowsTakeBackTheJump) {
  ExpectRowsOfFiles(
      {{{{}, kOutlierOffset}, {kOutlierTime * 4, 50}, {kEndTime, kRowCount}},
       {{{}, kOutlierOffset}, {kOutlierTime, kOutlierOffset + 1}, {kOutlierTime * 4, 50}, {kEndTime, kRowCount}}});
}

INSTANTIATE_TEST_SUITE_P(Queries, LiveOutlierTest, testing::Values(kWindowQuery, kJoinQuery));

}  // namespace
}  // namespace lockstep
