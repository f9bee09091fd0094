#include "cluster/publishing/part_stager.h"

#include <algorithm>

#include "connectors/sink_committer.h"

namespace lockstep {
namespace {

// The buffers hold up to this many objects, and at most an eighth of the memory limit.
constexpr size_t kBufferedObjectCount = 4;
constexpr size_t kMemoryShareDivisor = 8 * kBufferedObjectCount;
constexpr size_t kMinFlushBytes = size_t{1} << 20;
constexpr size_t kMaxUploadCount = 4;
constexpr size_t kUploadShareDivisor = 64;  // Of the memory limit.

std::unique_ptr<UploadQueue> CreateUploadQueue(std::shared_ptr<ObjectStore> store, Environment& environment,
                                               size_t memory_limit, size_t object_bytes) {
  const size_t upload_count = std::min(memory_limit / kUploadShareDivisor / object_bytes, kMaxUploadCount);
  return upload_count == 0 ? nullptr : std::make_unique<UploadQueue>(std::move(store), environment, upload_count);
}

void ValidateOutput(const PhysicalPlan& plan, const OutputBuffers& buffers) {
  for (const auto& [destination, segments] : buffers) {
    if (destination < 0) continue;
    for (const std::string& segment : segments)
      plan.connectors.sinks.at(destination)->GetCommitter().ValidateStaged(segment);
  }
}

}  // namespace

PartStager::PartStager(NodeContext& context, std::shared_ptr<const PhysicalPlan> plan, const proto::JobRecord& job,
                       int node_index, size_t memory_limit, Callbacks callbacks)
    : plan_(std::move(plan)),
      flush_bytes_(std::min(context.options.max_part_object_bytes,
                            std::max(memory_limit / kMemoryShareDivisor, kMinFlushBytes))),
      writer_(std::make_shared<PartWriter>(
          context.store, job.job_id(), node_index, job.attempt_id(), flush_bytes_,
          CreateUploadQueue(context.store, context.environment, memory_limit, flush_bytes_))),
      callbacks_(std::move(callbacks)),
      scope_(context.executor) {
  for (const auto& [table_index, sink] : plan_->connectors.sinks) {
    if (sink->GetProperties().server_monitor == nullptr) continue;
    scope_.RunBlocking([sink] { sink->GetCommitter().PrepareValidation(); }, [] {}, callbacks_.on_failure);
  }
}

void PartStager::AddOutput(uint64_t checkpoint_id, int destination, std::string staged_bytes) {
  if (staged_bytes.empty()) return;
  CheckpointOutput& output = outputs_[checkpoint_id];
  output.byte_count += staged_bytes.size();
  buffered_bytes_ += staged_bytes.size();
  output.buffers[destination].push_back(std::move(staged_bytes));
  StartNextWrite();
}

void PartStager::AddSnapshot(NodeSnapshot snapshot) {
  snapshots_.push_back(std::move(snapshot));
  StartNextWrite();
}

bool PartStager::IsFull() const { return buffered_bytes_ > kBufferedObjectCount * flush_bytes_; }

void PartStager::StartNextWrite() {
  if (is_writing_) return;
  if (!snapshots_.empty()) return WriteSnapshot();
  for (const auto& [checkpoint_id, output] : outputs_) {
    if (output.byte_count >= flush_bytes_) return WriteOutput(checkpoint_id);
  }
}

void PartStager::WriteSnapshot() {
  is_writing_ = true;
  auto snapshot = std::make_shared<NodeSnapshot>(std::move(snapshots_.front()));
  snapshots_.pop_front();
  CheckpointOutput output = TakeOutput(snapshot->checkpoint_id);
  scope_.RunBlocking(
      [plan = plan_, writer = writer_, snapshot, buffers = std::move(output.buffers)]() mutable {
        ValidateOutput(*plan, buffers);
        return writer->WriteSnapshot(*snapshot, std::move(buffers));
      },
      [this, snapshot, byte_count = output.byte_count](SavedPart part) {
        callbacks_.on_part_saved(*snapshot, std::move(part));
        FinishWrite(byte_count);
      },
      callbacks_.on_failure);
}

void PartStager::WriteOutput(uint64_t checkpoint_id) {
  is_writing_ = true;
  CheckpointOutput output = TakeOutput(checkpoint_id);
  scope_.RunBlocking(
      [plan = plan_, writer = writer_, checkpoint_id, buffers = std::move(output.buffers)]() mutable {
        ValidateOutput(*plan, buffers);
        writer->WriteOutput(checkpoint_id, std::move(buffers));
      },
      [this, byte_count = output.byte_count] { FinishWrite(byte_count); }, callbacks_.on_failure);
}

PartStager::CheckpointOutput PartStager::TakeOutput(uint64_t checkpoint_id) {
  auto entry = outputs_.extract(checkpoint_id);
  return entry ? std::move(entry.mapped()) : CheckpointOutput();
}

void PartStager::FinishWrite(size_t byte_count) {
  is_writing_ = false;
  buffered_bytes_ -= byte_count;
  StartNextWrite();
  callbacks_.on_buffer_released();
}

}  // namespace lockstep
