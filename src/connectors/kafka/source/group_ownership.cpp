#include "connectors/kafka/source/group_ownership.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>

namespace lockstep {
namespace {

constexpr const char* kMetadataPrefix = "lockstep";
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

  // Returns the last owner or the candidate that `predecessor` names.
  std::optional<JobOffset> FindPredecessor(const std::string& predecessor, int64_t committed_offset) const {
    if (!owner_ids.empty() && predecessor == owner_ids.back()) {
      return JobOffset{owner_ids.back(), committed_offset};
    }
    const auto candidate = std::ranges::find(candidates, predecessor, &JobOffset::job_id);
    return candidate == candidates.end() ? std::nullopt : std::optional(*candidate);
  }
};

bool AreCopiesOfOneJob(std::string_view first_id, std::string_view second_id) {
  return first_id.substr(0, first_id.find(kJobCopySeparator)) == second_id.substr(0, second_id.find(kJobCopySeparator));
}

}  // namespace

std::vector<int64_t> FetchCommittedOffsets(KafkaClient& client, const TopicMetadata& topic, const std::string& group_id,
                                           const std::string& predecessor) {
  std::map<int32_t, std::string> metadata_by_partition;
  std::vector<int64_t> offsets = FetchGroupOffsets(client, topic, group_id, &metadata_by_partition);
  if (metadata_by_partition.empty()) {
    try {
      offsets = FetchGroupOffsets(client, topic, GetSubstituteGroupId(group_id), &metadata_by_partition);
    } catch (const JobError&) {
      return offsets;  // Without the permission to describe that group, no job has committed to it.
    }
  }
  for (const auto& [partition, text] : metadata_by_partition) {
    const std::optional<CommitMetadata> metadata = CommitMetadata::Parse(text);
    if (!metadata || metadata->owner_ids.empty()) continue;
    int64_t& offset = offsets.at(partition);
    if (const std::optional<JobOffset> selected = metadata->FindPredecessor(predecessor, offset)) {
      offset = selected->offset;
      continue;
    }
    std::string alternatives;
    for (const JobOffset& candidate : metadata->candidates) {
      if (candidate.offset != offset) alternatives += fmt::format(", job {} at {}", candidate.job_id, candidate.offset);
    }
    if (alternatives.empty()) continue;
    throw JobError(
        "the jobs of group '{}' have stopped at different offsets of {}-{}: job {} at {}{}; set '{}' to the id of the "
        "job that this one continues, which is the first if the others were trials",
        group_id, topic.name, partition, metadata->owner_ids.back(), offset, alternatives, kPredecessorKey);
  }
  return offsets;
}

std::string MakeCommitMetadata(const std::string& job_id) { return CommitMetadata{{job_id}}.Format(); }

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
  const std::optional<JobOffset> selected =
      metadata->FindPredecessor(predecessor == kAnyPredecessor ? owner_ids.back() : predecessor, committed.offset);
  if (selected && continues_job(*selected)) {
    if (selected->job_id != owner_ids.back() && selected->job_id != job_id) owner_ids.push_back(selected->job_id);
    return commit_as_owner();
  }
  if (!continues_job({owner_ids.back(), committed.offset})) return std::nullopt;
  std::erase_if(metadata->candidates, [&](const JobOffset& candidate) { return candidate.job_id == job_id; });
  metadata->candidates.push_back({job_id, range.end});
  return PlannedCommit{{committed.offset, metadata->Format()}, owner_ids.back()};
}

}  // namespace lockstep
