#pragma once

#include <map>
#include <utility>
#include <vector>

#include "physical/physical_plan.h"

namespace lockstep {

// Puts the tables that meet in a stateful node of any query into one ordered pipeline.
class PipelineAssignment {
 public:
  explicit PipelineAssignment(const LogicalPlan& plan);

  // Creates the pipeline if it is new. A table that is read without order has one of its own.
  int GetPipelineIndex(int table_index, bool is_ordered);

  const std::vector<Pipeline>& pipelines() const { return pipelines_; }

 private:
  void UniteTables(const LogicalNode& node);

  std::vector<int> set_ids_;  // By table index.
  std::map<std::pair<int, bool>, int> pipeline_indexes_;
  std::vector<Pipeline> pipelines_;
};

}  // namespace lockstep
