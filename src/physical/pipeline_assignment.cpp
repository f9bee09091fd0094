#include "physical/pipeline_assignment.h"

#include <algorithm>
#include <numeric>

#include "physical/node_properties.h"

namespace lockstep {
namespace {

// `consumer` is the nearest stateful node at or above `node`.
void AddScanWatermarks(const LogicalNode& node, const LogicalNode& consumer, std::vector<ScanWatermark>& scans) {
  for (const LogicalNodePtr& input : node.inputs)
    AddScanWatermarks(*input, IsStateful(*input) ? *input : consumer, scans);
  const auto* scan = std::get_if<ScanNode>(&node.operation);
  if (scan == nullptr) return;
  ScanWatermark& added = scans.emplace_back(ScanWatermark{scan->table->table_index});
  for (const auto& [table_index, table] : ListScannedTables(consumer)) {
    if (table_index != added.table_index) added.followed_tables.push_back(table_index);
  }
}

}  // namespace

std::vector<ScanWatermark> ListScanWatermarks(const LogicalNode& node) {
  std::vector<ScanWatermark> scans;
  if (ListScannedTables(node).size() > 1) AddScanWatermarks(node, node, scans);
  return scans;
}

PipelineAssignment::PipelineAssignment(const LogicalPlan& plan, const JobConnectors& connectors)
    : set_ids_(plan.tables.size()), uses_append_order_(plan.tables.size()) {
  std::iota(set_ids_.begin(), set_ids_.end(), 0);
  for (const Query& query : plan.queries) UniteTables(*query.root, UsesAppendOrder(*query.root, connectors));
}

void PipelineAssignment::UniteTables(const LogicalNode& node, bool is_append_order) {
  if (!IsStateful(node)) {
    for (const LogicalNodePtr& input : node.inputs) UniteTables(*input, is_append_order);
    return;
  }
  for (const auto& [table_index, table] : ListScannedTables(node)) {
    if (std::exchange(uses_append_order_.at(table_index), is_append_order) == !is_append_order) {
      throw PlanError(node.location,
                      "table '{}' is read in append order by a query that also reads Kafka, and in watermark order by "
                      "another; declare a second table on the same path for one of them",
                      table->name);
    }
  }
  const auto get_set_id = [&](const LogicalNode* scan) {
    return set_ids_.at(std::get<ScanNode>(scan->operation).table->table_index);
  };
  const std::vector<const LogicalNode*> scans = CollectScans(node);
  for (const LogicalNode* scan : scans) std::ranges::replace(set_ids_, get_set_id(scan), get_set_id(scans.front()));
}

int PipelineAssignment::GetPipelineIndex(int table_index, bool is_ordered) {
  const bool is_append_order = is_ordered && IsAppendOrder(table_index);
  const auto [entry, is_new] = pipeline_indexes_.try_emplace(
      {is_ordered && !is_append_order ? set_ids_.at(table_index) : table_index, is_ordered}, pipelines_.size());
  if (is_new) pipelines_.push_back({is_ordered, is_append_order, set_ids_.at(table_index)});
  return entry->second;
}

}  // namespace lockstep
