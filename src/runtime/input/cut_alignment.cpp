#include "runtime/input/cut_alignment.h"

#include <algorithm>
#include <map>

namespace lockstep {

CutAlignment::CutAlignment(const DataflowGraph& graph) {
  std::map<const Sink*, std::set<int>> pipelines_by_sink;
  for (int pipeline_index = 0; pipeline_index < std::ssize(graph.plan().pipelines); ++pipeline_index) {
    if (!graph.IsTimestampOrder(pipeline_index)) continue;
    for (const Sink* sink : graph.ListPartitionedSinks(pipeline_index)) pipelines_by_sink[sink].insert(pipeline_index);
  }
  for (auto& [sink, pipelines] : pipelines_by_sink) {
    std::erase_if(groups_, [&](const std::set<int>& group) {
      if (std::ranges::none_of(group, [&](int index) { return pipelines.contains(index); })) return false;
      pipelines.insert(group.begin(), group.end());
      return true;
    });
    groups_.push_back(std::move(pipelines));
  }
}

void CutAlignment::AlignCuts(EpochReport& report) const {
  for (const std::set<int>& group : groups_) {
    OrderKey cut = kLastOrderKey;
    bool has_buffered_rows = false;
    int64_t max_clock = kMinClock;
    for (const int index : group) {
      cut = std::min(cut, report.pipelines[index].max_cut);
      has_buffered_rows |= report.pipelines[index].has_buffered_rows;
      max_clock = std::max(max_clock, report.pipelines[index].max_clock);
    }
    for (const int index : group) {
      PipelineReport& pipeline = report.pipelines[index];
      // A table ends with its last row, whatever the others do.
      if (pipeline.max_cut != kLastOrderKey || pipeline.has_buffered_rows) pipeline.max_cut = cut;
      pipeline.has_buffered_rows = has_buffered_rows;
      pipeline.max_clock = max_clock;
    }
  }
}

}  // namespace lockstep
