#include "audit/unordered_scans.h"

#include <vector>

#include "audit/stored_job.h"
#include "plan/node_kinds.h"

namespace lockstep {
namespace {

void AppendOrderFlags(const LogicalNode& node, bool feeds_state, const std::set<int>& unordered_table_indexes,
                      std::vector<bool>& is_ordered_scan) {
  if (const auto* scan = std::get_if<ScanNode>(&node.operation))
    is_ordered_scan.push_back(feeds_state || !unordered_table_indexes.contains(scan->table->table_index));
  for (const LogicalNodePtr& input : node.inputs)
    AppendOrderFlags(*input, feeds_state || IsStateful(node), unordered_table_indexes, is_ordered_scan);
}

}  // namespace

std::set<int> SelectScans(const PhysicalPlan& plan, int query_index, bool is_ordered) {
  std::set<int> unordered_table_indexes;
  for (const SourceStep* source : FindQuerySources(plan, query_index)) {
    if (!plan.pipelines[source->pipeline_index].is_ordered) unordered_table_indexes.insert(source->table->table_index);
  }
  std::vector<bool> is_ordered_scan;
  AppendOrderFlags(*plan.logical_plan.queries[query_index].root, /*feeds_state=*/false, unordered_table_indexes,
                   is_ordered_scan);
  std::set<int> scan_indexes;
  for (int index = 0; index < std::ssize(is_ordered_scan); ++index) {
    if (is_ordered_scan[index] == is_ordered) scan_indexes.insert(index);
  }
  return scan_indexes;
}

}  // namespace lockstep
