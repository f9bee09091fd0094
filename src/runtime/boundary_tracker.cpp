#include "runtime/boundary_tracker.h"

#include <algorithm>

#include "types/calendar.h"

namespace lockstep {
namespace {

// A large flush must not delay the other windows' results for longer.
constexpr Duration kFiringTimeout = std::chrono::seconds(2);

void CollectFixedWindowTables(const LogicalNode& node, std::map<int, TablePtr>& tables) {
  const auto* aggregate = std::get_if<WindowAggregateNode>(&node.operation);
  const auto* assign = std::get_if<WindowAssignNode>(&node.operation);
  if ((aggregate != nullptr && aggregate->window.spec.kind != WindowKind::kSession) ||
      (assign != nullptr && assign->window.kind != WindowKind::kSession)) {
    return tables.merge(ListScannedTables(node));
  }
  for (const LogicalNodePtr& input : node.inputs) CollectFixedWindowTables(*input, tables);
}

}  // namespace

std::vector<int> ListFixedWindowSources(const PhysicalPlan& plan) {
  std::map<int, TablePtr> tables;
  for (const Query& query : plan.logical_plan.queries) CollectFixedWindowTables(*query.root, tables);
  std::vector<int> source_indexes;
  for (int index = 0; index < std::ssize(plan.nodes); ++index) {
    const auto* source = std::get_if<SourceStep>(&plan.nodes[index].step);
    if (source != nullptr && source->watermark && tables.contains(source->table->table_index))
      source_indexes.push_back(index);
  }
  return source_indexes;
}

BoundaryTracker::BoundaryTracker(std::vector<int> source_indexes, Duration checkpoint_interval)
    : source_indexes_(std::move(source_indexes)),
      interval_(std::max<Duration>(checkpoint_interval, std::chrono::milliseconds(1))) {}

void BoundaryTracker::StartEpoch(uint64_t epoch_number, std::span<const int64_t> watermarks, Duration now) {
  int64_t watermark = kMaxWatermark;
  for (const int index : source_indexes_) watermark = std::min(watermark, watermarks[index]);
  if (watermark == kMinWatermark || watermark == kMaxWatermark) return;
  // A window fires 1 ms before its end.
  const int64_t boundary_number = FloorDivide(watermark + 1, int64_t{interval_ / std::chrono::milliseconds(1)});
  if (boundary_number <= boundary_number_) return;
  // A backlog passes boundaries faster, and gains nothing from more checkpoints.
  if (boundary_number_ && now - passing_time_ >= interval_ / 2) {
    has_boundary_ = true;
    firing_epoch_number_ = epoch_number;
    firing_deadline_ = now + std::min(kFiringTimeout, interval_ / 2);
  }
  boundary_number_ = boundary_number;
  passing_time_ = now;
}

void BoundaryTracker::RecordProgress(uint64_t finished_epoch_count, bool has_due_work, Duration now) {
  if ((firing_epoch_number_ < finished_epoch_count && !has_due_work) || now >= firing_deadline_)
    firing_epoch_number_.reset();
}

}  // namespace lockstep
