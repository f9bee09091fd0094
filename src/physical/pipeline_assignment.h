#pragma once

#include <map>
#include <utility>
#include <vector>

#include "physical/physical_plan.h"

namespace lockstep {

// Puts the tables that meet in a stateful node of any query into one ordered pipeline, or in append order into one
// group of pipelines.
class PipelineAssignment {
 public:
  // Throws PlanError if stateful queries read one table in both orders.
  PipelineAssignment(const LogicalPlan& plan, const JobConnectors& connectors);

  bool IsAppendOrder(int table_index) const { return uses_append_order_.at(table_index).value_or(false); }

  // Creates the pipeline if it is new. A table that is read without order has one of its own.
  int GetPipelineIndex(int table_index, bool is_ordered);

  const std::vector<Pipeline>& pipelines() const { return pipelines_; }

 private:
  void UniteTables(const LogicalNode& node, bool is_append_order);

  std::vector<int> set_ids_;                            // By table index.
  std::vector<std::optional<bool>> uses_append_order_;  // Likewise; empty if no stateful node reads the table.
  std::map<std::pair<int, bool>, int> pipeline_indexes_;
  std::vector<Pipeline> pipelines_;
};

// Returns SourceStep::scans for a stateful node in append order, which is empty if the node reads only one table.
std::vector<ScanWatermark> ListScanWatermarks(const LogicalNode& node);

}  // namespace lockstep
