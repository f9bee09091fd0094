#include "connectors/kafka/source/leader_monitor.h"

#include <spdlog/spdlog.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <condition_variable>
#include <set>
#include <thread>

#include "connectors/kafka/client/offsets.h"
#include "connectors/kafka/source/kafka_partition.h"
#include "connectors/kafka/source/replica_requirements.h"

namespace lockstep {
namespace {

using Clock = std::chrono::steady_clock;
using std::chrono::milliseconds;

constexpr milliseconds kPollInterval{400};  // Well below kMinOutageDuration.

class LeaderMonitor final : public OutageMonitor {
 public:
  // The connections have a context of their own, so that their failures do not move the node into standby.
  LeaderMonitor(const KafkaClientOptions& client_options, const WatermarkOptions& options,
                const std::vector<PartitionInfo>& partitions, Duration outage_duration)
      : retry_timeout_(options.producer_retry_timeout_ms),
        max_append_delay_(options.max_append_delay_ms),
        cancellation_(::eventfd(0, EFD_CLOEXEC)),
        client_(std::make_shared<ConnectionContext>(client_options), cancellation_.get()) {
    if (!cancellation_.is_open()) throw TransientError("cannot create an event descriptor: errno {}", errno);
    SetOutage(outage_duration);
    SetPartitions(partitions);
    thread_ = std::jthread([this](const std::stop_token& stop_token) { RunPollLoop(stop_token); });
  }

  ~LeaderMonitor() override { ::eventfd_write(cancellation_.get(), 1); }

  void SetOutage(Duration duration) override {
    const std::scoped_lock lock(mutex_);
    available_time_ = retry_deadline_ = Clock::now() - duration;
  }

  void SetPartitions(const std::vector<PartitionInfo>& partitions) override {
    std::set<std::string> names;
    for (const PartitionInfo& info : partitions) names.insert(KafkaPartition::FromInfo(info).topic);
    const std::scoped_lock lock(mutex_);
    topic_names_.assign(names.begin(), names.end());
  }

  Duration GetRecentOutage(Duration min_duration) const override {
    const std::scoped_lock lock(mutex_);
    const Clock::time_point now = Clock::now();
    if (now - available_time_ < kMinOutageDuration && now >= retry_deadline_) return {};
    return std::max<Duration>({now - available_time_, (retry_deadline_ - now) / kRetryDelayFactor, min_duration});
  }

 private:
  void RunPollLoop(const std::stop_token& stop_token) {
    std::condition_variable_any timer;
    std::unique_lock lock(mutex_);
    while (!stop_token.stop_requested()) {
      const std::vector<std::string> topic_names = topic_names_;
      const Clock::time_point start_time = Clock::now();
      lock.unlock();
      const bool is_available = PollLeaders(topic_names);
      lock.lock();
      if (is_available) RecordAvailability();
      timer.wait_until(lock, stop_token, start_time + kPollInterval, [] { return false; });
    }
  }

  // Requires the mutex.
  void RecordAvailability() {
    const Clock::time_point now = Clock::now();
    const auto gap = std::chrono::duration_cast<milliseconds>(now - std::exchange(available_time_, now));
    if (gap < kMinOutageDuration) return;
    retry_deadline_ =
        std::max(retry_deadline_, now + std::min(kRetryDelayFactor * gap, retry_timeout_) + max_append_delay_);
  }

  // Returns whether every partition has a leader that responds, and enough in-sync replicas. Blocks. The readers and
  // the listings report any error.
  bool PollLeaders(const std::vector<std::string>& topic_names) {
    if (topic_names.empty()) return false;
    try {
      ClusterMetadata metadata = client_.FetchMetadata(topic_names);
      std::set<BrokerAddress> polled_leaders;
      for (auto& [name, topic] : metadata.topics) {
        if (metadata.FindTopic(name) == nullptr) continue;
        replica_requirements_.MarkUnwritablePartitions(client_, topic);
        for (int32_t partition = 0; partition < std::ssize(topic.leaders); ++partition) {
          const PartitionLeader& leader = topic.GetLeader(partition);
          if (leader.lacks_in_sync_replicas) return false;
          if (!polled_leaders.insert(leader.address).second) continue;
          ListLogEndOffsets(client_.GetConnection(leader.address), name, {{partition, leader.epoch}});
        }
      }
      return true;
    } catch (const std::exception& error) {
      spdlog::debug("polling the leaders of topic '{}': {}", topic_names.front(), error.what());
      return false;
    }
  }

  const milliseconds retry_timeout_;
  const milliseconds max_append_delay_;
  const FileDescriptor cancellation_;
  KafkaClient client_;  // Only the thread uses it and `replica_requirements_`.
  ReplicaRequirements replica_requirements_;

  mutable std::mutex mutex_;  // Guards the next three members.
  std::vector<std::string> topic_names_;
  Clock::time_point available_time_;  // Of the last successful poll.
  Clock::time_point retry_deadline_;  // Until then, the retries after an outage may become readable.
  std::jthread thread_;
};

}  // namespace

std::shared_ptr<OutageMonitor> StartLeaderMonitor(const KafkaClientOptions& client_options,
                                                  const WatermarkOptions& options,
                                                  const std::vector<PartitionInfo>& partitions,
                                                  Duration outage_duration) {
  return std::make_shared<LeaderMonitor>(client_options, options, partitions, outage_duration);
}

}  // namespace lockstep
