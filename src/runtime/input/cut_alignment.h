#pragma once

#include <set>
#include <vector>

#include "runtime/epoch_messages.h"
#include "runtime/execution/dataflow_graph.h"

namespace lockstep {

// Gives one cut to the pipelines in timestamp order that write the same sink, so that its rows from several tables are
// in order across checkpoints.
class CutAlignment {
 public:
  explicit CutAlignment(const DataflowGraph& graph);

  // Takes the report of all nodes.
  void AlignCuts(EpochReport& report) const;

 private:
  std::vector<std::set<int>> groups_;  // Disjoint sets of pipeline indexes.
};

}  // namespace lockstep
