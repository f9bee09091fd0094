#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "checkpoint/checkpoint.pb.h"
#include "checkpoint/manifest.h"
#include "connectors/source.h"
#include "plan/logical_plan.h"

// Several tables can read one topic or directory, each at its own positions. An edit or a successor that lets a branch
// over one table take over the records of a branch over another is exact only while those positions are equal. Which
// records a changed filter takes over cannot be decided, so every changed branch may take over from every other one.
namespace lockstep {

using TablePositionList = google::protobuf::RepeatedPtrField<proto::TablePositions>;

// The path to a sink from one scan or stateful operator. Neither fingerprint covers the name of a scanned table.
struct OutputBranch {
  std::vector<proto::TablePositions> tables;
  std::string selection_fingerprint;  // Of what decides which records have rows. Empty if that is unknown.
  std::vector<std::string> column_fingerprints;
  std::vector<std::string> column_names;  // Of its sink.
  const Query* query = nullptr;           // Only after the change.
  // Before the change: it ends with an announced gap, or has ended earlier, so only its repetition is an error.
  bool may_leave_gap = false;
};
using OutputBranches = std::vector<OutputBranch>;

// `positions` has one entry for each of `partitions`.
proto::TablePositions EncodeTablePositions(const proto::PlanIdentity::Table& table,
                                           const std::vector<PartitionInfo>& partitions,
                                           const std::vector<int64_t>& positions);

// Returns where the query reads each of its tables in `checkpoint`, which needs only tables and progress.
TablePositionList ListQueryPositions(const proto::Manifest& checkpoint, const proto::PlanIdentity& identity,
                                     const proto::PlanIdentity::Query& query);

// Appends the branches of a query, whose tables have `positions`. `query` is nullptr if its plan is not stored.
void AppendOutputBranches(const Query* query, const TablePositionList& positions, OutputBranch prototype,
                          OutputBranches& branches);

// Erases the pairs of branches that select the same records at the same positions.
void EraseContinuedBranches(OutputBranches& earlier, OutputBranches& current);

// The branches are those of one sink that EraseContinuedBranches has left. Throws PlanError, which ends with `remedy`,
// if one of `current` could repeat or omit records of one of `earlier` in another table. `plan` is the changed job's.
void CheckBranchPositions(const LogicalPlan& plan, const OutputBranches& earlier, const OutputBranches& current,
                          std::string_view remedy);

// Returns the branch by which CheckBranchPositions keeps a later change from repeating the records of `ended`.
OutputBranch DecodeEndedBranch(const proto::EndedBranch& ended);

// Adds the tables of `branches` to the spec's `ended_branches` that are ahead of one of the job's `positions`.
void RecordEndedBranches(int sink_index, const OutputBranches& branches, const TablePositionList& positions,
                         proto::JobSpec& spec);

// Whether a reader from one of `positions` would repeat records before `end`.
bool IsAheadOfAnyTable(const proto::TablePositions& end, const TablePositionList& positions);

}  // namespace lockstep
