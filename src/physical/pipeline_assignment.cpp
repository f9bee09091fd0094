#include "physical/pipeline_assignment.h"

#include <algorithm>
#include <numeric>

#include "physical/node_properties.h"

namespace lockstep {

PipelineAssignment::PipelineAssignment(const LogicalPlan& plan) : set_ids_(plan.tables.size()) {
  std::iota(set_ids_.begin(), set_ids_.end(), 0);
  for (const Query& query : plan.queries) UniteTables(*query.root);
}

void PipelineAssignment::UniteTables(const LogicalNode& node) {
  if (!IsStateful(node)) {
    for (const LogicalNodePtr& input : node.inputs) UniteTables(*input);
    return;
  }
  const auto get_set_id = [&](const LogicalNode* scan) {
    return set_ids_.at(std::get<ScanNode>(scan->operation).table->table_index);
  };
  const std::vector<const LogicalNode*> scans = CollectScans(node);
  for (const LogicalNode* scan : scans) std::ranges::replace(set_ids_, get_set_id(scan), get_set_id(scans.front()));
}

int PipelineAssignment::GetPipelineIndex(int table_index, bool is_ordered) {
  const auto [entry, is_new] = pipeline_indexes_.try_emplace(
      {is_ordered ? set_ids_.at(table_index) : table_index, is_ordered}, pipelines_.size());
  if (is_new) pipelines_.push_back({is_ordered});
  return entry->second;
}

}  // namespace lockstep
