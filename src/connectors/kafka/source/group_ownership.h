#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "connectors/kafka/client/offsets.h"
#include "connectors/source_offsets.h"

// Decides where a job may commit offsets (journal/consumer-group-offsets.md). Flink commits without joining its group,
// so a group without members may be in use. Only the metadata of the offsets identifies their writer.
namespace lockstep {

// Returns the group that receives the commits for a topic while `group_id` has no offsets for it.
inline std::string GetSubstituteGroupId(const std::string& group_id) { return group_id + ".lockstep"; }

// Nothing distinguishes a trial from a successor, so a job moves another's offsets only if this option has that job's
// id, or kAnyPredecessor. Otherwise it is a candidate, which commits to the two groups below.
inline constexpr const char* kPredecessorKey = "scan.group-offsets.predecessor";
inline constexpr const char* kAnyPredecessor = "any";

// Kafka has no conditional commit, so a candidate that wrote to its owner's group could undo a commit of the owner.
// This group has a copy of the owner's offset, whose metadata also lists the candidates.
inline std::string GetCandidateListGroupId(const std::string& group_id) { return group_id + ".lockstep.candidates"; }

// Returns the group that only `job_id` writes, while another job owns one of its topics. The metadata names that owner.
inline std::string GetPrivateGroupId(const std::string& group_id, const std::string& job_id) {
  return group_id + ".lockstep." + job_id;
}

// As FetchAllGroupOffsets, but returns no offsets without the permission to describe the group.
GroupOffsets FetchOffsetsIfPermitted(KafkaClient& client, const std::string& group_id);

// Adds the candidates to a topic's committed metadata, unless `job_id` owns it. If a possible trial has created the
// topic's offsets, it becomes a candidate too, and `offsets` become -1. A `predecessor` with a private group is a
// candidate even if it is not listed. Adds the partitions that only candidates have read. Then advances `offsets` to
// those that the owner has committed only to its private group. `job_id` is "" for a job that resolves its start
// offsets. Blocks.
void AddCandidates(KafkaClient& client, const std::string& topic_name, const std::string& group_id,
                   const std::string& job_id, const std::string& predecessor, std::vector<int64_t>& offsets,
                   std::map<int32_t, std::string>& metadata_by_partition);

// Returns the id of the job that owns an offset with `metadata`, or "" if it names none.
std::string GetOwnerId(const std::string& metadata);

// As FetchGroupOffsets, but returns those of the substitute group if `group_id` has none, and those of a candidate that
// is the `predecessor`. Throws JobError if candidates have other offsets and `predecessor` names no job, or if another
// job has replaced `predecessor`. std::nullopt ignores the candidates. `reset_offsets` are those that the caller uses
// for partitions without an offset, or empty. Blocks.
std::vector<int64_t> FetchCommittedOffsets(KafkaClient& client, const TopicMetadata& topic, const std::string& group_id,
                                           const std::optional<std::string>& predecessor,
                                           const std::vector<int64_t>& reset_offsets);

// Returns the metadata of a commit that continues no other job's.
std::string MakeCommitMetadata(const std::string& job_id);

// Returns the metadata of a commit that replaces any consumer's offset, whose metadata is `old_metadata`.
std::string MakeOverwriteMetadata(const std::string& job_id, const std::string& old_metadata);

// Returns the metadata of a group's first commit for a topic. It hides an offset of the substitute group with
// `substitute_metadata`, which is "" if there is none.
std::string MakeCreationMetadata(const std::string& job_id, const std::string& predecessor,
                                 const std::string& substitute_metadata);

// Returns the metadata in the private group of a candidate that continues `owner_id` at `owner_offset`.
std::string MakeCandidateMetadata(const std::string& owner_id, int64_t owner_offset);

// Returns an owner's `metadata` with the flag that it has set kAnyPredecessor. Its candidates are then no earlier runs
// of a recurring job, so the next run may ignore them.
std::string MarkOwnerAsRecurring(const std::string& metadata);

// Returns `metadata` without its candidates.
std::string RemoveCandidates(const std::string& metadata);

struct ConsumedRange {
  OffsetRange offsets;
  int64_t requested_start_offset = -1;  // See KafkaPartition.
  bool has_legacy_start = false;        // Of any partition of the topic. See KafkaPartition.
};

struct PlannedCommit {
  GroupOffset value;
  std::string owner_id;  // If the job is only a candidate: the job whose offset `value` keeps.
};

// Returns what the job may commit over a partition's `committed` offset, or std::nullopt if that belongs to a consumer
// that the job does not continue. `job_id` is as in SourceOffsets::CommitOffsets.
std::optional<PlannedCommit> PlanCommit(const std::string& job_id, const std::string& predecessor,
                                        const ConsumedRange& consumed, const GroupOffset& committed);

}  // namespace lockstep
