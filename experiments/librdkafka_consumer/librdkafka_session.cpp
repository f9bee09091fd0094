#include "connectors/kafka/source/librdkafka_session.h"

#include <absl/strings/str_join.h>
#include <librdkafka/rdkafka.h>

#include <list>
#include <thread>

#include "connectors/kafka/protocol/buffer_pool.h"
#include "connectors/kafka/protocol/record_batch.h"
#include "connectors/kafka/source/readiness_signal.h"

namespace lockstep {
namespace {

using Properties = std::map<std::string, std::string>;
using MessagePtr = std::unique_ptr<rd_kafka_message_t, decltype(&rd_kafka_message_destroy)>;

constexpr size_t kAssumedPartitionCount = 256;  // The queue limit is per partition, and fixed at the start.
constexpr size_t kMessagesPerCall = 256;

Properties MakeProperties(const KafkaClientOptions& client, const ConsumeOptions& options, size_t max_buffered_bytes) {
  const size_t queue_size = std::clamp<size_t>(max_buffered_bytes / kAssumedPartitionCount, 64 << 10, 4 << 20);
  const auto format_address = [](std::string* text, const BrokerAddress& address) { *text += address.ToString(); };
  const bool uses_sasl = !client.sasl.mechanism.empty();
  Properties properties = {
      {"bootstrap.servers", absl::StrJoin(client.bootstrap_servers, ",", format_address)},
      {"client.id", client.client_id},
      {"auto.offset.reset", "error"},
      {"check.crcs", "true"},
      {"enable.auto.commit", "false"},
      {"enable.auto.offset.store", "false"},
      {"enable.partition.eof", "true"},
      {"fetch.error.backoff.ms", "20"},
      {"fetch.wait.max.ms", std::to_string(options.fetch_interval.count())},
      {"isolation.level", options.reads_committed ? "read_committed" : "read_uncommitted"},
      {"log_level", "3"},
      {"max.partition.fetch.bytes", std::to_string(queue_size)},
      {"queued.max.messages.kbytes", std::to_string(queue_size >> 10)},
      {"fetch.max.bytes", std::to_string(16 << 20)},
      {"security.protocol", fmt::format("{}{}", uses_sasl ? "sasl_" : "", client.uses_tls ? "ssl" : "plaintext")},
      {"sasl.mechanisms", client.sasl.mechanism},
      {"sasl.username", client.sasl.username},
      {"sasl.password", client.sasl.password},
      {"ssl.ca.location", client.tls.trust_store.location},
      {"ssl.ca.pem", client.tls.trust_store.pem_text},
      {"ssl.certificate.location", client.tls.key_store.location},
      {"ssl.key.location", client.tls.key_store.location},
      {"ssl.key.password", client.tls.key_store.password},
      {"ssl.endpoint.identification.algorithm", client.tls.verifies_host_name ? "https" : "none"}};
  std::erase_if(properties, [](const auto& property) { return property.second.empty(); });
  return properties;
}

std::shared_ptr<rd_kafka_t> CreateConsumer(const Properties& properties) {
  std::unique_ptr<rd_kafka_conf_t, decltype(&rd_kafka_conf_destroy)> conf(rd_kafka_conf_new(), rd_kafka_conf_destroy);
  char error[256] = {};
  for (const auto& [key, value] : properties) {
    if (rd_kafka_conf_set(conf.get(), key.c_str(), value.c_str(), error, sizeof(error)) != RD_KAFKA_CONF_OK) {
      throw JobError("librdkafka {} rejects the property '{}'", rd_kafka_version_str(), key);
    }
  }
  rd_kafka_t* consumer = rd_kafka_new(RD_KAFKA_CONSUMER, conf.get(), error, sizeof(error));
  if (consumer == nullptr) throw JobError("cannot start librdkafka: {}", error);
  std::ignore = conf.release();  // The consumer owns it now.
  return {consumer, rd_kafka_destroy};
}

std::string EncodeHeaders(const rd_kafka_message_t& message) {
  std::string bytes;
  rd_kafka_headers_t* headers = nullptr;
  rd_kafka_message_headers(&message, &headers);
  const size_t count = headers != nullptr ? rd_kafka_header_cnt(headers) : 0;
  ByteWriter(bytes).WriteVarint(EncodeZigzag(static_cast<int64_t>(count)));
  for (size_t index = 0; index < count; ++index) {
    const char* name = nullptr;
    const void* value = nullptr;
    size_t size = 0;
    rd_kafka_header_get_all(headers, index, &name, &value, &size);
    AppendNullableBytes(name, bytes);
    AppendNullableBytes({static_cast<const char*>(value), size}, bytes);
  }
  return bytes;
}

// Copies messages into a chunk, because librdkafka's buffers lack the padding that decoders need.
class ChunkBuilder {
 public:
  ChunkBuilder(BufferPool& pool, size_t buffer_size) : pool_(pool), buffer_size_(buffer_size) {}

  void AddMessage(const rd_kafka_message_t& message, bool keeps_details) {
    chunk->records.push_back({Copy(message.payload, message.len), message.offset});
    rd_kafka_timestamp_type_t type{};
    const int64_t timestamp = rd_kafka_message_timestamp(&message, &type);
    chunk->append_timestamps.push_back(ToAppendTimestamp(timestamp));
    if (!keeps_details) return;
    const std::string headers = EncodeHeaders(message);
    chunk->details.push_back({.key = Copy(message.key, message.key_len),
                              .headers = Copy(headers.data(), headers.size()),
                              .timestamp = timestamp,
                              .has_log_append_time = type == RD_KAFKA_TIMESTAMP_LOG_APPEND_TIME});
  }

  std::unique_ptr<KafkaChunk> chunk = std::make_unique<KafkaChunk>();
  size_t byte_count = 0;

 private:
  std::string_view Copy(const void* bytes, size_t size) {
    if (bytes == nullptr) return {};
    if (space_.size() <= size) {
      const PooledBuffer buffer = pool_.Allocate(std::max(size, buffer_size_));
      space_ = {buffer.data.get(), buffer.capacity};
      chunk->buffers.push_back(buffer.data);
    }
    byte_count += size;
    std::memcpy(space_.data(), bytes, size);
    return {std::exchange(space_, space_.subspan(size)).data(), size};
  }

  BufferPool& pool_;
  size_t buffer_size_;
  std::span<char> space_;
};

class LibrdkafkaReader final : public PartitionReader {
 public:
  // `consumer` has no other reader of the partition.
  LibrdkafkaReader(std::shared_ptr<rd_kafka_t> consumer, int partition_index, const KafkaPartition& partition,
                   int64_t offset, bool keeps_details, std::shared_ptr<BufferPool> pool,
                   std::shared_ptr<ReadinessSignal> signal)
      : consumer_(std::move(consumer)),
        partition_index_(partition_index),
        partition_(std::make_shared<KafkaPartition>(partition)),
        offset_(offset),
        keeps_details_(keeps_details),
        pool_(std::move(pool)),
        signal_(std::move(signal)),
        topic_(rd_kafka_topic_new(consumer_.get(), partition.topic.c_str(), nullptr), rd_kafka_topic_destroy) {
    if (!topic_ || rd_kafka_consume_start(topic_.get(), partition.partition, offset) != 0) {
      throw JobError("cannot read {}: {}", partition.GetName(), rd_kafka_err2str(rd_kafka_last_error()));
    }
  }

  ~LibrdkafkaReader() override {
    signal_->Disable();
    rd_kafka_consume_stop(topic_.get(), partition_->partition);
  }

  ReadResult Read(size_t max_bytes) override {
    if (offset_ >= partition_->stop_offset) return {ReadStatus::kFinished};
    const int64_t start_offset = offset_;
    ChunkBuilder builder(*pool_, std::min<size_t>(max_bytes, 1 << 20));
    while (builder.byte_count < max_bytes && ReadMessages(builder)) {
    }
    if (offset_ == start_offset) return {is_at_end_ ? ReadStatus::kCaughtUp : ReadStatus::kPending};
    builder.chunk->partition = partition_;
    builder.chunk->partition_index = partition_index_;
    builder.chunk->next_offset = offset_;
    return {ReadStatus::kData, std::move(builder.chunk)};
  }

 private:
  // Returns whether more may be queued.
  bool ReadMessages(ChunkBuilder& builder) {
    std::array<rd_kafka_message_t*, kMessagesPerCall> messages{};
    const ssize_t count =
        rd_kafka_consume_batch(topic_.get(), partition_->partition, 0, messages.data(), messages.size());
    std::string error;
    for (ssize_t index = 0; index < count; ++index) {
      const MessagePtr message(messages[index], rd_kafka_message_destroy);
      is_at_end_ = message->err == RD_KAFKA_RESP_ERR__PARTITION_EOF;
      if (message->err != RD_KAFKA_RESP_ERR_NO_ERROR && !is_at_end_) error = rd_kafka_message_errstr(message.get());
      if (!error.empty()) continue;
      if (!is_at_end_ && message->offset < partition_->stop_offset) builder.AddMessage(*message, keeps_details_);
      offset_ = std::clamp(message->offset + (is_at_end_ ? 0 : 1), offset_, partition_->stop_offset);
    }
    if (!error.empty()) throw JobError("Kafka partition {} at offset {}: {}", partition_->GetName(), offset_, error);
    return count == std::ssize(messages) && offset_ < partition_->stop_offset;
  }

  std::shared_ptr<rd_kafka_t> consumer_;
  int partition_index_;
  std::shared_ptr<const KafkaPartition> partition_;
  int64_t offset_;
  bool keeps_details_;
  bool is_at_end_ = false;
  std::shared_ptr<BufferPool> pool_;
  std::shared_ptr<ReadinessSignal> signal_;
  std::unique_ptr<rd_kafka_topic_t, decltype(&rd_kafka_topic_destroy)> topic_;
};

class LibrdkafkaSession final : public SourceSession {
 public:
  LibrdkafkaSession(Properties properties, ConsumeOptions options, size_t max_buffered_bytes)
      : properties_(std::move(properties)),
        options_(options),
        pool_(std::make_shared<BufferPool>(max_buffered_bytes / 2)),
        signal_thread_([this](const std::stop_token& stop) { SignalPeriodically(stop); }) {}

  std::unique_ptr<PartitionReader> OpenPartition(int partition_index, const PartitionInfo& info,
                                                 const ReadPosition& position, Task on_readable) override {
    const KafkaPartition partition = KafkaPartition::FromInfo(info);
    const auto signal = std::make_shared<ReadinessSignal>(std::move(on_readable));
    const std::scoped_lock lock(mutex_);
    // One librdkafka client has one position in a partition, so a second reader needs a second client.
    auto consumer =
        std::ranges::find_if(consumers_, [&](Consumer& entry) { return entry.signals[info.name].expired(); });
    if (consumer == consumers_.end()) consumer = consumers_.insert(consumer, {CreateConsumer(properties_)});
    consumer->signals[info.name] = signal;
    return std::make_unique<LibrdkafkaReader>(consumer->handle, partition_index, partition,
                                              ResolveReadPosition(partition, position).offset, options_.keeps_details,
                                              pool_, signal);
  }

 private:
  struct Consumer {
    std::shared_ptr<rd_kafka_t> handle;
    std::map<std::string, std::weak_ptr<ReadinessSignal>> signals;  // Of the open readers, by partition name.
  };

  void SignalPeriodically(const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      std::this_thread::sleep_for(options_.fetch_interval);
      std::vector<std::shared_ptr<ReadinessSignal>> signals;
      std::unique_lock lock(mutex_);
      for (const Consumer& consumer : consumers_) {
        rd_kafka_poll(consumer.handle.get(), 0);
        for (const auto& [name, signal] : consumer.signals) signals.push_back(signal.lock());
      }
      lock.unlock();
      for (const auto& signal : signals) {
        if (signal) signal->Notify();
      }
    }
  }

  const Properties properties_;
  const ConsumeOptions options_;
  const std::shared_ptr<BufferPool> pool_;
  std::mutex mutex_;
  std::list<Consumer> consumers_;
  std::jthread signal_thread_;
};

}  // namespace

std::unique_ptr<SourceSession> OpenLibrdkafkaSession(const KafkaClientOptions& client_options, ConsumeOptions options,
                                                     size_t max_buffered_bytes) {
  return std::make_unique<LibrdkafkaSession>(MakeProperties(client_options, options, max_buffered_bytes), options,
                                             max_buffered_bytes);
}

}  // namespace lockstep
