#pragma once

#include <map>

#include "cluster/node_context.h"
#include "connectors/sink_committer.h"

namespace lockstep {

// Throws PlanError for a new sink that does not suit its unbounded input. `manifest` must have the identity of `plan`.
void CheckNewSinkInputs(const PhysicalPlan& plan, const proto::Manifest& manifest);

// Claims the sinks of one job on the leader. Use it on the executor.
class SinkClaims {
 public:
  explicit SinkClaims(NodeContext& context) : context_(context), scope_(context.executor) {}

  // Takes over the claims that an earlier leader made for the current attempt of `job`.
  void AdoptClaims(const proto::JobRecord& job);

  // Calls one of the callbacks in `scope`. A claim that has succeeded is not repeated, or a job with many unreliable
  // sinks would never start.
  void ClaimSinks(const std::shared_ptr<const PhysicalPlan>& plan, const std::string& job_id,
                  const std::shared_ptr<const proto::Manifest>& manifest, const TaskScope& scope,
                  const Task& on_success, const FailureHandler& on_failure);

  void RecordDestinations(proto::JobRecord& job) const;

 private:
  void CheckMergedFormats(const PhysicalPlan& plan) const;
  void CheckMarkers(const PhysicalPlan& plan, const proto::Manifest& manifest);
  void CheckNewSinks(const PhysicalPlan& plan, const proto::Manifest& manifest) const;

  NodeContext& context_;
  std::map<int, ClaimedDestination> destinations_;  // By table index.
  std::map<int, bool> is_direct_by_table_;  // See SinkDestination.is_direct. An adopted claim has no merged_format.
  TaskScope scope_;
};

}  // namespace lockstep
