#pragma once

#include <memory>
#include <optional>

#include "checkpoint/checkpoint.pb.h"
#include "cluster/handover/successor_start.h"
#include "physical/physical_plan.h"
#include "store/object_store.h"

namespace lockstep {

// Precedes the deletion of the ended `job` from the log of `store`. If it is a successor that has saved a checkpoint, a
// later job of its name counts as a second successor. Blocks.
void RecordDeletedSuccessor(ObjectStore& store, const proto::JobRecord& job);

// The part of one admission that concerns the job's role and its predecessor (journal/handover-through-the-store.md).
//
// A successor validates its job, copies the checkpoint, stores its handover id, retires the predecessor under that id,
// and only then enters its own log. So a refused job retires nothing, at most one of the two can run, and the same
// command completes a handover that was interrupted at any point.
//
// All methods block, and throw PlanError to refuse the job. `spec` and `plan` must outlive the object.
class Handover {
 public:
  // `record` and its last `checkpoint_id` are those before the admission. Writes nothing.
  Handover(const proto::JobRecord& record, uint64_t checkpoint_id, const proto::JobSpec& spec,
           const PhysicalPlan& plan);

  // The conditions for a retirement. Both write nothing. `store` is the successor's.
  void CheckNoOtherSuccessor(ObjectStore& store) const;
  void CheckPredecessorIsDrained() const;

  // Returns the checkpoint that the job inherits with this admission, if any. Its objects are in `predecessor_store`.
  std::optional<proto::Savepoint> GetInheritedCheckpoint() const;
  const std::shared_ptr<ObjectStore>& predecessor_store() const { return predecessor_store_; }

  // Whether the predecessor has a later manifest by now, and so may have deleted the objects of the inherited one.
  bool HasPredecessorAdvanced() const;

  // Completes the admitted job's `record` and `manifest`. Writes nothing.
  void ApplyToJob(const PhysicalPlan& job_plan, proto::JobRecord& record, proto::Manifest& manifest) const;

  // The last step before `record` enters the log of `store`. Does nothing for a trial, or a job that only resumes.
  void RetirePredecessor(ObjectStore& store, const proto::JobRecord& record) const;

 private:
  bool RetiresPredecessor() const { return start_ && spec_.role() != proto::TRIAL; }
  void ReadPredecessor();
  uint64_t ComputeHandoverId(ObjectStore& store, const std::string& store_seed) const;

  const proto::JobRecord previous_record_;
  const proto::JobSpec& spec_;
  const PhysicalPlan& plan_;
  std::optional<proto::JobReference> predecessor_;
  // The remaining members are set only if this admission starts from the predecessor.
  std::optional<SuccessorStart> start_;
  std::shared_ptr<ObjectStore> predecessor_store_;
  proto::JobRecord predecessor_record_;
  proto::Manifest predecessor_manifest_;
};

}  // namespace lockstep
