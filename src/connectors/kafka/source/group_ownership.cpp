#include "connectors/kafka/source/group_ownership.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <set>

namespace lockstep {
namespace {

constexpr const char* kMetadataPrefix = "lockstep";
// The first owner of overwritten offsets, so that they do not count as created by a trial.
constexpr const char* kOverwrittenOwnerId = "overwritten";
constexpr size_t kMaxJobIdCount = 16;  // Brokers limit the metadata to 4,096 bytes by default.

struct JobOffset {
  std::string job_id;
  int64_t offset = 0;
};

// The text is "lockstep OWNER... CANDIDATE=OFFSET...". Both lists are oldest first.
struct CommitMetadata {
  std::vector<std::string> owner_ids;  // Each has succeeded the previous one. Release 0.2.0 wrote none.
  std::vector<JobOffset> candidates;

  // Returns std::nullopt for the metadata of another consumer.
  static std::optional<CommitMetadata> Parse(const std::string& text) {
    const std::vector<std::string> words = absl::StrSplit(text, ' ');
    if (words.front() != kMetadataPrefix) return std::nullopt;
    CommitMetadata metadata;
    for (const std::string& word : std::span(words).subspan(1)) {
      const std::pair<std::string, std::string> parts = absl::StrSplit(word, '=');
      if (int64_t offset = 0; absl::SimpleAtoi(parts.second, &offset)) {
        metadata.candidates.push_back({parts.first, offset});
      } else {
        metadata.owner_ids.push_back(word);
      }
    }
    return metadata;
  }

  std::string Format() const {
    std::string text = kMetadataPrefix;
    for (const std::string& id : std::span(owner_ids).last(std::min(owner_ids.size(), kMaxJobIdCount)))
      text += ' ' + id;
    for (const JobOffset& candidate : std::span(candidates).last(std::min(candidates.size(), kMaxJobIdCount))) {
      text += fmt::format(" {}={}", candidate.job_id, candidate.offset);
    }
    return text;
  }

  void SetCandidate(const JobOffset& candidate) {
    std::erase_if(candidates, [&](const JobOffset& other) { return other.job_id == candidate.job_id; });
    candidates.push_back(candidate);
  }

  // Keeps the greater offset if `candidate` is already listed.
  void MergeCandidate(const JobOffset& candidate) {
    const auto listed = std::ranges::find(candidates, candidate.job_id, &JobOffset::job_id);
    if (listed == candidates.end()) {
      candidates.push_back(candidate);
    } else {
      listed->offset = std::max(listed->offset, candidate.offset);
    }
  }

  bool HasOwner(const std::string& job_id) const { return std::ranges::count(owner_ids, job_id) != 0; }

  // Returns the last owner or the candidate that `predecessor` names.
  std::optional<JobOffset> FindPredecessor(const std::string& predecessor, int64_t committed_offset) const {
    // If only a candidate has an offset, it may be an earlier run of the job that sets kAnyPredecessor.
    const bool accepts_any_owner = predecessor == kAnyPredecessor && committed_offset >= 0;
    if (!owner_ids.empty() && (predecessor == owner_ids.back() || accepts_any_owner)) {
      return JobOffset{owner_ids.back(), committed_offset};
    }
    const auto candidate = std::ranges::find(candidates, predecessor, &JobOffset::job_id);
    return candidate == candidates.end() ? std::nullopt : std::optional(*candidate);
  }
};

bool AreCopiesOfOneJob(std::string_view first_id, std::string_view second_id) {
  return first_id.substr(0, first_id.find(kJobCopySeparator)) == second_id.substr(0, second_id.find(kJobCopySeparator));
}

// Returns the id of another job that owns a topic of `job_id`, or "" if there is none.
std::string FetchForeignOwnerId(KafkaClient& client, const std::string& group_id, const std::string& job_id) {
  for (const auto& [topic, offsets] : FetchOffsetsIfPermitted(client, GetPrivateGroupId(group_id, job_id))) {
    for (const auto& [partition, committed] : offsets) {
      if (std::string owner_id = GetOwnerId(committed.metadata); owner_id != job_id) return owner_id;
    }
  }
  return "";
}

bool IsJobId(const std::string& predecessor) { return !predecessor.empty() && predecessor != kAnyPredecessor; }

// Adds the offsets in the private group of `candidate_id` to a topic's metadata. The candidate list may lack them or
// have earlier ones. `requires_same_owner` skips those that the candidate committed under another owner.
void AddPrivateOffsets(const std::string& candidate_id, const std::map<int32_t, GroupOffset>& private_offsets,
                       bool requires_same_owner, std::map<int32_t, std::string>& metadata_by_partition) {
  for (const auto& [partition, committed] : private_offsets) {
    const std::string owner_id = GetOwnerId(committed.metadata);
    if (owner_id == candidate_id) continue;  // An owner no longer updates its private group.
    std::string text = committed.metadata;
    if (metadata_by_partition.contains(partition)) {
      text = metadata_by_partition[partition];
    } else if (!metadata_by_partition.empty()) {
      text = RemoveCandidates(metadata_by_partition.begin()->second);
    }
    std::optional<CommitMetadata> metadata = CommitMetadata::Parse(text);
    if (!metadata || metadata->owner_ids.empty() || metadata->HasOwner(candidate_id)) continue;
    if (requires_same_owner && owner_id != metadata->owner_ids.back()) continue;
    metadata->MergeCandidate({candidate_id, committed.offset});
    metadata_by_partition[partition] = metadata->Format();
  }
}

// Throws JobError if another job has taken the topic's offsets from `predecessor`. That job may have been a trial or an
// earlier run of the starting job, so the start offsets are ambiguous.
void CheckPredecessorIsNotReplaced(KafkaClient& client, const std::string& topic_name, const std::string& group_id,
                                   const std::string& predecessor,
                                   const std::map<int32_t, std::string>& metadata_by_partition) {
  GroupOffsets private_offsets = FetchOffsetsIfPermitted(client, GetPrivateGroupId(group_id, predecessor));
  for (const auto& [partition, text] : metadata_by_partition) {
    const std::optional<CommitMetadata> metadata = CommitMetadata::Parse(text);
    if (!metadata || metadata->owner_ids.empty() || metadata->owner_ids.back() == predecessor) continue;
    // An overwriting commit removes the earlier owners, including the one that a candidate's private group names.
    const std::string earlier_owner_id = GetOwnerId(private_offsets[topic_name][partition].metadata);
    const bool is_overwritten = metadata->HasOwner(kOverwrittenOwnerId) && !earlier_owner_id.empty() &&
                                earlier_owner_id != predecessor && !metadata->HasOwner(earlier_owner_id);
    if (!is_overwritten && !metadata->HasOwner(predecessor)) continue;
    throw JobError(
        "job {0} has already replaced job {1} in group '{2}' for topic '{3}'; set '{4}' = '{0}' to continue that job, "
        "or remove the option for a trial; to read that job's records again, choose another 'scan.startup.mode'",
        metadata->owner_ids.back(), predecessor, group_id, topic_name, kPredecessorKey);
  }
}

}  // namespace

GroupOffsets FetchOffsetsIfPermitted(KafkaClient& client, const std::string& group_id) {
  try {
    return FetchAllGroupOffsets(client, group_id);
  } catch (const JobError&) {
    return {};
  }
}

std::string GetOwnerId(const std::string& metadata) {
  const std::optional<CommitMetadata> parsed = CommitMetadata::Parse(metadata);
  return parsed && !parsed->owner_ids.empty() ? parsed->owner_ids.back() : "";
}

void AddCandidates(KafkaClient& client, const std::string& topic_name, const std::string& group_id,
                   const std::string& job_id, const std::string& predecessor, std::vector<int64_t>& offsets,
                   std::map<int32_t, std::string>& metadata_by_partition) {
  std::optional<GroupOffsets> candidate_lists;
  std::map<std::string, std::string> foreign_owner_ids;  // By the job that has created an offset.
  std::set<std::string> candidate_ids;
  for (auto& [partition, text] : metadata_by_partition) {
    std::optional<CommitMetadata> metadata = CommitMetadata::Parse(text);
    if (!metadata || metadata->owner_ids.empty() || metadata->owner_ids.back() == job_id) continue;
    const JobOffset committer{metadata->owner_ids.back(), offsets.at(partition)};
    bool is_created_by_trial = false;
    if (metadata->owner_ids.size() == 1) {
      const auto [entry, is_new] = foreign_owner_ids.try_emplace(committer.job_id);
      if (is_new) entry->second = FetchForeignOwnerId(client, group_id, committer.job_id);
      is_created_by_trial = !entry->second.empty();
      if (is_created_by_trial) metadata->owner_ids = {entry->second};
    }
    if (!candidate_lists) candidate_lists = FetchOffsetsIfPermitted(client, GetCandidateListGroupId(group_id));
    const GroupOffset& list = (*candidate_lists)[topic_name][partition];
    // A list is obsolete once the owner or its offset has changed.
    if (const std::optional<CommitMetadata> listed = CommitMetadata::Parse(list.metadata);
        listed && listed->owner_ids == metadata->owner_ids &&
        (is_created_by_trial || list.offset == committer.offset)) {
      // The owner's group lists the candidates that have no permission for the candidate list.
      for (const JobOffset& candidate : listed->candidates) metadata->MergeCandidate(candidate);
    }
    if (is_created_by_trial) {
      metadata->SetCandidate(committer);
      offsets[partition] = -1;
    }
    for (const JobOffset& candidate : metadata->candidates) candidate_ids.insert(candidate.job_id);
    text = metadata->Format();
  }
  // The owner's offsets expire before those of its candidates. A job that commits then becomes the owner.
  if (metadata_by_partition.empty() && job_id.empty()) {
    candidate_lists = FetchOffsetsIfPermitted(client, GetCandidateListGroupId(group_id));
    for (const auto& [partition, list] : (*candidate_lists)[topic_name]) {
      const CommitMetadata listed = CommitMetadata::Parse(list.metadata).value_or(CommitMetadata{});
      for (const JobOffset& candidate : listed.candidates) candidate_ids.insert(candidate.job_id);
      metadata_by_partition[partition] = list.metadata;
    }
  }
  if (!candidate_lists) return;  // No other Lockstep job owns the topic.
  if (IsJobId(predecessor)) candidate_ids.insert(predecessor);
  for (const std::string& candidate_id : candidate_ids) {
    AddPrivateOffsets(candidate_id,
                      FetchOffsetsIfPermitted(client, GetPrivateGroupId(group_id, candidate_id))[topic_name],
                      /*requires_same_owner=*/!job_id.empty(), metadata_by_partition);
  }
  // The topic may have grown since `offsets` were fetched.
  std::erase_if(metadata_by_partition, [&](const auto& entry) { return entry.first >= std::ssize(offsets); });
}

std::vector<int64_t> FetchCommittedOffsets(KafkaClient& client, const TopicMetadata& topic, const std::string& group_id,
                                           const std::optional<std::string>& predecessor,
                                           const std::vector<int64_t>& reset_offsets) {
  std::map<int32_t, std::string> metadata_by_partition;
  std::vector<int64_t> offsets = FetchGroupOffsets(client, topic, group_id, &metadata_by_partition);
  if (metadata_by_partition.empty()) {
    try {
      offsets = FetchGroupOffsets(client, topic, GetSubstituteGroupId(group_id), &metadata_by_partition);
    } catch (const JobError&) {
      return offsets;  // Without the permission to describe that group, no job has committed to it.
    }
  }
  if (!predecessor) return offsets;
  AddCandidates(client, topic.name, group_id, /*job_id=*/"", *predecessor, offsets, metadata_by_partition);
  if (IsJobId(*predecessor)) {
    CheckPredecessorIsNotReplaced(client, topic.name, group_id, *predecessor, metadata_by_partition);
  }
  // This selects the owner also in the partitions that it has not read.
  if (*predecessor == kAnyPredecessor && std::ranges::any_of(offsets, [](int64_t offset) { return offset >= 0; })) {
    return offsets;
  }
  for (const auto& [partition, text] : metadata_by_partition) {
    std::optional<CommitMetadata> metadata = CommitMetadata::Parse(text);
    if (!metadata || metadata->owner_ids.empty()) continue;
    int64_t& offset = offsets.at(partition);
    if (const std::optional<JobOffset> selected = metadata->FindPredecessor(*predecessor, offset)) {
      offset = selected->offset;
      continue;
    }
    if (IsJobId(*predecessor) && !metadata->HasOwner(*predecessor) &&
        partition == metadata_by_partition.begin()->first) {
      // This throws JobError if a missing permission hides the predecessor's offsets.
      FetchAllGroupOffsets(client, GetPrivateGroupId(group_id, *predecessor));
    }
    const int64_t owner_offset = offset < 0 && !reset_offsets.empty() ? reset_offsets.at(partition) : offset;
    std::string alternatives;
    for (const JobOffset& candidate : metadata->candidates) {
      if (candidate.offset != owner_offset)
        alternatives += fmt::format(", job {} at {}", candidate.job_id, candidate.offset);
    }
    if (alternatives.empty()) continue;
    throw JobError(
        "the jobs of group '{}' have stopped at different offsets of {}-{}: job {} {}{}; set '{}' to the id of the "
        "job that this one continues, which is the first if the others were trials",
        group_id, topic.name, partition, metadata->owner_ids.back(),
        offset < 0 ? "without an offset" : fmt::format("at {}", offset), alternatives, kPredecessorKey);
  }
  return offsets;
}

std::string MakeCommitMetadata(const std::string& job_id) { return CommitMetadata{{job_id}}.Format(); }

std::string MakeOverwriteMetadata(const std::string& job_id) {
  return CommitMetadata{{kOverwrittenOwnerId, job_id}}.Format();
}

std::string RemoveCandidates(const std::string& metadata) {
  const std::optional<CommitMetadata> parsed = CommitMetadata::Parse(metadata);
  return parsed ? CommitMetadata{parsed->owner_ids}.Format() : metadata;
}

std::optional<PlannedCommit> PlanCommit(const std::string& job_id, const std::string& predecessor,
                                        const ConsumedRange& consumed, const GroupOffset& committed) {
  std::optional<CommitMetadata> metadata = CommitMetadata::Parse(committed.metadata);
  if (!metadata) return std::nullopt;
  const OffsetRange range = consumed.offsets;
  std::vector<std::string>& owner_ids = metadata->owner_ids;
  const auto commit_as_owner = [&] {
    owner_ids.push_back(job_id);
    return PlannedCommit{{range.end, CommitMetadata{owner_ids}.Format()}};
  };
  // A job whose start was reset from an offset continues that offset.
  const auto continues_job = [&](const JobOffset& other) {
    return other.offset == range.begin || other.offset == consumed.requested_start_offset ||
           AreCopiesOfOneJob(job_id, other.job_id);
  };
  // A job that still runs takes its group back from its successors.
  if (const auto own_id = std::ranges::find(owner_ids, job_id); own_id != owner_ids.end()) {
    owner_ids.erase(own_id, owner_ids.end());
    return commit_as_owner();
  }
  if (owner_ids.empty()) {
    const bool has_read_across = range.begin <= committed.offset && committed.offset <= range.end;
    if (!has_read_across && committed.offset != consumed.requested_start_offset) return std::nullopt;
    return commit_as_owner();
  }
  const std::optional<JobOffset> selected = metadata->FindPredecessor(predecessor, committed.offset);
  if (selected && continues_job(*selected)) {
    if (selected->job_id != owner_ids.back() && selected->job_id != job_id) owner_ids.push_back(selected->job_id);
    return commit_as_owner();
  }
  if (!continues_job({owner_ids.back(), committed.offset})) return std::nullopt;
  metadata->SetCandidate({job_id, range.end});
  return PlannedCommit{{committed.offset, metadata->Format()}, owner_ids.back()};
}

}  // namespace lockstep
