#include "connectors/generator/vireo_producer.h"

#include <absl/time/clock.h>
#include <librdkafka/rdkafka.h>

#include <algorithm>
#include <atomic>
#include <fstream>
#include <future>
#include <numeric>
#include <span>

namespace lockstep {
namespace {

constexpr size_t kBufferSize = 256 << 10;
constexpr int kRequestTimeoutMs = 30'000;

struct IndexedPartition {
  int index;
  VireoPartition bids;
};

// Gives each thread partitions with about the same total rate, and calls `generate` with them.
template <typename Generate>
int64_t GenerateInParallel(const VireoParameters& parameters, int thread_count, const Generate& generate) {
  const std::vector<double> rates = ComputePartitionRates(parameters);
  std::vector<int> indexes(rates.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::sort(indexes, std::greater(), [&](int index) { return rates[index]; });
  std::vector<std::vector<IndexedPartition>> shares(std::min(thread_count, parameters.partition_count));
  std::vector<double> share_rates(shares.size());
  for (const int index : indexes) {
    const size_t share = std::ranges::min_element(share_rates) - share_rates.begin();
    shares[share].push_back({index, VireoPartition(parameters, index, rates[index])});
    share_rates[share] += rates[index];
  }
  std::vector<std::future<void>> results;
  results.reserve(shares.size());
  for (auto& share : shares) results.push_back(std::async(std::launch::async, [&] { generate(share); }));
  int64_t bid_count = 0;
  for (size_t share = 0; share < shares.size(); ++share) {
    results[share].get();
    for (const IndexedPartition& partition : shares[share]) bid_count += partition.bids.state().offset;
  }
  return bid_count;
}

// Returns the next lines of `bids`, in `buffer`.
std::string_view GenerateLines(VireoPartition& bids, std::vector<char>& buffer) {
  buffer.resize(kBufferSize + VireoPartition::kMaxBidSize);
  char* output = buffer.data();
  while (!bids.IsFinished() && output < buffer.data() + kBufferSize) {
    output = bids.WriteNextBid(output);
    *output++ = '\n';
  }
  return {buffer.data(), output};
}

// An idempotent producer for one topic. Not thread-safe.
class TopicProducer {
 public:
  explicit TopicProducer(const VireoTopic& topic) : topic_name_(topic.name) {
    std::map<std::string, std::string> properties = topic.properties;
    properties.insert({{"enable.idempotence", "true"},
                       {"linger.ms", "20"},
                       {"allow.auto.create.topics", "false"},  // The broker would choose the partition count.
                       {"delivery.report.only.error", "true"},
                       {"queue.buffering.max.messages", "500000"},
                       {"client.id", "lockstep-generate"}});
    std::unique_ptr<rd_kafka_conf_t, decltype(&rd_kafka_conf_destroy)> config(rd_kafka_conf_new(),
                                                                              &rd_kafka_conf_destroy);
    char error[512];
    for (const auto& [key, value] : properties) {
      if (rd_kafka_conf_set(config.get(), key.c_str(), value.c_str(), error, sizeof(error)) != RD_KAFKA_CONF_OK) {
        throw PlanError("invalid Kafka property '{}': {}", key, error);
      }
    }
    rd_kafka_conf_set_opaque(config.get(), this);
    rd_kafka_conf_set_dr_msg_cb(config.get(), [](rd_kafka_t*, const rd_kafka_message_t* message, void* producer) {
      if (message->err != RD_KAFKA_RESP_ERR_NO_ERROR) static_cast<TopicProducer*>(producer)->error_ = message->err;
    });
    client_.reset(rd_kafka_new(RD_KAFKA_PRODUCER, config.get(), error, sizeof(error)));
    if (!client_) throw JobError("cannot create a Kafka producer: {}", error);
    std::ignore = config.release();
    topic_.reset(rd_kafka_topic_new(client_.get(), topic_name_.c_str(), nullptr));
    if (!topic_) Check(rd_kafka_last_error());
  }

  void CreateTopic(int partition_count) {
    char error[512];
    rd_kafka_NewTopic_t* request =
        rd_kafka_NewTopic_new(topic_name_.c_str(), partition_count, -1, error, sizeof(error));
    if (request == nullptr) throw JobError("cannot create topic '{}': {}", topic_name_, error);
    rd_kafka_queue_t* queue = rd_kafka_queue_new(client_.get());
    rd_kafka_CreateTopics(client_.get(), &request, 1, nullptr, queue);
    rd_kafka_event_t* event = rd_kafka_queue_poll(queue, kRequestTimeoutMs);
    rd_kafka_resp_err_t status = event == nullptr ? RD_KAFKA_RESP_ERR__TIMED_OUT : rd_kafka_event_error(event);
    if (size_t count = 0; status == RD_KAFKA_RESP_ERR_NO_ERROR) {
      status = rd_kafka_topic_result_error(
          *rd_kafka_CreateTopics_result_topics(rd_kafka_event_CreateTopics_result(event), &count));
    }
    rd_kafka_event_destroy(event);
    rd_kafka_queue_destroy(queue);
    rd_kafka_NewTopic_destroy(request);
    if (status != RD_KAFKA_RESP_ERR_TOPIC_ALREADY_EXISTS) Check(status);
    for (int index = 0; index < partition_count; ++index) WaitForLeader(index);
  }

  // A new partition accepts any first sequence number. If its leader refused the first batch because it was not ready,
  // and accepted the second, the retry of the first would be dropped as a duplicate.
  void WaitForLeader(int partition_index) {
    const absl::Time deadline = absl::Now() + absl::Milliseconds(kRequestTimeoutMs);
    for (int64_t low = 0, high = 0;; absl::SleepFor(absl::Milliseconds(20))) {
      const rd_kafka_resp_err_t status = rd_kafka_query_watermark_offsets(
          client_.get(), topic_name_.c_str(), partition_index, &low, &high, kRequestTimeoutMs);
      if (status == RD_KAFKA_RESP_ERR_NO_ERROR || absl::Now() > deadline) return Check(status);
    }
  }

  void Send(int partition_index, std::span<char> payload) {
    while (rd_kafka_produce(topic_.get(), partition_index, RD_KAFKA_MSG_F_COPY, payload.data(), payload.size(), nullptr,
                            0, nullptr) != 0) {
      if (rd_kafka_last_error() != RD_KAFKA_RESP_ERR__QUEUE_FULL) Check(rd_kafka_last_error());
      Poll(5);
    }
  }

  void Poll(int timeout_ms) {
    rd_kafka_poll(client_.get(), timeout_ms);
    Check(error_);
  }

  void Flush() {
    Check(rd_kafka_flush(client_.get(), -1));
    Check(error_);
  }

 private:
  void Check(rd_kafka_resp_err_t status) const {
    if (status != RD_KAFKA_RESP_ERR_NO_ERROR)
      throw JobError("cannot write to topic '{}': {}", topic_name_, rd_kafka_err2str(status));
  }

  const std::string topic_name_;
  rd_kafka_resp_err_t error_ = RD_KAFKA_RESP_ERR_NO_ERROR;
  std::unique_ptr<rd_kafka_t, decltype(&rd_kafka_destroy)> client_{nullptr, &rd_kafka_destroy};
  std::unique_ptr<rd_kafka_topic_t, decltype(&rd_kafka_topic_destroy)> topic_{nullptr, &rd_kafka_topic_destroy};
};

}  // namespace

int64_t WriteVireoFiles(const VireoParameters& parameters, const std::filesystem::path& directory, int thread_count) {
  std::filesystem::create_directories(directory);
  // File-name order must be partition order.
  const size_t digit_count = std::max<size_t>(std::to_string(parameters.partition_count - 1).size(), 4);
  return GenerateInParallel(parameters, thread_count, [&](std::vector<IndexedPartition>& partitions) {
    std::vector<char> buffer;
    for (auto& [index, bids] : partitions) {
      const std::filesystem::path path = directory / fmt::format("part-{:0{}}.jsonl", index, digit_count);
      std::ofstream file(path, std::ios::binary);
      while (file && !bids.IsFinished()) file << GenerateLines(bids, buffer);
      file.close();
      if (!file) throw JobError("cannot write {}: {}", path.string(), std::system_category().message(errno));
    }
  });
}

int64_t DiscardVireoBids(const VireoParameters& parameters, int thread_count) {
  return GenerateInParallel(parameters, thread_count, [](std::vector<IndexedPartition>& partitions) {
    std::vector<char> buffer;
    for (IndexedPartition& partition : partitions) {
      while (!partition.bids.IsFinished()) GenerateLines(partition.bids, buffer);
    }
  });
}

int64_t ProduceVireoBids(const VireoParameters& parameters, const VireoTopic& topic, int thread_count) {
  TopicProducer(topic).CreateTopic(parameters.partition_count);
  const int64_t step_ms = topic.is_live ? 10 : 100;
  return GenerateInParallel(parameters, thread_count, [&](std::vector<IndexedPartition>& partitions) {
    TopicProducer producer(topic);
    char bid[VireoPartition::kMaxBidSize];
    for (int64_t time_ms = parameters.start_ms; time_ms < parameters.end_ms;) {
      time_ms = std::min(time_ms + step_ms, parameters.end_ms);
      if (topic.is_live) absl::SleepFor(absl::FromUnixMillis(time_ms) - absl::Now());
      for (auto& [index, bids] : partitions) {
        while (bids.GetNextArrivalMs() < time_ms) producer.Send(index, {bid, bids.WriteNextBid(bid)});
      }
      producer.Poll(0);
    }
    producer.Flush();
  });
}

}  // namespace lockstep
