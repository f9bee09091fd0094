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
// The owner of the offsets of release 0.2.0, whose metadata has no job id.
constexpr const char* kUnnamedOwnerId = "unnamed";
constexpr char kRemovedOwnerPrefix = '!';
constexpr const char* kRecurringFlag = "*";
constexpr size_t kMaxJobIdCount = 16;  // Brokers limit the metadata to 4,096 bytes by default.

struct JobOffset {
  std::string job_id;
  int64_t offset = 0;
};

// The text is "lockstep OWNER... !REMOVED_OWNER... [*] CANDIDATE=OFFSET...". The lists are oldest first.
struct CommitMetadata {
  std::vector<std::string> owner_ids;  // Each has succeeded the previous one.
  // They have lost the offset to a job that does not continue them, and cannot take it back.
  std::vector<std::string> removed_owner_ids;
  std::vector<JobOffset> candidates;  // In a private group, the owner instead.
  bool is_recurring = false;          // See MarkOwnerAsRecurring.

  // Returns std::nullopt for the metadata of another consumer.
  static std::optional<CommitMetadata> Parse(const std::string& text) {
    const std::vector<std::string> words = absl::StrSplit(text, ' ');
    if (words.front() != kMetadataPrefix) return std::nullopt;
    CommitMetadata metadata;
    for (const std::string& word : std::span(words).subspan(1)) {
      const std::pair<std::string, std::string> parts = absl::StrSplit(word, '=');
      if (int64_t offset = 0; absl::SimpleAtoi(parts.second, &offset)) {
        metadata.candidates.push_back({parts.first, offset});
      } else if (word == kRecurringFlag) {
        metadata.is_recurring = true;
      } else if (word.starts_with(kRemovedOwnerPrefix)) {
        metadata.removed_owner_ids.push_back(word.substr(1));
      } else {
        metadata.owner_ids.push_back(word);
      }
    }
    if (metadata.owner_ids.empty()) metadata.owner_ids = {kUnnamedOwnerId};
    return metadata;
  }

  std::string Format() const {
    std::string text = kMetadataPrefix;
    for (const std::string& id : std::span(owner_ids).last(std::min(owner_ids.size(), kMaxJobIdCount)))
      text += ' ' + id;
    for (const std::string& id : std::span(removed_owner_ids).last(std::min(removed_owner_ids.size(), kMaxJobIdCount)))
      text += fmt::format(" {}{}", kRemovedOwnerPrefix, id);
    if (is_recurring) text += fmt::format(" {}", kRecurringFlag);
    for (const JobOffset& candidate : std::span(candidates).last(std::min(candidates.size(), kMaxJobIdCount))) {
      text += fmt::format(" {}={}", candidate.job_id, candidate.offset);
    }
    return text;
  }

  // Keeps the owners that `new_owner_ids` lacks as removed ones.
  void SetOwners(std::vector<std::string> new_owner_ids) {
    removed_owner_ids.insert(removed_owner_ids.end(), owner_ids.begin(), owner_ids.end());
    owner_ids = std::move(new_owner_ids);
    std::erase_if(removed_owner_ids, [&](const std::string& id) { return id == kOverwrittenOwnerId || HasOwner(id); });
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

  bool HasCandidate(const std::string& job_id) const {
    return std::ranges::count(candidates, job_id, &JobOffset::job_id) != 0;
  }

  bool HasRemovedOwner(const std::string& job_id) const { return std::ranges::count(removed_owner_ids, job_id) != 0; }

  // Returns whether a former owner wrote no id, or Format may have omitted its id.
  bool HasUnknownFormerOwner() const {
    return HasRemovedOwner(kUnnamedOwnerId) || (HasOwner(kUnnamedOwnerId) && owner_ids.size() > 1) ||
           std::max(owner_ids.size(), removed_owner_ids.size()) >= kMaxJobIdCount;
  }

  // Returns the last owner or the candidate that `predecessor` names.
  std::optional<JobOffset> FindPredecessor(const std::string& predecessor, int64_t committed_offset) const {
    // If only a candidate has an offset, it may be an earlier run of the job that sets kAnyPredecessor.
    const bool accepts_any_owner = predecessor == kAnyPredecessor && committed_offset >= 0;
    if (predecessor == owner_ids.back() || accepts_any_owner) {
      return JobOffset{owner_ids.back(), committed_offset};
    }
    const auto candidate = std::ranges::find(candidates, predecessor, &JobOffset::job_id);
    return candidate == candidates.end() ? std::nullopt : std::optional(*candidate);
  }
};

// Returns the metadata with which the last of `owner_ids` commits over `old_metadata`.
std::string ReplaceOwners(const std::string& old_metadata, std::vector<std::string> owner_ids) {
  CommitMetadata metadata = CommitMetadata::Parse(old_metadata).value_or(CommitMetadata{});
  metadata.SetOwners(std::move(owner_ids));
  metadata.candidates.clear();
  metadata.is_recurring = false;
  return metadata.Format();
}

bool AreCopiesOfOneJob(std::string_view first_id, std::string_view second_id) {
  return first_id.substr(0, first_id.find(kJobCopySeparator)) == second_id.substr(0, second_id.find(kJobCopySeparator));
}

// Returns the owner of an offset whose own metadata lists `candidate_id`, or "" if there is none.
std::string FetchListingOwnerId(KafkaClient& client, const std::string& group_id, const std::string& candidate_id) {
  for (const std::string& listing_group_id : {group_id, GetSubstituteGroupId(group_id)}) {
    for (const auto& [topic, offsets] : FetchOffsetsIfPermitted(client, listing_group_id)) {
      for (const auto& [partition, committed] : offsets) {
        const std::optional<CommitMetadata> metadata = CommitMetadata::Parse(committed.metadata);
        if (metadata && metadata->HasCandidate(candidate_id)) return metadata->owner_ids.back();
      }
    }
  }
  return "";
}

// What a job has committed while another job owned one of its topics.
struct PrivateCommits {
  std::string foreign_owner_id;  // Is "" if there is no such job.
  GroupOffsets offsets;

  // Returns -1 if the job has no such commit for the partition.
  int64_t GetOffset(const std::string& topic_name, int32_t partition) const {
    const auto topic = offsets.find(topic_name);
    return topic != offsets.end() && topic->second.contains(partition) ? topic->second.at(partition).offset : -1;
  }
};

PrivateCommits FetchPrivateCommits(KafkaClient& client, const std::string& group_id, const std::string& job_id) {
  PrivateCommits commits;
  try {
    commits.offsets = FetchAllGroupOffsets(client, GetPrivateGroupId(group_id, job_id));
  } catch (const JobError&) {
    return {FetchListingOwnerId(client, group_id, job_id)};  // The permission for the private group is missing.
  }
  for (auto& [topic, offsets] : commits.offsets) {
    std::erase_if(offsets, [&](const auto& entry) { return GetOwnerId(entry.second.metadata) == job_id; });
    if (commits.foreign_owner_id.empty() && !offsets.empty()) {
      commits.foreign_owner_id = GetOwnerId(offsets.begin()->second.metadata);
    }
  }
  return commits;
}

bool IsJobId(const std::string& predecessor) { return !predecessor.empty() && predecessor != kAnyPredecessor; }

// Adds the offsets in the private group of `candidate_id` to a topic's metadata. The candidate list may lack them or
// have earlier ones. `requires_same_owner` skips those that the candidate committed under another owner.
void AddPrivateOffsets(const std::string& candidate_id, const std::map<int32_t, GroupOffset>& private_offsets,
                       bool requires_same_owner, std::map<int32_t, std::string>& metadata_by_partition) {
  for (const auto& [partition, committed] : private_offsets) {
    const std::string owner_id = GetOwnerId(committed.metadata);
    if (owner_id == candidate_id) continue;  // An owner no longer updates its private group.
    std::string text = RemoveCandidates(committed.metadata);
    if (metadata_by_partition.contains(partition)) {
      text = metadata_by_partition[partition];
    } else if (!metadata_by_partition.empty()) {
      text = RemoveCandidates(metadata_by_partition.begin()->second);
    }
    std::optional<CommitMetadata> metadata = CommitMetadata::Parse(text);
    if (!metadata || metadata->HasOwner(candidate_id)) continue;
    if (requires_same_owner && owner_id != metadata->owner_ids.back()) continue;
    metadata->MergeCandidate({candidate_id, committed.offset});
    metadata_by_partition[partition] = metadata->Format();
  }
}

// Returns the candidates whose private groups continue the present owner at `offsets`. A concurrent commit of another
// candidate can have removed them from the candidate list.
std::vector<std::string> DiscoverCandidates(KafkaClient& client, const std::string& topic_name,
                                            const std::string& group_id, const std::vector<int64_t>& offsets,
                                            const std::map<int32_t, std::string>& metadata_by_partition) {
  const std::string owner_id = GetOwnerId(metadata_by_partition.begin()->second);
  const auto continues_owner = [&](const auto& entry) {
    const std::optional<CommitMetadata> metadata = CommitMetadata::Parse(entry.second.metadata);
    const int64_t owner_offset = entry.first < std::ssize(offsets) ? offsets[entry.first] : -1;
    return metadata && metadata->HasCandidate(owner_id) &&
           (owner_offset < 0 || metadata->candidates.front().offset == owner_offset);
  };
  const std::string prefix = GetPrivateGroupId(group_id, "");
  std::vector<std::string> candidate_ids;
  for (const std::string& private_group_id : ListGroupIds(client, prefix)) {
    if (private_group_id == GetCandidateListGroupId(group_id)) continue;
    const std::map<int32_t, GroupOffset> private_offsets =
        FetchOffsetsIfPermitted(client, private_group_id)[topic_name];
    if (!private_offsets.empty() && std::ranges::all_of(private_offsets, continues_owner)) {
      candidate_ids.push_back(private_group_id.substr(prefix.size()));
    }
  }
  return candidate_ids;
}

// Throws JobError if another job has taken the topic's offsets from `predecessor`. That job may have been a trial or an
// earlier run of the starting job, so the start offsets are ambiguous.
void CheckPredecessorIsNotReplaced(KafkaClient& client, const std::string& topic_name, const std::string& group_id,
                                   const std::string& predecessor,
                                   const std::map<int32_t, std::string>& metadata_by_partition) {
  GroupOffsets private_offsets = FetchOffsetsIfPermitted(client, GetPrivateGroupId(group_id, predecessor));
  for (const auto& [partition, text] : metadata_by_partition) {
    const std::optional<CommitMetadata> metadata = CommitMetadata::Parse(text);
    if (!metadata || metadata->owner_ids.back() == predecessor) continue;
    // An overwriting commit removes the earlier owners, including the one that a candidate's private group names.
    const std::string earlier_owner_id = GetOwnerId(private_offsets[topic_name][partition].metadata);
    const bool is_overwritten = metadata->HasOwner(kOverwrittenOwnerId) && !earlier_owner_id.empty() &&
                                earlier_owner_id != predecessor && !metadata->HasOwner(earlier_owner_id);
    const bool is_removed = (metadata->HasRemovedOwner(predecessor) || metadata->HasUnknownFormerOwner()) &&
                            !metadata->HasCandidate(predecessor);
    if (!is_overwritten && !is_removed && !metadata->HasOwner(predecessor)) continue;
    throw JobError(
        "job {0} has already replaced job {1} in group '{2}' for topic '{3}'; set '{4}' = '{0}' or 'any' to continue "
        "that job, or remove the option for a trial; to read that job's records again, choose another "
        "'scan.startup.mode'",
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
  return parsed ? parsed->owner_ids.back() : "";
}

void AddCandidates(KafkaClient& client, const std::string& topic_name, const std::string& group_id,
                   const std::string& job_id, const std::string& predecessor, std::vector<int64_t>& offsets,
                   std::map<int32_t, std::string>& metadata_by_partition) {
  std::optional<GroupOffsets> candidate_lists;
  std::map<std::string, PrivateCommits> private_commits_by_owner;
  const auto get_private_commits = [&](const std::string& owner_id) -> const PrivateCommits& {
    const auto [entry, is_new] = private_commits_by_owner.try_emplace(owner_id);
    if (is_new) entry->second = FetchPrivateCommits(client, group_id, owner_id);
    return entry->second;
  };
  // The owner can have committed an added partition only to its private group.
  const std::string first_metadata = metadata_by_partition.empty() ? "" : metadata_by_partition.begin()->second;
  if (const std::string owner_id = GetOwnerId(first_metadata); !owner_id.empty() && owner_id != job_id) {
    for (int32_t partition = 0; partition < std::ssize(offsets); ++partition) {
      if (get_private_commits(owner_id).GetOffset(topic_name, partition) < 0) continue;
      metadata_by_partition.try_emplace(partition, RemoveCandidates(first_metadata));
    }
  }
  std::set<std::string> candidate_ids;
  for (auto& [partition, text] : metadata_by_partition) {
    std::optional<CommitMetadata> metadata = CommitMetadata::Parse(text);
    if (!metadata || metadata->owner_ids.back() == job_id) continue;
    JobOffset committer{metadata->owner_ids.back(), offsets.at(partition)};
    const PrivateCommits& private_commits = get_private_commits(committer.job_id);
    // After a conflict in another topic of its table, the owner commits only to its private group.
    committer.offset = std::max(committer.offset, private_commits.GetOffset(topic_name, partition));
    offsets[partition] = committer.offset;
    const std::string& foreign_owner_id = private_commits.foreign_owner_id;
    const bool is_created_by_trial =
        metadata->owner_ids.size() == 1 && !foreign_owner_id.empty() && !metadata->HasRemovedOwner(foreign_owner_id);
    if (is_created_by_trial) metadata->SetOwners({foreign_owner_id});
    if (!candidate_lists) candidate_lists = FetchOffsetsIfPermitted(client, GetCandidateListGroupId(group_id));
    const GroupOffset& list = (*candidate_lists)[topic_name][partition];
    // A list is obsolete once the owner or its offset has changed.
    if (const std::optional<CommitMetadata> listed = CommitMetadata::Parse(list.metadata);
        listed && listed->owner_ids == metadata->owner_ids &&
        listed->removed_owner_ids == metadata->removed_owner_ids &&
        (is_created_by_trial || list.offset == committer.offset)) {
      // The owner's group lists the candidates that have no permission for the candidate list.
      for (const JobOffset& candidate : listed->candidates) metadata->MergeCandidate(candidate);
    }
    if (is_created_by_trial) {
      metadata->SetCandidate(committer);
      offsets[partition] = get_private_commits(foreign_owner_id).GetOffset(topic_name, partition);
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
  // The commit that removes a candidate from the list leaves an entry there.
  const auto has_entry = [](const auto& entry) { return !entry.second.metadata.empty(); };
  if (job_id.empty() && predecessor.empty() && std::ranges::any_of((*candidate_lists)[topic_name], has_entry)) {
    for (std::string& id : DiscoverCandidates(client, topic_name, group_id, offsets, metadata_by_partition)) {
      candidate_ids.insert(std::move(id));
    }
  }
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
  // Unless the owner has set kAnyPredecessor too, a candidate may be the last run before that option was added.
  const bool has_recurring_owner = std::ranges::any_of(metadata_by_partition, [](const auto& entry) {
    return CommitMetadata::Parse(entry.second).value_or(CommitMetadata{}).is_recurring;
  });
  const std::string selector = *predecessor == kAnyPredecessor && !has_recurring_owner ? "" : *predecessor;
  AddCandidates(client, topic.name, group_id, /*job_id=*/"", selector, offsets, metadata_by_partition);
  if (IsJobId(selector)) {
    CheckPredecessorIsNotReplaced(client, topic.name, group_id, selector, metadata_by_partition);
  }
  // This selects the owner also in the partitions that it has not read.
  if (selector == kAnyPredecessor && std::ranges::any_of(offsets, [](int64_t offset) { return offset >= 0; })) {
    return offsets;
  }
  for (const auto& [partition, text] : metadata_by_partition) {
    std::optional<CommitMetadata> metadata = CommitMetadata::Parse(text);
    if (!metadata) continue;
    int64_t& offset = offsets.at(partition);
    if (const std::optional<JobOffset> selected = metadata->FindPredecessor(selector, offset)) {
      offset = selected->offset;
      continue;
    }
    if (IsJobId(selector) && metadata->owner_ids.back() != kUnnamedOwnerId &&
        partition == metadata_by_partition.begin()->first) {
      // This throws JobError if a missing permission hides the predecessor's offsets.
      FetchAllGroupOffsets(client, GetPrivateGroupId(group_id, selector));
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
        "job that this one continues, which is the first if the others were trials. A recurring job names its "
        "last run once, and then sets 'any'",
        group_id, topic.name, partition, metadata->owner_ids.back(),
        offset < 0 ? "without an offset" : fmt::format("at {}", offset), alternatives, kPredecessorKey);
  }
  return offsets;
}

std::string MakeCommitMetadata(const std::string& job_id) { return CommitMetadata{{job_id}}.Format(); }

std::string MakeOverwriteMetadata(const std::string& job_id, const std::string& old_metadata) {
  return ReplaceOwners(old_metadata, {kOverwrittenOwnerId, job_id});
}

std::string MakeCreationMetadata(const std::string& job_id, const std::string& predecessor,
                                 const std::string& substitute_metadata) {
  if (substitute_metadata.empty() || !IsJobId(predecessor)) return ReplaceOwners(substitute_metadata, {job_id});
  return ReplaceOwners(substitute_metadata, {predecessor, job_id});
}

std::string MakeCandidateMetadata(const std::string& owner_id, int64_t owner_offset) {
  return CommitMetadata{.owner_ids = {owner_id}, .candidates = {{owner_id, owner_offset}}}.Format();
}

std::string MarkOwnerAsRecurring(const std::string& metadata) {
  CommitMetadata parsed = CommitMetadata::Parse(metadata).value();
  parsed.is_recurring = true;
  return parsed.Format();
}

std::string RemoveCandidates(const std::string& metadata) {
  const std::optional<CommitMetadata> parsed = CommitMetadata::Parse(metadata);
  return parsed ? CommitMetadata{parsed->owner_ids, parsed->removed_owner_ids}.Format() : metadata;
}

std::optional<PlannedCommit> PlanCommit(const std::string& job_id, const std::string& predecessor,
                                        const ConsumedRange& consumed, const GroupOffset& committed) {
  std::optional<CommitMetadata> metadata = CommitMetadata::Parse(committed.metadata);
  if (!metadata) return std::nullopt;
  const OffsetRange range = consumed.offsets;
  std::vector<std::string> owner_ids = metadata->owner_ids;
  const auto commit_as_owner = [&] {
    owner_ids.push_back(job_id);
    return PlannedCommit{{range.end, ReplaceOwners(committed.metadata, owner_ids)}};
  };
  // A job whose start was reset from an offset continues that offset.
  const auto continues_job = [&](const JobOffset& other) {
    if (other.job_id == kUnnamedOwnerId && range.begin <= other.offset && other.offset <= range.end) return true;
    return other.offset == range.begin || other.offset == consumed.requested_start_offset ||
           AreCopiesOfOneJob(job_id, other.job_id);
  };
  // A job that still runs takes its group back from its successors.
  if (const auto own_id = std::ranges::find(owner_ids, job_id); own_id != owner_ids.end()) {
    owner_ids.erase(own_id, owner_ids.end());
    return commit_as_owner();
  }
  const std::optional<JobOffset> selected = metadata->FindPredecessor(predecessor, committed.offset);
  if (selected && continues_job(*selected)) {
    if (selected->job_id != owner_ids.back() && selected->job_id != job_id) owner_ids.push_back(selected->job_id);
    return commit_as_owner();
  }
  if (!continues_job({owner_ids.back(), committed.offset})) return std::nullopt;
  if (owner_ids.back() == kUnnamedOwnerId && !selected) {
    // The unnamed owner is this job before its upgrade, or the predecessor if that is no candidate.
    const bool is_copy = job_id.find(kJobCopySeparator) != std::string::npos;
    if (consumed.has_legacy_start && !is_copy) return PlannedCommit{{range.end, MakeCommitMetadata(job_id)}};
    if (IsJobId(predecessor)) {
      owner_ids.push_back(predecessor);
      return commit_as_owner();
    }
  }
  metadata->SetCandidate({job_id, range.end});
  return PlannedCommit{{committed.offset, metadata->Format()}, owner_ids.back()};
}

}  // namespace lockstep
