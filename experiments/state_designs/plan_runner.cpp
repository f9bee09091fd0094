#include "plan_runner.h"

#include <algorithm>
#include <chrono>
#include <ctime>
#include <set>

#include "sql/compile_job.h"

namespace lockstep {
namespace {

constexpr size_t kReadSize = 256 << 10;
constexpr size_t kMaxEpochRowCount = 131072;
constexpr size_t kRowBudget = 16384;

double ReadClock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

// Adds the calling thread's CPU time during its lifetime to `seconds`.
class ThreadTimer {
 public:
  explicit ThreadTimer(double& seconds) : seconds_(seconds) { seconds_ -= ReadClock(CLOCK_THREAD_CPUTIME_ID); }
  ThreadTimer(const ThreadTimer&) = delete;
  ThreadTimer& operator=(const ThreadTimer&) = delete;
  ~ThreadTimer() { seconds_ += ReadClock(CLOCK_THREAD_CPUTIME_ID); }

 private:
  double& seconds_;
};

PhysicalPlan PlanJob(const std::string& sql) {
  LogicalPlan plan = CompileJob(sql);
  JobConnectors connectors = CreateConnectors(plan, ".");
  return CreatePhysicalPlan(std::move(plan), std::move(connectors), {});
}

}  // namespace

double GetProcessCpuSeconds() { return ReadClock(CLOCK_PROCESS_CPUTIME_ID); }

void RowDigest::AddRow(const Row& row) {
  std::string bytes;
  ByteWriter writer(bytes);
  for (const Value& value : row) WriteValue(value, writer);
  hash_sum += std::hash<std::string>()(bytes);
  ++row_count;
}

class PlanRunner::Output final : public OperatorOutput {
 public:
  Output(PlanRunner& runner, int node_index) : runner_(runner), node_index_(node_index) {}

  void Emit(int output_index, Batch rows) override { runner_.Route({node_index_, output_index}, rows); }
  void ReportLateRows(int /*output_index*/, const Batch& /*input*/, std::span<const uint32_t> /*rows*/) override {}

 private:
  PlanRunner& runner_;
  int node_index_;
};

PlanRunner::PlanRunner(const std::string& sql, size_t memory_limit) : plan_(PlanJob(sql)) {
  const auto is_operator = [](const PhysicalNode& node) { return std::holds_alternative<OperatorStep>(node.step); };
  memory_ = std::make_shared<StateMemory>(MemoryBudget(memory_limit), 1,
                                          static_cast<int>(std::ranges::count_if(plan_.nodes, is_operator)), "");
  for (int index = 0; index < std::ssize(plan_.nodes); ++index) {
    if (!is_operator(plan_.nodes[index])) continue;
    shards_[index] = std::make_unique<Shard>(std::get<OperatorStep>(plan_.nodes[index].step), OperatorContext{{1}},
                                             KeyGroupRange{}, memory_);
    shards_[index]->Restore({}, {});
  }
  const auto& step = std::get<SourceStep>(plan_.nodes.front().step);
  const std::shared_ptr<const Source> source = plan_.connectors.sources.at(step.table->table_index);
  session_ = source->OpenSession(kReadSize);
  reader_ = session_->OpenPartition(0, source->ListPartitions({}).at(0), {}, [] {});
  decoder_ = std::make_unique<TableDecoder>(step, source, DecodeMode::kFast, 1);
}

std::optional<Batch> PlanRunner::ReadRows() {
  const size_t max_row_count = std::min(kMaxEpochRowCount, memory_->budget.epochs / 512);
  std::vector<Batch> chunks;
  for (size_t row_count = 0; row_count <= max_row_count; row_count += chunks.back().row_count) {
    std::optional<ThreadTimer> timer(std::in_place, harness_seconds_);
    const ReadResult result = reader_->Read(kReadSize);
    if (!result.chunk) break;
    timer.emplace(decode_seconds_);
    const DecodedChunk chunk = decoder_->Decode(*result.chunk, 0);
    for (int64_t& watermark : std::span(chunk.watermarks->mutable_data<int64_t>(), chunk.rows.row_count)) {
      watermark = std::exchange(source_watermark_, std::max(source_watermark_, watermark));
    }
    chunks.push_back(chunk.rows);
  }
  return chunks.empty() ? std::nullopt : std::optional(ConcatenateBatches(chunks));
}

void PlanRunner::ProcessRows(const Batch& rows, bool is_ahead) {
  Route({0, SourceStep::kRowOutput}, rows);
  RunEpoch(is_ahead);
}

void PlanRunner::AdvanceTo(int64_t watermark) {
  RecordPeakBytes();
  cut_watermark_ = watermark;
  while (RunEpoch(false)) {
  }
}

void PlanRunner::Route(StreamId stream, const Batch& rows) {
  for (int index = 0; index < std::ssize(plan_.nodes) && rows.row_count != 0; ++index) {
    const auto& step = plan_.nodes[index].step;
    if (const auto* transform = std::get_if<TransformStep>(&step); transform && transform->input == stream) {
      Route({index}, transform->transform->Apply(rows));
    } else if (const auto* sink = std::get_if<SinkStep>(&step); sink && std::ranges::count(sink->inputs, stream) != 0) {
      const ThreadTimer timer(harness_seconds_);
      for (size_t row = 0; row < rows.row_count; ++row) digest_.AddRow(rows.GetRow(row));
    } else if (const auto* stateful = std::get_if<OperatorStep>(&step)) {
      for (size_t input = 0; input < stateful->inputs.size(); ++input) {
        if (std::ranges::count(stateful->inputs[input].streams, stream) != 0)
          waiting_rows_[{index, input}].push_back(rows);
      }
    }
  }
}

// Returns whether work remains.
bool PlanRunner::RunEpoch(bool is_ahead) {
  bool has_work = false;
  for (const auto& [index, shard] : shards_) has_work |= RunOperator(index, is_ahead);
  return has_work;
}

// Takes the waiting rows one batch at a time, as the epochs of a catch-up would.
bool PlanRunner::RunOperator(int node_index, bool is_ahead) {
  const auto& step = std::get<OperatorStep>(plan_.nodes[node_index].step);
  // A combiner needs order only within a batch.
  const bool needs_cut =
      step.distribution != Distribution::kLocal && std::ranges::any_of(step.inputs, &OperatorInput::is_ordered);
  if (is_ahead && needs_cut) return true;
  Shard& shard = *shards_[node_index];
  Output output(*this, node_index);
  const Duration now = std::chrono::steady_clock::now().time_since_epoch();
  std::vector<Batch> inputs(step.inputs.size());
  int64_t watermark = kMaxWatermark;
  for (size_t index = 0; index < inputs.size(); ++index) {
    for (Batch& rows : std::exchange(waiting_rows_[{node_index, index}], {})) {
      inputs[index] = std::move(rows);
      shard.AddInput(inputs, output);
      shard.Run({.fires_windows = false}, kRowBudget, now, output);
      inputs[index] = {};
    }
    for (const StreamId stream : step.inputs[index].streams) watermark = std::min(watermark, GetWatermark(stream));
  }
  shard.SetWatermark(watermark);
  shard.AddInput(inputs, output);
  shard.Run({}, kRowBudget, now, output);
  return shard.HasDueWork(now);
}

int64_t PlanRunner::GetWatermark(StreamId stream) const {
  const auto& step = plan_.nodes[stream.node_index].step;
  if (const auto* transform = std::get_if<TransformStep>(&step)) return GetWatermark(transform->input);
  return std::holds_alternative<SourceStep>(step) ? cut_watermark_
                                                  : shards_.at(stream.node_index)->GetOutputWatermark();
}

void PlanRunner::RecordPeakBytes() {
  const ThreadTimer timer(harness_seconds_);
  size_t byte_size = 0;
  for (const auto& [index, shard] : shards_) byte_size += shard->metrics().state_bytes;
  std::set<const Column*> columns;
  for (const auto& [input, batches] : waiting_rows_) {
    for (const Batch& batch : batches) {
      for (const ColumnPtr& column : batch.columns) columns.insert(column.get());
      for (const auto member : kOrderColumns) columns.insert((batch.order.*member).get());
    }
  }
  for (const Column* column : columns) byte_size += column != nullptr ? column->ComputeByteSize() : 0;
  peak_bytes_ = std::max(peak_bytes_, byte_size);
}

}  // namespace lockstep
