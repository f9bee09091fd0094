#include "connectors/kafka/sink/kafka_sink_reader.h"

#include "connectors/kafka/client/offsets.h"
#include "connectors/kafka/sink/committed_reader.h"
#include "connectors/kafka/sink/staged_messages.h"

namespace lockstep {
namespace {

class KafkaSinkReader final : public SinkReader {
 public:
  KafkaSinkReader(TablePtr table, std::shared_ptr<const KafkaSinkOptions> options)
      : table_(std::move(table)), options_(std::move(options)) {}

  std::optional<int64_t> ReadCompleteness(const std::string& job_id) const override {
    return SinkCommitLog(options_, job_id, MissingTopicPolicy::kFail).ReadCompleteness().output_watermark;
  }

  SinkProgress ReadProgress(const std::string& job_id) const override {
    return {.shards = SinkCommitLog(options_, job_id, MissingTopicPolicy::kFail).ReadShardProgress()};
  }

  std::vector<SkippedOutputRow> ListSkippedRows(const std::string& job_id) const override {
    if (!options_->validator->HasSkippedRows()) return {};  // The brokers need not be reachable.
    return SinkCommitLog(options_, job_id, MissingTopicPolicy::kFail).ListSkippedRows();
  }

  void ReadCommitted(const PayloadConsumer& consume) const override {
    ReadMessages([&](std::string_view value, const MessageDetails& /*details*/) { consume(value); });
  }

  std::vector<std::optional<std::string>> ReadFirstRowsAfterDeletion() const override {
    std::vector<std::optional<std::string>> payloads;
    for (const KafkaPartition& partition : ListOutputPartitions()) {
      if (partition.start_offset == 0) continue;
      std::optional<std::string>& payload = payloads.emplace_back();
      ReadCommittedMessages(*options_, {&partition, 1}, [&](const KafkaChunk& chunk) {
        if (!payload && !chunk.records.empty()) payload = chunk.records.front().payload;
      });
    }
    return payloads;
  }

  void ReadCommittedWithAttributes(const AttributedRowConsumer& consume) const override {
    // A producer interceptor of Flink may add headers of its own, as for tracing.
    const bool has_headers = WritesHeaders(*table_);
    ReadMessages([&](std::string_view value, const MessageDetails& details) {
      consume(value, FormatMessageAttributes(details.key, value, has_headers ? details.headers : ""));
    });
  }

  void ReadStaged(std::string_view staged_bytes, const PayloadConsumer& consume) const override {
    ForEachUnskippedMessage(staged_bytes, [&](const StagedMessage& message) { consume(message.GetValue()); });
  }

  void ReadStagedWithAttributes(std::string_view staged_bytes, const AttributedRowConsumer& consume) const override {
    ForEachUnskippedMessage(staged_bytes, [&](const StagedMessage& message) {
      consume(message.GetValue(), FormatMessageAttributes(message.GetKey(), message.GetValue(), message.GetHeaders()));
    });
  }

  std::optional<std::string> GetUrl() const override {
    return fmt::format("kafka://{}/{}", OptionReader(*table_).FindString("properties.bootstrap.servers").value_or(""),
                       options_->topic);
  }

  // Different bootstrap servers can belong to one cluster.
  bool HasEquivalentUrl(const SinkReader& other) const override {
    const auto* other_topic = dynamic_cast<const KafkaSinkReader*>(&other);
    if (other_topic == nullptr || other_topic->options_->topic != options_->topic) return false;
    if (GetUrl() == other.GetUrl()) return true;
    const TopicId id = ReadTopicId();
    return id != TopicId() && id == other_topic->ReadTopicId();
  }

 private:
  // Returns the default value if the topic does not exist or has no id.
  TopicId ReadTopicId() const {
    const std::optional<TopicMetadata> topic = KafkaClient(options_->connection_context).FindTopic(options_->topic);
    return topic ? topic->id : TopicId();
  }

  std::vector<KafkaPartition> ListOutputPartitions() const {
    KafkaClient client(options_->connection_context);
    const std::optional<TopicMetadata> topic = client.FindTopic(options_->topic);
    if (!topic) throw JobError("topic '{}' of sink `{}` does not exist", options_->topic, table_->name);
    const std::vector<int64_t> start_offsets = ListOffsets(client, *topic, kEarliestTimestamp);
    const std::vector<int64_t> stop_offsets = ListOffsets(client, *topic, kLatestTimestamp);
    std::vector<KafkaPartition> partitions;
    partitions.reserve(start_offsets.size());
    for (int32_t index = 0; index < std::ssize(start_offsets); ++index) {
      partitions.push_back({topic->name, topic->id, index, start_offsets[index], stop_offsets[index]});
    }
    return partitions;
  }

  void ReadMessages(const std::function<void(std::string_view value, const MessageDetails&)>& consume) const {
    ReadCommittedMessages(*options_, ListOutputPartitions(), [&](const KafkaChunk& chunk) {
      for (size_t index = 0; index < chunk.records.size(); ++index) {
        consume(chunk.records[index].payload, chunk.details.at(index));
      }
    });
  }

  void ForEachUnskippedMessage(std::string_view staged_bytes,
                               const std::function<void(const StagedMessage&)>& consume) const {
    for (ByteReader reader(staged_bytes); !reader.remaining().empty();) {
      const StagedMessage message = ReadStagedMessage(reader);
      if (!options_->validator->IsSkipped(message)) consume(message);
    }
  }

  TablePtr table_;
  std::shared_ptr<const KafkaSinkOptions> options_;
};

}  // namespace

std::unique_ptr<SinkReader> CreateKafkaSinkReader(TablePtr table, std::shared_ptr<const KafkaSinkOptions> options) {
  return std::make_unique<KafkaSinkReader>(std::move(table), std::move(options));
}

}  // namespace lockstep
