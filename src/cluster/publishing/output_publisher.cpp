#include "cluster/publishing/output_publisher.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "checkpoint/audit_trail.h"
#include "checkpoint/history.h"
#include "checkpoint/manifest.h"
#include "checkpoint/repeated_field.h"
#include "checkpoint/sink_destinations.h"
#include "checkpoint/store_layout.h"
#include "checkpoint/stored_message.h"
#include "cluster/backoff.h"
#include "cluster/publishing/marker_baselines.h"
#include "cluster/publishing/ownership_check.h"
#include "cluster/publishing/publisher_assignment.h"
#include "cluster/publishing/stored_progress.h"
#include "connectors/sink_committer.h"

namespace lockstep {
namespace {

// Every unpublished checkpoint is listed in each manifest, so their number must be bounded too.
constexpr uint64_t kMaxUnpublishedCheckpointCount = 64;

// Publishers hold up to a file or a few segments each, and together get this part of the memory limit.
constexpr uint64_t kMaxHeldBytes = uint64_t{12} << 20;
constexpr uint64_t kMemoryShareDivisor = 16;
// A sink that blocks stops counting after this time, so that it does not block the others.
constexpr Duration kReservationTimeout = std::chrono::seconds(1);
constexpr std::chrono::seconds kMinReportedDelay{5};

}  // namespace

std::vector<int> GetDestinations(const PhysicalPlan& plan) {
  std::vector<int> destinations = {kOverrideDestination, kAuditDestination};
  for (const auto& [table_index, sink] : plan.connectors.sinks) destinations.push_back(table_index);
  return destinations;
}

OutputPublisher::OutputPublisher(NodeContext& context, std::shared_ptr<const PhysicalPlan> plan,
                                 const proto::JobRecord& job, const proto::Manifest& manifest, int node_index,
                                 int node_count, Callbacks callbacks)
    : context_(context),
      plan_(std::move(plan)),
      job_(job),
      history_(GetAttemptHistory(job, manifest)),
      baselines_(ComputeMarkerBaselines(*plan_, job, manifest)),
      node_index_(node_index),
      node_count_(node_count),
      confirm_ownership_(CreateOwnershipCheck(context.store, context.environment, job)),
      callbacks_(std::move(callbacks)),
      scope_(context.executor) {
  for (const int destination_id : GetDestinations(*plan_)) destinations_[destination_id];
  std::map<int, std::set<int>> groups = GroupTablesByDestination(job_);
  for (const auto& [table_index, sink] : plan_->connectors.sinks) {
    destinations_.at(table_index).shard_count = sink->GetProperties().max_shard_count;
    groups[table_index].insert(table_index);
    destinations_.at(table_index).shared_table_indexes = groups[table_index];
    if (sink->GetProperties().records_checkpoints) destinations_.at(table_index).recorded_checkpoint_id = 0;
  }
  for (const Query& query : plan_->logical_plan.queries) {
    destinations_.at(query.sink->table_index).is_ordered |= query.NeedsOrderedPublication();
  }
}

std::optional<int> OutputPublisher::FindOwnShard(int destination_id, uint32_t part_index) const {
  const int shard_count = destinations_.at(destination_id).shard_count;
  const int shard_index = static_cast<int>(part_index) % shard_count;
  // A key changes its shard when the node count changes. Only one queue for all shards keeps its checkpoints in order.
  const int publisher_index = destinations_.at(destination_id).is_ordered
                                  ? destination_id % node_count_
                                  : GetPublisherIndex(destination_id, shard_index, shard_count, node_count_);
  if (publisher_index != node_index_) return std::nullopt;
  return shard_index;
}

void OutputPublisher::AddCheckpoint(proto::PendingCheckpoint checkpoint, PartIndexes indexes) {
  const auto is_unneeded = [&](const proto::PartReference& part) {
    return indexes.contains(part.shard_index()) || std::ranges::none_of(destinations_, [&](const auto& item) {
             return FindOwnShard(item.first, part.shard_index()).has_value();
           });
  };
  auto& parts = *checkpoint.mutable_parts();
  parts.erase(std::remove_if(parts.begin(), parts.end(), is_unneeded), parts.end());
  if (parts.empty() && unread_checkpoints_.empty()) return AddUnits(checkpoint, std::move(indexes));
  unread_checkpoints_.emplace_back(std::move(checkpoint), std::move(indexes));
  if (unread_checkpoints_.size() == 1) ReadIndexes();
}

void OutputPublisher::ReadIndexes() {
  scope_.RunBlocking(
      [store = context_.store, unread = unread_checkpoints_.front()]() mutable {
        auto& [checkpoint, indexes] = unread;
        for (const proto::PartReference& part : checkpoint.parts()) {
          indexes[part.shard_index()] = ReadPartIndex(*store, part);
        }
        return std::move(indexes);
      },
      [this](const PartIndexes& indexes) {
        AddUnits(unread_checkpoints_.front().first, indexes);
        unread_checkpoints_.pop_front();
        if (!unread_checkpoints_.empty()) ReadIndexes();
        callbacks_.on_progress();
      },
      callbacks_.on_failure);
}

// A unit has the same segments in the same order in every attempt, which its progress marker relies on.
void OutputPublisher::AddUnits(const proto::PendingCheckpoint& checkpoint, PartIndexes indexes) {
  const uint64_t checkpoint_id = checkpoint.checkpoint_id();
  std::map<std::pair<int, int>, QueuedUnit> units;  // By destination id and shard index.
  for (auto& [part_index, index] : indexes) {
    EraseIf(*index.mutable_outputs(), [&](const proto::StagedOutput& output) {
      return std::ranges::count(checkpoint.skipped_sink_indexes(), output.destination()) != 0;
    });
    for (const proto::StagedOutput& output : index.outputs()) {
      const std::optional<int> shard_index = FindOwnShard(output.destination(), part_index);
      if (!shard_index) continue;
      QueuedUnit& queued = units[{output.destination(), *shard_index}];
      queued.shard_index = *shard_index;
      queued.unit.checkpoint_id = checkpoint_id;
      queued.unit.writer_index =
          static_cast<int>(std::ranges::count_if(index.outputs(), [&](const proto::StagedOutput& other) {
            return other.destination() < output.destination() &&
                   destinations_.at(output.destination()).shared_table_indexes.contains(other.destination());
          }));
      queued.enqueue_time = context_.environment.GetMonotonicTime();
      for (const proto::Extent& segment : output.segments()) {
        queued.byte_count += segment.size();
        queued.unit.segment_loaders.emplace_back(
            [store = context_.store, segment] { return ReadExtent(*store, segment); });
      }
    }
  }
  proto::SinkCommits request;
  for (auto& [key, queued] : units) {
    Destination& destination = destinations_.at(key.first);
    if (checkpoint_id > destination.recorded_checkpoint_id) {
      proto::SinkCommits::Entry& entry = *request.add_entries();
      entry.set_table_index(key.first);
      entry.set_checkpoint_id(checkpoint_id);
    }
    destination.units.push_back(std::move(queued));
    ++unit_count_;
    if (destination.units.size() == 1 && !destination.is_preparing) EnqueueDestination(key.first);
  }
  if (!request.entries().empty()) callbacks_.request_commits(std::move(request));
}

void OutputPublisher::HandleReceipts(const proto::SinkCommits& receipts) {
  for (const proto::SinkCommits::Entry& entry : receipts.entries()) {
    const auto found = destinations_.find(entry.table_index());
    if (found == destinations_.end()) continue;
    Destination& destination = found->second;
    destination.recorded_checkpoint_id = entry.checkpoint_id();
    destination.receipt = {entry.merges_output(), entry.published_checkpoint_id()};
    if (std::exchange(destination.awaits_receipt, false)) EnqueueDestination(entry.table_index());
  }
}

void OutputPublisher::PrepareSinks() {
  for (auto& [destination_id, destination] : destinations_) {
    const std::optional<int> shard_index = FindOwnShard(destination_id, node_index_);
    if (destination_id < 0 || !shard_index || !destination.units.empty()) continue;
    destination.is_preparing = true;
    const Task finish_preparation = [this, destination_id, &destination] {
      destination.is_preparing = false;
      if (!destination.units.empty()) EnqueueDestination(destination_id);
    };
    // Publish meets a lasting error again, and reports it.
    scope_.RunBlocking([plan = plan_, publisher = GetPublisher(destination_id, *shard_index)] { publisher->Prepare(); },
                       finish_preparation, [finish_preparation](const proto::Failure&) { finish_preparation(); });
  }
}

proto::PublishProgress OutputPublisher::GetProgress(uint64_t committed_checkpoint_id) const {
  const uint64_t queued_id =
      unread_checkpoints_.empty() ? committed_checkpoint_id : unread_checkpoints_.front().first.checkpoint_id() - 1;
  proto::PublishProgress progress;
  for (const auto& [destination_id, destination] : destinations_) {
    const std::deque<QueuedUnit>& units = destination.units;
    progress.add_checkpoint_ids(units.empty() ? queued_id : units.front().unit.checkpoint_id - 1);
  }
  return progress;
}

uint64_t OutputPublisher::GetUnpublishedBytes() const {
  uint64_t byte_count = 0;
  for (const auto& [destination_id, destination] : destinations_) {
    for (const QueuedUnit& queued : destination.units) byte_count += queued.byte_count;
  }
  return byte_count;
}

void OutputPublisher::AddMetrics(proto::AttemptMetrics& metrics) const {
  metrics.set_unpublished_bytes(GetUnpublishedBytes());
  const Duration now = context_.environment.GetMonotonicTime();
  for (const auto& [table_index, sink] : plan_->connectors.sinks) {
    const Destination& destination = destinations_.at(table_index);
    const Duration delay = destination.units.empty() ? Duration{} : now - destination.units.front().enqueue_time;
    std::string error = destination.failure_count > 0 ? destination.last_error : "";
    // A request to a server that hangs fails only after the client's timeout.
    if (const auto monitor = sink->GetProperties().server_monitor; monitor != nullptr && error.empty()) {
      if (const auto address = monitor->FindSilentServer(kMinReportedDelay); address && address->port != 0) {
        error = fmt::format("server {}:{} does not respond", address->host, address->port);
      }
    }
    if (delay < kMinReportedDelay && error.empty()) continue;
    proto::AttemptMetrics::DelayedSink& entry = *metrics.add_delayed_sinks();
    entry.set_table_index(table_index);
    entry.set_delay_ns(delay.count());
    entry.set_error(error);
  }
}

bool OutputPublisher::IsBacklogged(uint64_t committed_checkpoint_id) const {
  uint64_t byte_count = 0;
  for (const auto& [destination_id, destination] : destinations_) {
    // An ordered destination queues the shards of all nodes, and `max_unpublished_bytes` limits the output of one node.
    std::map<int, uint64_t> shard_byte_counts;
    uint64_t max_shard_byte_count = 0;
    std::set<uint64_t> checkpoint_ids;
    for (const QueuedUnit& queued : destination.units) {
      checkpoint_ids.insert(queued.unit.checkpoint_id);
      if (queued.unit.checkpoint_id >= committed_checkpoint_id) continue;
      uint64_t& shard_byte_count = shard_byte_counts[destination.is_ordered ? queued.shard_index : 0];
      shard_byte_count += queued.byte_count;
      max_shard_byte_count = std::max(max_shard_byte_count, shard_byte_count);
    }
    if (checkpoint_ids.size() > kMaxUnpublishedCheckpointCount) return true;
    byte_count += max_shard_byte_count;
  }
  return byte_count > context_.options.max_unpublished_bytes;
}

std::shared_ptr<SinkPublisher> OutputPublisher::GetPublisher(int destination_id, int shard_index) {
  std::shared_ptr<SinkPublisher>& publisher = destinations_.at(destination_id).publishers[shard_index];
  if (publisher != nullptr) return publisher;
  if (destination_id < 0) {
    return publisher =
               CreateTrailPublisher(context_.store, context_.environment, job_.job_id(), destination_id, shard_index);
  }
  const Sink& sink = *plan_->connectors.sinks.at(destination_id);
  const PublisherOptions options{.job_id = job_.job_id(),
                                 .shard_index = shard_index,
                                 .confirm_ownership = confirm_ownership_,
                                 .history = history_,
                                 .destination_id = FindDestinationId(job_, destination_id),
                                 .is_s3_endpoint_confirmed = context_.options.has_s3_store,
                                 .stop_token = stop_source_.get_token(),
                                 .baseline = baselines_.at(destination_id)};
  publisher = sink.GetProperties().needs_stored_progress
                  ? CreateStoredProgressPublisher(sink.GetCommitter().CreatePublisher(options), context_.store,
                                                  destination_id, options)
                  : sink.GetCommitter().CreatePublisher(options);
  return publisher;
}

void OutputPublisher::EnqueueDestination(int destination_id) {
  waiting_destination_ids_.push_back(destination_id);
  StartWaitingDestinations();
}

void OutputPublisher::StartWaitingDestinations() {
  while (!waiting_destination_ids_.empty()) {
    const int destination_id = waiting_destination_ids_.front();
    Destination& destination = destinations_.at(destination_id);
    if (destination.units.front().unit.checkpoint_id > destination.recorded_checkpoint_id) {
      destination.awaits_receipt = true;
      waiting_destination_ids_.pop_front();
      continue;
    }
    const std::deque<QueuedUnit>& units = destination.units;
    uint64_t byte_count = std::min(units.front().byte_count, kMaxHeldBytes);
    // Within a checkpoint each key has one shard, so the shards of an ordered destination need no order.
    size_t count = 1;
    while (destination.is_ordered && count < units.size() &&
           units[count].unit.checkpoint_id == units.front().unit.checkpoint_id &&
           byte_count + units[count].byte_count <= kMaxHeldBytes) {
      byte_count += units[count++].byte_count;
    }
    const uint64_t max_bytes = context_.options.engine.memory_limit / kMemoryShareDivisor;
    if (reserved_bytes_ != 0 && reserved_bytes_ + byte_count > max_bytes) return;
    waiting_destination_ids_.pop_front();
    reserved_bytes_ += byte_count;
    const Task release_bytes = [this, remaining_bytes = std::make_shared<uint64_t>(byte_count)] {
      reserved_bytes_ -= std::exchange(*remaining_bytes, 0);
      StartWaitingDestinations();
    };
    scope_.PostDelayed(kReservationTimeout, release_bytes);
    PublishFirstUnits(destination_id, count, release_bytes);
  }
}

void OutputPublisher::PublishFirstUnits(int destination_id, size_t count, const Task& release_bytes) {
  Destination& destination = destinations_.at(destination_id);
  std::vector<Task> publications;
  for (size_t index = 0; index < count; ++index) {
    QueuedUnit& queued = destination.units[index];
    queued.unit.receipt = destination.receipt;
    // A publisher may refer to its sink, which the plan owns.
    publications.emplace_back([plan = plan_, publisher = GetPublisher(destination_id, queued.shard_index),
                               unit = queued.unit] { publisher->Publish(unit); });
  }
  scope_.RunAllBlocking(
      std::move(publications),
      [this, destination_id, &destination, count, release_bytes] {
        destination.failure_count = 0;
        destination.units.erase(destination.units.begin(), destination.units.begin() + static_cast<ptrdiff_t>(count));
        unit_count_ -= count;
        if (!destination.units.empty()) waiting_destination_ids_.push_back(destination_id);
        release_bytes();
        callbacks_.on_progress();
      },
      [this, destination_id, release_bytes](const proto::Failure& failure) {
        release_bytes();
        HandleFailure(destination_id, failure);
      });
}

void OutputPublisher::HandleFailure(int destination_id, const proto::Failure& failure) {
  if (failure.kind() != proto::Failure::TRANSIENT) return callbacks_.on_failure(failure);
  destinations_.at(destination_id).last_error = failure.message();
  spdlog::warn("publishing output failed and will be retried: {}", failure.message());
  scope_.PostDelayed(ComputeBackoff(++destinations_.at(destination_id).failure_count),
                     [this, destination_id] { EnqueueDestination(destination_id); });
}

}  // namespace lockstep
