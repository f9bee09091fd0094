#include "cluster/output_publisher.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "checkpoint/audit_trail.h"
#include "checkpoint/store_layout.h"
#include "checkpoint/stored_message.h"
#include "cluster/backoff.h"
#include "cluster/ownership_check.h"

namespace lockstep {
namespace {

// Every unpublished checkpoint is listed in each manifest, so their number must be bounded too.
constexpr uint64_t kMaxUnpublishedCheckpointCount = 64;

// Publishers hold up to a file or a few segments each, and together get this part of the memory limit.
constexpr uint64_t kMaxHeldBytes = uint64_t{12} << 20;
constexpr uint64_t kMemoryShareDivisor = 16;
// A sink that blocks stops counting after this time, so that it does not block the others.
constexpr Duration kReservationTimeout = std::chrono::seconds(1);

}  // namespace

std::vector<int> GetDestinations(const PhysicalPlan& plan) {
  std::vector<int> destinations = {kOverrideDestination, kAuditDestination};
  for (const auto& [table_index, sink] : plan.connectors.sinks) destinations.push_back(table_index);
  return destinations;
}

OutputPublisher::OutputPublisher(NodeContext& context, std::shared_ptr<const PhysicalPlan> plan,
                                 const proto::JobRecord& job, Task on_progress, FailureHandler on_failure)
    : context_(context),
      plan_(std::move(plan)),
      job_id_(job.job_id()),
      confirm_ownership_([check = std::make_shared<OwnershipCheck>(context.store, context.environment, job)] {
        check->ConfirmOwnership();
      }),
      on_progress_(std::move(on_progress)),
      on_failure_(std::move(on_failure)),
      scope_(context.executor) {
  for (const int destination_id : GetDestinations(*plan_)) destinations_[destination_id];
}

void OutputPublisher::AddPart(uint64_t checkpoint_id, int shard_index, const proto::PartIndex& index) {
  for (const proto::StagedOutput& output : index.outputs()) {
    QueuedUnit queued{.shard_index = shard_index, .unit = {.checkpoint_id = checkpoint_id}};
    for (const proto::Extent& segment : output.segments()) {
      queued.byte_count += segment.size();
      queued.unit.segment_loaders.emplace_back(
          [store = context_.store, segment] { return ReadExtent(*store, segment); });
    }
    Destination& destination = destinations_.at(output.destination());
    destination.units.push_back(std::move(queued));
    ++unit_count_;
    if (destination.units.size() == 1 && !destination.is_preparing) EnqueueDestination(output.destination());
  }
}

void OutputPublisher::PrepareSinks(int shard_index) {
  for (auto& [destination_id, destination] : destinations_) {
    if (destination_id < 0 || !destination.units.empty()) continue;
    destination.is_preparing = true;
    const Task finish_preparation = [this, destination_id, &destination] {
      destination.is_preparing = false;
      if (!destination.units.empty()) EnqueueDestination(destination_id);
    };
    // Publish meets a lasting error again, and reports it.
    scope_.RunBlocking([plan = plan_, publisher = GetPublisher(destination_id, shard_index)] { publisher->Prepare(); },
                       finish_preparation, [finish_preparation](const proto::Failure&) { finish_preparation(); });
  }
}

proto::PublishProgress OutputPublisher::GetProgress(uint64_t committed_checkpoint_id) const {
  proto::PublishProgress progress;
  for (const auto& [destination_id, destination] : destinations_) {
    const std::deque<QueuedUnit>& units = destination.units;
    progress.add_checkpoint_ids(units.empty() ? committed_checkpoint_id : units.front().unit.checkpoint_id - 1);
  }
  return progress;
}

uint64_t OutputPublisher::GetUnpublishedBytes(uint64_t before_checkpoint_id) const {
  uint64_t byte_count = 0;
  for (const auto& [destination_id, destination] : destinations_) {
    for (const QueuedUnit& queued : destination.units) {
      if (queued.unit.checkpoint_id < before_checkpoint_id) byte_count += queued.byte_count;
    }
  }
  return byte_count;
}

bool OutputPublisher::IsBacklogged(uint64_t committed_checkpoint_id) const {
  return GetUnpublishedBytes(committed_checkpoint_id) > context_.options.max_unpublished_bytes ||
         std::ranges::any_of(
             destinations_, [](const auto& item) { return item.second.units.size() > kMaxUnpublishedCheckpointCount; });
}

std::shared_ptr<SinkPublisher> OutputPublisher::GetPublisher(int destination_id, int shard_index) {
  std::shared_ptr<SinkPublisher>& publisher = destinations_.at(destination_id).publishers[shard_index];
  if (publisher == nullptr) {
    publisher =
        destination_id < 0
            ? CreateTrailPublisher(context_.store, context_.environment, job_id_, destination_id, shard_index)
            : plan_->connectors.sinks.at(destination_id)->CreatePublisher({job_id_, shard_index, confirm_ownership_});
  }
  return publisher;
}

void OutputPublisher::EnqueueDestination(int destination_id) {
  waiting_destination_ids_.push_back(destination_id);
  StartWaitingDestinations();
}

void OutputPublisher::StartWaitingDestinations() {
  while (!waiting_destination_ids_.empty()) {
    const int destination_id = waiting_destination_ids_.front();
    const uint64_t byte_count = std::min(destinations_.at(destination_id).units.front().byte_count, kMaxHeldBytes);
    const uint64_t max_bytes = context_.options.engine.memory_limit / kMemoryShareDivisor;
    if (reserved_bytes_ != 0 && reserved_bytes_ + byte_count > max_bytes) return;
    waiting_destination_ids_.pop_front();
    reserved_bytes_ += byte_count;
    const Task release_bytes = [this, remaining_bytes = std::make_shared<uint64_t>(byte_count)] {
      reserved_bytes_ -= std::exchange(*remaining_bytes, 0);
      StartWaitingDestinations();
    };
    scope_.PostDelayed(kReservationTimeout, release_bytes);
    PublishFirstUnit(destination_id, release_bytes);
  }
}

void OutputPublisher::PublishFirstUnit(int destination_id, const Task& release_bytes) {
  Destination& destination = destinations_.at(destination_id);
  const QueuedUnit& queued = destination.units.front();
  scope_.RunBlocking(
      // A publisher may refer to its sink, which the plan owns.
      [plan = plan_, publisher = GetPublisher(destination_id, queued.shard_index), unit = queued.unit] {
        publisher->Publish(unit);
      },
      [this, destination_id, &destination, release_bytes] {
        destination.failure_count = 0;
        destination.units.pop_front();
        --unit_count_;
        if (!destination.units.empty()) waiting_destination_ids_.push_back(destination_id);
        release_bytes();
        on_progress_();
      },
      [this, destination_id, release_bytes](const proto::Failure& failure) {
        release_bytes();
        HandleFailure(destination_id, failure);
      });
}

void OutputPublisher::HandleFailure(int destination_id, const proto::Failure& failure) {
  if (failure.kind() != proto::Failure::TRANSIENT) return on_failure_(failure);
  spdlog::warn("publishing output failed and will be retried: {}", failure.message());
  scope_.PostDelayed(ComputeBackoff(++destinations_.at(destination_id).failure_count),
                     [this, destination_id] { EnqueueDestination(destination_id); });
}

}  // namespace lockstep
