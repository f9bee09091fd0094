#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "cluster/jobs/job_admission.h"
#include "cluster/jobs/job_coordinator.h"

namespace lockstep {

// Admits an edit of a running job, on the leader (journal/live-edits.md). It first validates the edit and its servers
// while the job runs. Then it holds the job at a new checkpoint, and computes the edit for that one. The job drains
// only if that checkpoint refuses the edit. Nothing of this is in the log, so the job continues unchanged after any
// failure. Use it on the executor.
class LiveEdit {
 public:
  // Exactly one runs, and must destroy the object.
  struct Callbacks {
    // The job is held at the checkpoint that the admission continues. `kept_claims` need no repetition.
    std::function<void(const Admission& admission, const SinkDestinations& kept_claims)> on_admitted;
    FailureHandler on_refused;
  };

  // The references must outlive the object. If `spec` has only a name, the edit removes the job's finished versions
  // (job_change/version_switch.h).
  LiveEdit(NodeContext& context, LogWriter& log, JobCoordinator& job, proto::JobSpec spec, Callbacks callbacks);

  bool IsVersionRemoval() const { return !spec_.allows_changes(); }

  void HandleTick();
  void RefuseEdit(proto::Failure failure);

 private:
  void StartValidation();
  void HoldJob();
  void AdmitEdit();
  void HandleFailure(const proto::Failure& failure);
  FailureHandler CreateFailureHandler();
  const proto::JobRecord& GetRecord() const;

  NodeContext& context_;
  LogWriter& log_;
  JobCoordinator& job_;
  const proto::JobSpec spec_;
  Callbacks callbacks_;
  const Duration start_time_;
  int failure_count_ = 0;
  std::shared_ptr<const PhysicalPlan> submitted_plan_;
  SinkDestinations kept_claims_;
  std::optional<SinkClaims> sink_claims_;
  bool is_validated_against_unsaved_edit_ = false;
  std::optional<proto::Failure> undrained_refusal_;  // If set, the job drains.
  TaskScope scope_;
};

}  // namespace lockstep
