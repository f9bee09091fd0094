// Prints the CPU time per input row of the ranking and join operators, on one core, without decoding or exchange.
// Usage: operator_benchmark [PART_OF_A_NAME]

#include <algorithm>
#include <array>
#include <cmath>
#include <ctime>
#include <random>

#include "native/join/interval_join.h"
#include "native/join/window_join_operator.h"
#include "native/ranking/keep_first_operator.h"
#include "native/ranking/rank_filter.h"
#include "native/ranking/window_rank_operator.h"
#include "native/window_assign_transform.h"

namespace lockstep {
namespace {

constexpr int64_t kBatchCount = 500;
constexpr int64_t kBatchRowCount = 8192;
constexpr int64_t kRowsPerMillisecond = 100;
constexpr int64_t kMaxDelay = 2000;
constexpr int64_t kWindowSize = 10000;

enum BenchmarkColumn { kId, kItem, kCountry, kPrice, kTime, kWindowStart, kWindowEnd };

class CountingOutput final : public OperatorOutput {
 public:
  void Emit(int /*output_index*/, Batch rows) override { row_count += rows.row_count; }
  void ReportLateRows(int /*output_index*/, const Batch& /*input*/, std::span<const uint32_t> /*rows*/,
                      Lateness /*lateness*/) override {}

  size_t row_count = 0;
};

Schema CreateSchema() {
  const DataType bigint{TypeKind::kBigInt};
  const DataType timestamp{TypeKind::kTimestamp, 3};
  return {{"id", bigint},    {"item", bigint},    {"country", {TypeKind::kString}},
          {"price", bigint}, {"time", timestamp}, {"start", timestamp},
          {"end", timestamp}};
}

// Ids are unique. Items and countries are log-uniform, so a few are far more frequent than the rest.
Batch GenerateBatch(int64_t batch_index, std::mt19937_64& random) {
  const auto draw_skewed = [&](double count) {
    return static_cast<int64_t>(std::pow(count, static_cast<double>(random() >> 11) * 0x1p-53));
  };
  std::vector<Row> rows;
  std::vector<int64_t> watermarks, positions;
  for (int64_t id = batch_index * kBatchRowCount; id < (batch_index + 1) * kBatchRowCount; ++id) {
    watermarks.push_back(id / kRowsPerMillisecond);
    positions.push_back(id);
    const int64_t time = watermarks.back() + 1 + static_cast<int64_t>(random() % kMaxDelay);
    const int64_t start = time / kWindowSize * kWindowSize;
    rows.push_back({{id},
                    {draw_skewed(1e6)},
                    {fmt::format("C{}", draw_skewed(30))},
                    {static_cast<int64_t>(random() % 100000)},
                    {Timestamp{time}},
                    {Timestamp{start}},
                    {Timestamp{start + kWindowSize}}});
  }
  Batch batch = MakeBatch(GetColumnTypes(CreateSchema()), rows);
  batch.order = {MakeBigIntColumn(watermarks), MakeBigIntColumn(std::vector<int64_t>(rows.size())),
                 MakeBigIntColumn(positions)};
  return batch;
}

// The changes of the only partition's watermark that the rows of `batch` cause.
Batch CreateWatermarkChanges(const Batch& batch, bool is_last) {
  std::vector<uint32_t> rows;
  std::vector<int64_t> watermarks;
  for (uint32_t row = 0; row < batch.row_count; ++row) {
    const int64_t next_id = batch.order.positions->data<int64_t>()[row] + 1;
    if (next_id % kRowsPerMillisecond != 0 && row + 1 < batch.row_count) continue;
    rows.push_back(row);
    watermarks.push_back(next_id / kRowsPerMillisecond);
  }
  if (is_last) watermarks.back() = kMaxWatermark;
  Batch changes = TakeRows(Batch{.row_count = batch.row_count, .order = batch.order}, rows);
  changes.columns = {changes.order.partition_ids, MakeBigIntColumn(watermarks)};
  return changes;
}

class Benchmark {
 public:
  explicit Benchmark(std::string name_filter) : name_filter_(std::move(name_filter)) {
    std::mt19937_64 random(1);
    for (int64_t index = 0; index < kBatchCount; ++index) {
      const Batch batch = GenerateBatch(index, random);
      epochs_.push_back({batch, batch, CreateWatermarkChanges(batch, index + 1 == kBatchCount)});
    }
  }

  void MeasureTransform(std::string_view name, const Transform& transform) const {
    Measure(name, 1, [&](CountingOutput& output) {
      // A transform runs directly after decoding, when its input is in the CPU cache.
      for (int64_t index = 0; index < kBatchCount; ++index)
        output.Emit(0, transform.Apply(epochs_[index / 10 * 10][0]));
    });
  }

  // The inputs are the rows, the same rows again, and the changes of the watermark.
  void MeasureOperator(std::string_view name, size_t input_count, const OperatorFactory& create_operator) const {
    Measure(name, std::min<size_t>(input_count, 2), [&](CountingOutput& output) {
      const std::unique_ptr<Operator> instance = create_operator();
      for (const auto& epoch : epochs_) {
        instance->Process(std::span(epoch).first(input_count), output);
        const int64_t watermark = epoch[2].columns[1]->data<int64_t>()[epoch[2].row_count - 1];
        while (instance->HasDueWork(watermark)) instance->Advance(watermark, 65536, output);
      }
    });
  }

 private:
  template <typename Run>
  void Measure(std::string_view name, size_t row_input_count, Run run) const {
    if (name.find(name_filter_) == std::string_view::npos) return;
    std::array<double, 3> nanoseconds{};
    CountingOutput output;
    for (double& result : nanoseconds) {
      output.row_count = 0;
      const std::clock_t start = std::clock();
      run(output);
      result = 1e9 * static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC /
               static_cast<double>(kBatchCount * kBatchRowCount * row_input_count);
    }
    std::ranges::sort(nanoseconds);
    fmt::print("{:<32} {:7.1f} ns per row (worst {:7.1f}), {} rows out\n", name, nanoseconds[1], nanoseconds[2],
               output.row_count);
  }

  std::string name_filter_;
  std::vector<std::array<Batch, 3>> epochs_;
};

LogicalNode CreateNode(decltype(LogicalNode::operation) operation) {
  const auto scan = std::make_shared<LogicalNode>(LogicalNode{ScanNode{}, {}, CreateSchema()});
  return {std::move(operation), {scan, scan}, CreateSchema()};
}

void RunBenchmarks(const Benchmark& benchmark) {
  const AttachedWindow window{{WindowKind::kTumble, kWindowSize, kWindowSize}, kWindowStart, kWindowEnd};
  const auto create_top_n = [&](std::vector<int> key_columns, int64_t last_rank) {
    return CreateRanking(
        CreateNode(WindowTopNNode{window, std::move(key_columns), {{kPrice, true}, {kId}}, 1, last_rank}), false);
  };
  const auto create_join = [&](JoinType type) {
    const auto program =
        std::make_shared<WindowJoinProgram>(CreateNode(WindowJoinNode{{type, {{kId, kId}}}, window, window}), false);
    return [program] { return CreateWindowJoinOperator(program, GetProcessPageAllocator()); };
  };
  benchmark.MeasureTransform("assign TUMBLE",
                             *CreateWindowAssignTransform(CreateNode(WindowAssignNode{window.spec, kTime}), false));
  benchmark.MeasureTransform("filter Top-3 by country", *CreateRankFilter(create_top_n({kCountry}, 3)));
  benchmark.MeasureTransform("filter Top-100", *CreateRankFilter(create_top_n({}, 100)));
  benchmark.MeasureOperator("Top-3 by country", 1, CompileWindowRankOperator(create_top_n({kCountry}, 3), false));
  benchmark.MeasureOperator("Top-3 by item", 1, CompileWindowRankOperator(create_top_n({kItem}, 3), false));
  for (const int key : {kId, kItem}) {
    const std::string key_name = CreateSchema()[key].name;
    const Ranking ranking = CreateRanking(CreateNode(WindowDeduplicateNode{window, {key}, kTime, true}), false);
    benchmark.MeasureOperator("window deduplication by " + key_name, 1, CompileWindowRankOperator(ranking, false));
    benchmark.MeasureOperator("keep-first by " + key_name, 1, [&] {
      return CreateKeepFirstOperator(CreateNode(DeduplicateNode{{key}, kTime}), false);
    });
  }
  benchmark.MeasureOperator("inner window join by id", 2, create_join(JoinType::kInner));
  benchmark.MeasureOperator("full window join by id", 2, create_join(JoinType::kFull));
  benchmark.MeasureOperator("interval join by id", 3, [] {
    const LogicalNode node = CreateNode(IntervalJoinNode{{JoinType::kInner, {{kId, kId}}}, kTime, kTime, -1000, 1000});
    return CreateSerialOperator(CreateIntervalJoin(node, false), 2, {{0, 1}});
  });
}

}  // namespace
}  // namespace lockstep

int main(int argc, char** argv) { lockstep::RunBenchmarks(lockstep::Benchmark(argc > 1 ? argv[1] : "")); }
