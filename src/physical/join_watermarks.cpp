#include "physical/join_watermarks.h"

#include <algorithm>

namespace lockstep {

std::set<int> ListSkippableTables(const PhysicalPlan& plan, std::set<int> released_tables) {
  if (plan.replayed_overrides) {
    for (const auto& [partition_id, overrides] : *plan.replayed_overrides) {
      if (std::ranges::count(overrides, WatermarkOverride::Kind::kReleaseJoins, &WatermarkOverride::kind) != 0)
        released_tables.insert(GetTableIndex(partition_id));
    }
  } else {
    for (const auto& [table_index, source] : plan.connectors.sources) {
      if (!source->IsBounded() && source->GetWatermarkOptions().idle_timeout_ms != 0)
        released_tables.insert(table_index);
    }
  }
  std::set<int> skippable_tables;
  for (const Query& query : plan.logical_plan.queries) {
    for (const SkippableJoinInput& input : ListSkippableJoinInputs(*query.root)) {
      std::ranges::set_intersection(input.table_indexes, released_tables,
                                    std::inserter(skippable_tables, skippable_tables.end()));
    }
  }
  return skippable_tables;
}

std::vector<SkippableJoinInput> SelectJoinInputs(const LogicalNode& root, const std::set<int>& skippable_tables) {
  if (skippable_tables.empty()) return {};
  std::vector<SkippableJoinInput> inputs = ListSkippableJoinInputs(root);
  std::erase_if(inputs, [&](const SkippableJoinInput& input) {
    return std::ranges::none_of(input.table_indexes, [&](int index) { return skippable_tables.contains(index); });
  });
  return inputs;
}

std::vector<ScanWatermark> FollowJoins(std::vector<ScanWatermark> scans,
                                       std::span<const SkippableJoinInput> join_inputs) {
  for (const SkippableJoinInput& input : join_inputs) {
    for (size_t index = input.scan_begin; index < input.scan_end; ++index)
      scans.at(index).joined_tables.push_back(input.table_indexes);
  }
  return scans;
}

std::vector<ScanWatermark> AppendJoinScans(std::vector<ScanWatermark> scans,
                                           std::span<const SkippableJoinInput> join_inputs) {
  std::vector<ScanWatermark> all_scans = scans;
  for (const SkippableJoinInput& input : join_inputs) {
    scans = FollowJoins(std::move(scans), {&input, 1});
    for (size_t index = input.scan_begin; index < input.scan_end; ++index)
      all_scans.emplace_back(scans[index]).base_scan_index = static_cast<int>(index);
  }
  return all_scans;
}

}  // namespace lockstep
