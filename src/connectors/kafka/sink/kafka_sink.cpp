#include <algorithm>
#include <mutex>

#include "connectors/kafka/client/offsets.h"
#include "connectors/kafka/kafka_connector.h"
#include "connectors/kafka/message_layout.h"
#include "connectors/kafka/sink/committed_reader.h"
#include "connectors/kafka/sink/completeness_writer.h"
#include "connectors/kafka/sink/kafka_publisher.h"
#include "connectors/kafka/sink/staged_messages.h"

namespace lockstep {
namespace {

using namespace std::chrono_literals;

// Compression can enlarge a batch slightly, and a broker's default limit is a little over 1 MiB.
constexpr int64_t kMaxBatchSize = 900'000;

int64_t GetPositiveInteger(OptionReader& options, const std::string& key, int64_t default_value) {
  const int64_t value = options.GetInteger(key, default_value);
  if (value <= 0 || value > INT32_MAX) options.RefuseOption(key, "it must be a positive 32-bit integer");
  return value;
}

KafkaSinkOptions ReadSinkOptions(const ConnectorContext& context) {
  OptionReader& options = context.options;
  const std::vector<std::string> topics = ReadTopicNames(options);
  if (topics.size() != 1) options.RefuseOption("topic", "a sink requires exactly one topic");
  KafkaSinkOptions sink{.table_name = context.table->name, .topic = topics.front()};
  sink.marker_topic = options.FindString("sink.marker-topic").value_or(kMarkerTopicPrefix + sink.topic);
  if (!IsValidTopicName(sink.marker_topic) || sink.marker_topic == sink.topic) {
    options.RefuseOption("sink.marker-topic", fmt::format("'{}' cannot be the marker topic", sink.marker_topic));
  }
  sink.transactional_id_prefix = options.FindString("sink.transactional-id-prefix").value_or("lockstep");
  sink.transaction_timeout = GetPositiveInteger(options, "properties.transaction.timeout.ms", 60'000) * 1ms;
  if (options.GetChoice("sink.partitioner", {"default", "round-robin", "fixed"}) == "fixed") {
    sink.partitioner = KafkaPartitioner::kFixed;
  }
  sink.codec = ReadCompressionOption(options);
  sink.max_batch_size =
      std::min(GetPositiveInteger(options, "properties.max.request.size", kMaxBatchSize), kMaxBatchSize);
  sink.connection_context =
      std::make_shared<ConnectionContext>(ReadKafkaClientOptions(options, context.working_directory));
  sink.validator =
      std::make_shared<MessageValidator>(options, sink.connection_context, sink.topic, sink.codec, sink.broker_clock);
  // Exactly-once delivery satisfies the weaker guarantees too.
  options.GetChoice("sink.delivery-guarantee", {"exactly-once", "at-least-once", "none"});
  options.GetChoice("sink.transaction-naming-strategy", {"INCREMENTING", "POOLING"});
  options.GetInteger("sink.parallelism", 1);
  return sink;
}

class KafkaSink final : public Sink {
 public:
  explicit KafkaSink(const ConnectorContext& context)
      : table_(context.table),
        options_(std::make_shared<KafkaSinkOptions>(ReadSinkOptions(context))),
        layout_(ReadMessageLayout(context.options)) {
    CheckWritableMetadata(*table_);
  }

  std::unique_ptr<SinkEncoder> CreateEncoder() const override { return CreateMessageEncoder(table_, layout_); }

  ClaimedDestination Claim(const SinkClaim& claim) const override {
    SinkCommitLog commit_log(options_, claim.job_id);
    if (claim.is_new && !layout_.key.format) options_->validator->CheckKeyIsOptional();
    return commit_log.Claim(claim);
  }

  void PrepareValidation() const override { options_->validator->PrefetchLimits(); }

  void ValidateStaged(std::string_view staged_bytes) const override {
    options_->validator->ValidateStaged(staged_bytes);
  }

  // Each shard has a transactional id, connections, and a marker that every takeover of the sink reads.
  int GetMaxShardCount() const override { return 32; }
  std::shared_ptr<const ServerMonitor> GetServerMonitor() const override { return options_->connection_context; }

  std::unique_ptr<SinkPublisher> CreatePublisher(PublisherOptions options) const override {
    return CreateKafkaPublisher(options_, std::move(options));
  }

  void PublishCompleteness(const CompletenessMarker& marker) const override {
    const std::scoped_lock lock(mutex_);
    if (!completeness_writer_ || completeness_writer_->job_id() != marker.job_id)
      completeness_writer_.emplace(options_, marker.job_id);
    completeness_writer_->RaiseWatermark(marker);
  }

  std::optional<int64_t> ReadCompleteness(const std::string& job_id) const override {
    return SinkCommitLog(options_, job_id, MissingTopicPolicy::kFail).ReadCompleteness().output_watermark;
  }

  std::map<int, PublishedSegments> ReadShardProgress(const std::string& job_id) const override {
    return SinkCommitLog(options_, job_id, MissingTopicPolicy::kFail).ReadShardProgress();
  }

  std::vector<SkippedOutputRow> ListSkippedRows(const std::string& job_id) const override {
    if (!options_->validator->HasSkippedRows()) return {};  // The brokers need not be reachable.
    return SinkCommitLog(options_, job_id, MissingTopicPolicy::kFail).ListSkippedRows();
  }

  void ReadCommitted(const std::function<void(std::string_view payload)>& consume) const override {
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

  bool StoresAttributes() const override { return true; }

  void ReadCommittedWithAttributes(const AttributedRowConsumer& consume) const override {
    // A producer interceptor of Flink may add headers of its own, as for tracing.
    const bool has_headers = WritesHeaders(*table_);
    ReadMessages([&](std::string_view value, const MessageDetails& details) {
      consume(value, FormatMessageAttributes(details.key, value, has_headers ? details.headers : ""));
    });
  }

  void ReadStaged(std::string_view staged_bytes,
                  const std::function<void(std::string_view payload)>& consume) const override {
    ForEachUnskippedMessage(staged_bytes, [&](const StagedMessage& message) { consume(message.GetValue()); });
  }

  void ReadStagedWithAttributes(std::string_view staged_bytes, const AttributedRowConsumer& consume) const override {
    ForEachUnskippedMessage(staged_bytes, [&](const StagedMessage& message) {
      consume(message.GetValue(), FormatMessageAttributes(message.GetKey(), message.GetValue(), message.GetHeaders()));
    });
  }

 private:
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
  MessageLayout layout_;
  mutable std::mutex mutex_;
  mutable std::optional<CompletenessWriter> completeness_writer_;  // Guarded by `mutex_`.
};

}  // namespace

std::shared_ptr<const Sink> CreateKafkaSink(const ConnectorContext& context) {
  return std::make_shared<KafkaSink>(context);
}

std::shared_ptr<const Sink> CreateUpsertKafkaSink(const ConnectorContext& context) {
  context.options.GetRequiredString("key.format");
  // Flink's buffer only drops messages that a later one replaces.
  context.options.GetInteger("sink.buffer-flush.max-rows", 0);
  context.options.GetDurationMs("sink.buffer-flush.interval", 0);
  return CreateKafkaSink(context);
}

}  // namespace lockstep
