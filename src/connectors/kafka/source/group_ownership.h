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
// id, or kAnyPredecessor. Otherwise it is a candidate, which records its own offset in the metadata.
inline constexpr const char* kPredecessorKey = "scan.group-offsets.predecessor";
inline constexpr const char* kAnyPredecessor = "any";

// As FetchGroupOffsets, but returns those of the substitute group if `group_id` has none, and those of a candidate that
// is the `predecessor`. Throws JobError if candidates have other offsets and `predecessor` names no job. Blocks.
std::vector<int64_t> FetchCommittedOffsets(KafkaClient& client, const TopicMetadata& topic, const std::string& group_id,
                                           const std::string& predecessor);

// Returns the metadata of a commit that continues no other job's.
std::string MakeCommitMetadata(const std::string& job_id);

// Returns `metadata` without its candidates.
std::string RemoveCandidates(const std::string& metadata);

struct ConsumedRange {
  OffsetRange offsets;
  int64_t requested_start_offset = -1;  // See KafkaPartition.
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
