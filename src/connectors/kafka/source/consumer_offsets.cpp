#include "connectors/kafka/source/consumer_offsets.h"

#include <algorithm>
#include <mutex>
#include <ranges>
#include <set>
#include <utility>

#include "connectors/kafka/client/offsets.h"
#include "connectors/kafka/source/group_ownership.h"
#include "connectors/kafka/source/kafka_partition.h"
#include "connectors/kafka/source/kafka_skips.h"

namespace lockstep {
namespace {

constexpr const char* kOverwriteKey = "scan.group-offsets.overwrite";
constexpr const char* kOffsetsTopic = "__consumer_offsets";
// A cluster creates its offsets topic on the first request for a group's coordinator.
constexpr std::chrono::seconds kCommitRetryTimeout{3};

using TopicKey = std::pair<std::string, TopicId>;         // A recreated topic has the name of its predecessor.
using ConsumedRanges = std::map<int32_t, ConsumedRange>;  // By partition.
using TableRanges = std::vector<std::pair<TopicMetadata, ConsumedRanges>>;

std::map<int32_t, GroupOffset> MakePrivateOffsets(const ConsumedRanges& ranges, const std::string& owner_id) {
  std::map<int32_t, GroupOffset> offsets;
  for (const auto& [partition, consumed] : ranges)
    offsets[partition] = {consumed.offsets.end, MakeCommitMetadata(owner_id)};
  return offsets;
}

class ConsumerOffsets final : public SourceOffsets {
 public:
  // The connections have a context of their own, so that their failures do not move the node into standby.
  ConsumerOffsets(OptionReader& options, const KafkaClientOptions& client_options)
      : skips_(options),
        group_id_(options.FindString("properties.group.id").value_or("")),
        predecessor_(options.FindString(kPredecessorKey).value_or("")),
        commits_offsets_(options.GetBool("properties.commit.offsets.on.checkpoint", true) && !group_id_.empty()),
        overwrites_offsets_(options.GetBool(kOverwriteKey, false)),
        creates_offsets_(options.GetBool("scan.group-offsets.create", overwrites_offsets_)),
        client_(std::make_shared<ConnectionContext>(client_options)) {}

  std::vector<OffsetRange> ListOffsetRanges(const std::vector<PartitionInfo>& partitions) override {
    const std::scoped_lock lock(mutex_);
    std::map<TopicKey, std::vector<int64_t>> end_offsets_by_topic;
    std::vector<OffsetRange> ranges;
    for (const PartitionInfo& info : partitions) {
      const KafkaPartition partition = skips_.EndAtTruncation(KafkaPartition::FromInfo(info));
      const auto [entry, is_new] = end_offsets_by_topic.try_emplace({partition.topic, partition.topic_id});
      std::vector<int64_t>& end_offsets = entry->second;
      if (const std::optional<TopicMetadata> topic = is_new ? FindTopic(partition) : std::nullopt) {
        end_offsets = ListOffsets(client_, *topic, kLatestTimestamp);
      }
      const int64_t end_offset = partition.partition < std::ssize(end_offsets) ? end_offsets[partition.partition] : 0;
      ranges.push_back({partition.start_offset, std::min(end_offset, partition.stop_offset)});
    }
    return ranges;
  }

  void CopyStartOffsets(const std::vector<PartitionInfo>& earlier_partitions,
                        std::vector<PartitionInfo>& partitions) const override {
    std::map<std::tuple<std::string, TopicId, int32_t>, KafkaPartition> earlier_by_key;
    for (const PartitionInfo& info : earlier_partitions) {
      const KafkaPartition earlier = KafkaPartition::FromInfo(info);
      earlier_by_key.try_emplace({earlier.topic, earlier.topic_id, earlier.partition}, earlier);
    }
    for (PartitionInfo& info : partitions) {
      KafkaPartition partition = KafkaPartition::FromInfo(info);
      const auto found = earlier_by_key.find({partition.topic, partition.topic_id, partition.partition});
      if (found == earlier_by_key.end()) continue;
      partition.start_offset = std::max(found->second.start_offset, partition.truncation_offset);
      partition.has_legacy_start = found->second.has_legacy_start;
      info = partition.ToInfo();
    }
  }

  void CommitOffsets(const std::string& job_id, const std::vector<PartitionInfo>& partitions,
                     const std::vector<int64_t>& next_offsets,
                     const std::function<void()>& confirm_ownership) override {
    if (!commits_offsets_) return;
    std::map<TopicKey, std::pair<KafkaPartition, ConsumedRanges>> ranges_by_topic;
    std::set<std::string> legacy_topics;
    for (size_t index = 0; index < partitions.size(); ++index) {
      const KafkaPartition partition = KafkaPartition::FromInfo(partitions[index]);
      auto& [any_partition, ranges] = ranges_by_topic[{partition.topic, partition.topic_id}];
      any_partition = partition;
      // A partition that was added after the upgrade follows its topic's first ones.
      if (partition.has_legacy_start) legacy_topics.insert(partition.topic);
      ranges[partition.partition] = {
          {partition.start_offset,
           std::max(partition.start_offset, std::min(next_offsets.at(index), partition.stop_offset))},
          partition.requested_start_offset,
          legacy_topics.contains(partition.topic)};
    }
    const std::scoped_lock lock(mutex_);
    const auto commit_topics = [&](bool /*is_retry*/) {
      std::map<std::string, GroupOffsets> offsets_by_group;
      std::map<std::string, GroupOffsets> fallback_offsets_by_group;
      std::string owner_id;
      TableRanges table_ranges;
      for (const auto& [key, entry] : ranges_by_topic) {
        if (const auto topic = FindTopic(entry.first)) table_ranges.emplace_back(*topic, entry.second);
      }
      for (const auto& [topic, ranges] : table_ranges)
        AddTopicOffsets(job_id, topic, ranges, table_ranges, offsets_by_group, fallback_offsets_by_group, owner_id,
                        confirm_ownership);
      try {
        // The private group comes before the owner's, since a job that has become the owner no longer updates it.
        for (const auto& [group_id, offsets] : std::views::reverse(offsets_by_group))
          CommitGroupOffsets(client_, group_id, offsets, confirm_ownership);
      } catch (const JobError&) {
        if (owner_id.empty()) throw;
        CommitFallbackOffsets(job_id, owner_id, offsets_by_group, fallback_offsets_by_group, confirm_ownership);
      }
      if (owner_id.empty()) return;
      throw JobError(
          "group '{0}' keeps the offsets of job {1}, since this job may be a trial; if it replaces that job, "
          "set '{2}' = '{1}'",
          group_id_, owner_id, kPredecessorKey);
    };
    // The first failure may be an outage that has just ended, before any request could create the offsets topic.
    const bool lacked_offsets_topic = std::exchange(lacks_offsets_topic_, false);
    try {
      RetryKafkaOperation(commit_topics, kCommitRetryTimeout);
    } catch (const TransientError& error) {
      lacks_offsets_topic_ =
          client_.FetchMetadata({kOffsetsTopic}).topics[kOffsetsTopic].error == KafkaError::kUnknownTopicOrPartition;
      if (!lacked_offsets_topic || !lacks_offsets_topic_) throw;
      throw JobError("{}; the brokers have not created the topic '{}', so check 'offsets.topic.replication.factor'",
                     error.what(), kOffsetsTopic);
    }
  }

 private:
  // Returns std::nullopt if the partition's topic has been deleted.
  std::optional<TopicMetadata> FindTopic(const KafkaPartition& partition) {
    TopicMetadata topic = client_.FetchMetadata({partition.topic}).topics[partition.topic];
    if (topic.error == KafkaError::kUnknownTopicOrPartition) return std::nullopt;
    CheckKafkaError(topic.error, fmt::format("describing topic '{}'", partition.topic));
    if (topic.id != partition.topic_id) return std::nullopt;
    return topic;
  }

  // A candidate without the permission for its groups lists itself in the owner's group. That can undo a concurrent
  // commit of the owner, but without an entry the next job would always repeat the candidate's records.
  void CommitFallbackOffsets(const std::string& job_id, const std::string& owner_id,
                             const std::map<std::string, GroupOffsets>& offsets_by_group,
                             std::map<std::string, GroupOffsets>& fallback_offsets_by_group,
                             const std::function<void()>& confirm_ownership) {
    for (auto& [group_id, offsets] : fallback_offsets_by_group) {
      for (auto& [topic_name, topic_offsets] : offsets) {
        for (auto& [partition, value] : topic_offsets) {
          if (!value.metadata.empty()) continue;
          const ConsumedRange consumed{
              {value.offset, offsets_by_group.at(group_id).at(topic_name).at(partition).offset}};
          if (const auto commit = PlanCommit(job_id, "", consumed, {value.offset, MakeCommitMetadata(owner_id)})) {
            value = commit->value;
          }
        }
      }
      CommitGroupOffsets(client_, group_id, offsets, confirm_ownership);
    }
  }

  // A conflict in one topic prevents the commits of all the table's topics, so a successor needs the offsets of each.
  void CommitPrivateOffsets(const std::string& job_id, const std::string& owner_id, const TableRanges& table_ranges,
                            const std::function<void()>& confirm_ownership) {
    GroupOffsets offsets;
    for (const auto& [topic, ranges] : table_ranges) offsets[topic.name] = MakePrivateOffsets(ranges, owner_id);
    owned_topics_.clear();
    CommitGroupOffsets(client_, GetPrivateGroupId(group_id_, job_id), offsets, confirm_ownership);
  }

  // Throws JobError if the group's offsets for `topic` belong to another consumer. Sets `owner_id` if the job is
  // only a candidate. In `fallback_offsets_by_group`, a topic without offsets gets its start offsets and no metadata.
  void AddTopicOffsets(const std::string& job_id, const TopicMetadata& topic, const ConsumedRanges& ranges,
                       const TableRanges& table_ranges, std::map<std::string, GroupOffsets>& offsets_by_group,
                       std::map<std::string, GroupOffsets>& fallback_offsets_by_group, std::string& owner_id,
                       const std::function<void()>& confirm_ownership) {
    std::string group_id = group_id_;
    std::map<int32_t, std::string> old_metadata;
    std::vector<int64_t> old_offsets = FetchGroupOffsets(client_, topic, group_id, &old_metadata);
    // A consumer that has yet to start would skip the records before any offset that it finds.
    if (old_metadata.empty() && !creates_offsets_) {
      group_id = GetSubstituteGroupId(group_id_);
      old_offsets = FetchGroupOffsets(client_, topic, group_id, &old_metadata);
    }
    std::string substitute_metadata;
    if (old_metadata.empty() && creates_offsets_) {
      const auto hidden_offsets = FetchOffsetsIfPermitted(client_, GetSubstituteGroupId(group_id_))[topic.name];
      if (!hidden_offsets.empty()) substitute_metadata = hidden_offsets.begin()->second.metadata;
    }
    AddCandidates(client_, topic.name, group_id_, job_id, predecessor_, old_offsets, old_metadata);
    const std::string old_owner_id = old_metadata.empty() ? "" : GetOwnerId(old_metadata.begin()->second);
    const std::string private_group_id = GetPrivateGroupId(group_id_, job_id);
    std::string new_owner_id = job_id;
    std::map<int32_t, int64_t> owner_offsets;  // By partition, where the job is a candidate.
    for (const auto& [partition, consumed] : ranges) {
      std::optional<PlannedCommit> commit;
      if (overwrites_offsets_) {
        const std::string& metadata = old_metadata.empty() ? substitute_metadata : old_metadata.begin()->second;
        commit = PlannedCommit{{consumed.offsets.end, MakeOverwriteMetadata(job_id, metadata)}};
      } else if (old_metadata.empty()) {
        commit = PlannedCommit{{consumed.offsets.end, MakeCreationMetadata(job_id, predecessor_, substitute_metadata)}};
      } else {
        // The owner of the other partitions has read nothing of a new one.
        const GroupOffset committed{old_metadata.contains(partition) && old_offsets.at(partition) >= 0
                                        ? old_offsets[partition]
                                        : consumed.offsets.begin,
                                    old_metadata.contains(partition) ? old_metadata.at(partition)
                                                                     : RemoveCandidates(old_metadata.begin()->second)};
        commit = PlanCommit(job_id, predecessor_, consumed, committed);
      }
      if (!commit) {
        std::string private_error;
        try {
          if (!old_owner_id.empty()) CommitPrivateOffsets(job_id, old_owner_id, table_ranges, confirm_ownership);
        } catch (const JobError& error) {
          private_error = fmt::format(" ({})", error.what());
        }
        throw JobError(
            "group '{}' has offsets of another consumer for topic '{}'; choose another 'properties.group.id', or set "
            "'{}' = 'true' once that consumer has stopped{}",
            group_id, topic.name, kOverwriteKey, private_error);
      }
      const bool is_candidate = !commit->owner_id.empty();
      if (!is_candidate && predecessor_ == kAnyPredecessor) {
        commit->value.metadata = MarkOwnerAsRecurring(commit->value.metadata);
      }
      offsets_by_group[is_candidate ? GetCandidateListGroupId(group_id_) : group_id][topic.name][partition] =
          commit->value;
      fallback_offsets_by_group[group_id][topic.name][partition] =
          old_metadata.empty() ? GroupOffset{consumed.offsets.begin, ""} : commit->value;
      if (!is_candidate) continue;
      owner_id = new_owner_id = commit->owner_id;
      owner_offsets[partition] = commit->value.offset;
    }
    if (old_owner_id != job_id) owned_topics_.erase(topic.name);
    if (new_owner_id != job_id || HasForeignOwnerEntry(job_id, topic.name)) {
      std::map<int32_t, GroupOffset>& private_offsets = offsets_by_group[private_group_id][topic.name];
      private_offsets = MakePrivateOffsets(ranges, new_owner_id);
      for (const auto& [partition, owner_offset] : owner_offsets) {
        private_offsets[partition].metadata = MakeCandidateMetadata(new_owner_id, owner_offset);
      }
    }
  }

  // Returns whether the job's private group names another job as the owner of `topic_name`.
  bool HasForeignOwnerEntry(const std::string& job_id, const std::string& topic_name) {
    if (owned_topics_.contains(topic_name)) return false;
    GroupOffsets offsets = FetchOffsetsIfPermitted(client_, GetPrivateGroupId(group_id_, job_id));
    const auto names_other_job = [&](const auto& entry) { return GetOwnerId(entry.second.metadata) != job_id; };
    if (std::ranges::any_of(offsets[topic_name], names_other_job)) return true;
    owned_topics_.insert(topic_name);
    return false;
  }

  const KafkaSkips skips_;
  const std::string group_id_;
  const std::string predecessor_;
  const bool commits_offsets_;
  const bool overwrites_offsets_;
  const bool creates_offsets_;
  std::mutex mutex_;  // Guards the members below.
  KafkaClient client_;
  std::set<std::string> owned_topics_;  // HasForeignOwnerEntry has returned false for them.
  bool lacks_offsets_topic_ = false;    // The brokers reported that after the last commit had failed.
};

}  // namespace

std::shared_ptr<SourceOffsets> CreateConsumerOffsets(OptionReader& options, const KafkaClientOptions& client_options) {
  return std::make_shared<ConsumerOffsets>(options, client_options);
}

}  // namespace lockstep
