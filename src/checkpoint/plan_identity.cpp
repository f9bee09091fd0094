#include "checkpoint/plan_identity.h"

#include <algorithm>
#include <array>
#include <optional>
#include <set>

#include "checkpoint/stored_message.h"

namespace lockstep {
namespace {

// The options that say which data a table is. Others, such as broker addresses and credentials, may change.
constexpr std::array kLocationOptions = {"connector", "path", "topic", "topic-pattern"};

uint64_t HashTableLocation(const TableDefinition& table) {
  std::string text;
  for (const char* key : kLocationOptions) {
    const auto option = table.options.find(key);
    if (option != table.options.end()) text += fmt::format("{}={}\n", key, option->second.value);
  }
  return ComputeChecksum(text);
}

std::optional<std::string> FindQueryDifference(const proto::PlanIdentity& saved, const proto::PlanIdentity& current) {
  if (saved.queries_size() != current.queries_size()) {
    return fmt::format("it has {} queries and this job has {}", saved.queries_size(), current.queries_size());
  }
  for (int index = 0; index < saved.queries_size(); ++index) {
    const auto& saved_query = saved.queries(index);
    const auto& query = current.queries(index);
    if (saved_query.sink_name() != query.sink_name()) {
      return fmt::format("its query {} writes '{}', not '{}'", index + 1, saved_query.sink_name(), query.sink_name());
    }
    if (saved_query.signature_hash() != query.signature_hash()) {
      return fmt::format("query {}, which writes '{}', has changed", index + 1, query.sink_name());
    }
  }
  return std::nullopt;
}

std::optional<std::string> FindTableDifference(const proto::PlanIdentity& saved, const proto::PlanIdentity& current) {
  for (const auto& table : current.tables()) {
    const auto saved_table = std::ranges::find(saved.tables(), table.name(), &proto::PlanIdentity::Table::name);
    if (saved_table == saved.tables().end()) return fmt::format("it does not use table '{}'", table.name());
    if (saved_table->table_index() != table.table_index()) {
      return fmt::format("table '{}' has moved among the CREATE TABLE statements", table.name());
    }
    if (saved_table->location_hash() != table.location_hash()) {
      return fmt::format("the connector, path or topic of table '{}' has changed", table.name());
    }
  }
  return std::nullopt;
}

}  // namespace

proto::PlanIdentity ComputePlanIdentity(const PhysicalPlan& plan) {
  proto::PlanIdentity identity;
  for (const Query& query : plan.logical_plan.queries) {
    auto& entry = *identity.add_queries();
    entry.set_sink_name(query.sink->name);
    entry.set_signature_hash(ComputeChecksum(query.signature));
  }
  const WindowEndBounds& bounds = plan.logical_plan.window_end_bounds;
  if (bounds.after != kMinWatermark) identity.set_window_end_after(bounds.after);
  if (bounds.until != kMaxWatermark) identity.set_window_end_until(bounds.until);
  for (const TablePtr& table : plan.logical_plan.tables) {
    const int index = table->table_index;
    if (!plan.connectors.sources.contains(index) && !plan.connectors.sinks.contains(index)) continue;
    auto& entry = *identity.add_tables();
    entry.set_table_index(index);
    entry.set_name(table->name);
    entry.set_location_hash(HashTableLocation(*table));
    if (table->watermark) entry.set_watermark_hash(ComputeChecksum(ToString(*table->watermark)));
    for (const PhysicalNode& node : plan.nodes) {
      const auto* source = std::get_if<SourceStep>(&node.step);
      if (source == nullptr || source->table->table_index != index) continue;
      plan.pipelines[source->pipeline_index].is_ordered ? entry.set_is_read_in_order(true)
                                                        : entry.set_is_read_without_order(true);
    }
  }
  for (const PhysicalNode& node : plan.nodes) {
    const auto* step = std::get_if<OperatorStep>(&node.step);
    if (step != nullptr && !step->state_id.empty()) identity.add_state_id_hashes(ComputeChecksum(step->state_id));
  }
  return identity;
}

WindowEndBounds GetWindowEndBounds(const proto::PlanIdentity& identity) {
  return {identity.has_window_end_after() ? identity.window_end_after() : kMinWatermark,
          identity.has_window_end_until() ? identity.window_end_until() : kMaxWatermark};
}

PlannerOptions GetPlannerOptions(const proto::JobSpec& spec) {
  PlannerOptions options{spec.reference_fraction(), spec.planner_seed()};
  for (int index = 0; index < spec.start_checkpoint_ids_size(); ++index) {
    options.query_starts.push_back({spec.start_checkpoint_ids(index), spec.min_window_starts(index)});
  }
  return options;
}

void CheckJobMatchesManifest(const PhysicalPlan& plan, const proto::Manifest& manifest) {
  const proto::PlanIdentity& saved = manifest.identity();
  const proto::PlanIdentity current = ComputePlanIdentity(plan);
  std::optional<std::string> difference = FindQueryDifference(saved, current);
  if (!difference) difference = FindTableDifference(saved, current);
  if (GetWindowEndBounds(saved) != GetWindowEndBounds(current)) difference = "'lockstep.window-end.*' has changed";
  if (difference) {
    throw PlanError(
        "the store holds checkpoint {} of another job: {}. Resume with the original SQL, change the job with "
        "--allow-changes, or start anew with another store or job name and empty sinks",
        manifest.checkpoint_id(), *difference);
  }
}

void CheckPlanMatchesManifest(const PhysicalPlan& plan, const proto::Manifest& manifest) {
  if (manifest.checkpoint_id() == 0) return;
  CheckJobMatchesManifest(plan, manifest);
  if (manifest.is_final()) return;
  const proto::PlanIdentity& saved = manifest.identity();
  const proto::PlanIdentity current = ComputePlanIdentity(plan);
  const std::set<uint64_t> saved_hashes(saved.state_id_hashes().begin(), saved.state_id_hashes().end());
  if (!std::ranges::all_of(current.state_id_hashes(), [&](uint64_t hash) { return saved_hashes.contains(hash); })) {
    throw PlanError(
        "checkpoint {} was taken with other operators, and this plan cannot restore their state. Resume with the "
        "--operators value and the release that the job was started with",
        manifest.checkpoint_id());
  }
}

}  // namespace lockstep
