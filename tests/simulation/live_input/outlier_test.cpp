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
  explicit RecordingHost(size_t batch_size = 0) : batch_size_(batch_size) {}

  void SendFrame(int /*node_index*/, std::string /*frame*/) override { FAIL() << "there is only one node"; }
  void StageOutput(OutputSegment segment) override { segments_.push_back(std::move(segment)); }
  void SaveSnapshot(NodeSnapshot /*snapshot*/) override { is_saved_ = true; }
  void ReportFailure(std::exception_ptr error) override { std::rethrow_exception(error); }
  void ReportEndOfInput() override { has_ended_ = true; }

  // `observe_engine` runs after each event until the end of the input.
  std::vector<std::string> Run(
      const std::shared_ptr<const PhysicalPlan>& plan, const RecordedTable& table, Scheduler& scheduler,
      const std::function<void(const Engine&)>& observe_engine = [](const Engine&) {}) {
    Assignment assignment;
    for (const PartitionInfo& partition : table.partitions) assignment.partitions[0].push_back({partition});
    SimulatedProcess process(scheduler);
    const std::shared_ptr<Engine> engine =
        StartEngine(plan, assignment, {}, {.parallelism = 2, .batch_size = batch_size_}, process, *this);
    for (; !has_ended_; observe_engine(*engine)) scheduler.RunNextEvent();
    engine->RequestCheckpoint();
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
  const size_t batch_size_;
  std::vector<OutputSegment> segments_;
  bool has_ended_ = false;
  bool is_saved_ = false;
};

void WriteJob(const std::filesystem::path& directory, std::string_view query) {
  std::ofstream(directory / "job.sql") << R"(
    CREATE TABLE event (id BIGINT, kind INT, event_time TIMESTAMP(3), WATERMARK FOR event_time AS event_time)
    WITH ('connector' = 'filesystem', 'path' = 'input', 'format' = 'csv');
    CREATE TABLE output (first_value_ BIGINT, second_value BIGINT, third_value BIGINT)
    WITH ('connector' = 'filesystem', 'path' = 'output', 'format' = 'csv');
    INSERT INTO output)" << query;
}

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
    WriteJob(directory_, GetParam());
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

// A leading partition keeps the buffer full, and the sparse partition's only record is deferred.
TEST(SparsePartitionTest, DeferredValueDoesNotLimitAnEpochToOnePartition) {
  constexpr int kDensePartitionCount = 400;
  constexpr int kLeadingRowCount = 200'000;
  constexpr int kRowsPerSecond = 25;
  constexpr int kFirstSparseSecond = 30;
  constexpr int kEndSecond = 40;
  const auto directory = std::filesystem::temp_directory_path() / fmt::format("lockstep-sparse-{}", getpid());
  std::filesystem::create_directories(directory / "input");
  BurstTable bursts = {{{std::chrono::seconds(kFirstSparseSecond), 1}, {std::chrono::seconds(kEndSecond), 1}}};
  std::ofstream(directory / "input/000") << fmt::format("0,0,2020-01-01 00:00:{}\n", kFirstSparseSecond);
  for (int partition = 1; partition <= kDensePartitionCount; ++partition) {
    std::ofstream file(directory / fmt::format("input/{:03}", partition));
    std::vector<Burst>& partition_bursts = bursts.emplace_back();
    for (int64_t second = 1; second <= kEndSecond; ++second) {
      for (int row = 0; row < kRowsPerSecond; ++row)
        file << fmt::format("0,0,2020-01-01 00:00:{:02}.{:03}\n", second, partition);
      partition_bursts.push_back({std::chrono::seconds(second), second * kRowsPerSecond});
    }
  }
  std::ofstream leading_file(directory / "input/leading");
  for (int row = 0; row < kLeadingRowCount; ++row) leading_file << "0,0,2020-01-01 00:00:59\n";
  leading_file.close();
  bursts.push_back({{{}, kLeadingRowCount}, {std::chrono::seconds(kEndSecond), kLeadingRowCount}});
  WriteJob(directory, kWindowQuery);
  const Workload workload = LoadWorkload(directory);
  Scheduler scheduler(1);
  JobConnectors connectors = workload.connectors;
  connectors.sources[0] = CreatePacedSource(workload.tables.at(0), scheduler, {.is_live = true, .bursts = bursts});
  const auto plan = std::make_shared<const PhysicalPlan>(CreatePhysicalPlan(workload.plan, connectors, {}));
  std::optional<uint64_t> first_epoch_count;  // At the sparse record.
  EngineMetrics metrics;                      // When the rows before it have been consumed.
  std::vector<std::string> rows =
      RecordingHost(/*batch_size=*/32768).Run(plan, workload.tables.at(0), scheduler, [&](const Engine& engine) {
        constexpr uint64_t kEarlierRowCount = uint64_t{kFirstSparseSecond - 1} * kRowsPerSecond * kDensePartitionCount;
        if (scheduler.now() < std::chrono::seconds(kFirstSparseSecond) || metrics.input_row_count >= kEarlierRowCount)
          return;
        metrics = engine.GetMetrics();
        if (!first_epoch_count) first_epoch_count = metrics.epoch_count;
      });
  std::filesystem::remove_all(directory);
  EXPECT_LT(metrics.epoch_count - first_epoch_count.value(), kDensePartitionCount / 4);
  std::ranges::sort(rows);
  EXPECT_EQ(rows, workload.expected_rows.value().at(1));
}

}  // namespace
}  // namespace lockstep
