#include "cluster/jobs/checkpoint_summary.h"

#include "checkpoint/query_records.h"
#include "cluster/publishing/completeness_tracker.h"

namespace lockstep {

CheckpointSummary SummarizeCheckpoint(const PhysicalPlan& plan, const proto::JobRecord& record,
                                      const proto::Manifest& manifest) {
  CheckpointSummary summary{manifest.checkpoint_id(), CountInput(manifest), manifest.statistics()};
  for (int index = 0; index < std::ssize(plan.logical_plan.queries); ++index) {
    const TableDefinition& sink = *plan.logical_plan.queries[index].sink;
    QuerySummary query{manifest.spec().queries().at(index).id(), sink.name, sink.table_index,
                       plan.query_reports[index].is_native};
    if (record.is_drained() && !manifest.pending().empty()) {
      query.watermark = GetSavedWatermark(manifest, index);
      query.complete_watermark = GetDrainedWatermark(plan, record, manifest, sink.table_index);
    }
    if (manifest.spec().queries(index).has_version_end())
      query.version_end = manifest.spec().queries(index).version_end();
    summary.queries.push_back(std::move(query));
  }
  return summary;
}

}  // namespace lockstep
