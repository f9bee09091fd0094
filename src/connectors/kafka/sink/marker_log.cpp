#include "connectors/kafka/sink/marker_log.h"

#include "connectors/kafka/client/topic_creation.h"
#include "connectors/kafka/protocol/fetch.h"

namespace lockstep {
namespace {

constexpr int8_t kTopicResourceType = 2;
constexpr int32_t kFetchSize = 4 << 20;

// Small segments and a short retention of transaction markers keep the log, which recovery reads whole, to a few MB.
constexpr std::pair<std::string_view, std::string_view> kTopicSettings[] = {
    {"cleanup.policy", "compact"},        {"segment.bytes", "1048576"},
    {"min.cleanable.dirty.ratio", "0.2"}, {"delete.retention.ms", "3600000"},
    {"compression.type", "uncompressed"}, {"unclean.leader.election.enable", "false"}};

void CreateMarkerTopic(KafkaClient& client, const std::string& name) {
  const auto replica_count = static_cast<int16_t>(std::min<size_t>(client.FetchMetadata({name}).brokers.size(), 3));
  CreateTopic(client, {.name = name, .replica_count = replica_count, .settings = kTopicSettings});
}

void CheckCleanupPolicy(KafkaClient& client, const std::string& name) {
  WireWriter request;
  request.WriteLength(1).WriteInt8(kTopicResourceType).WriteString(name).WriteLength(1).WriteString("cleanup.policy");
  request.EndStruct().WriteInt8(/*include synonyms*/ 0).WriteInt8(/*include documentation*/ 0).EndStruct();
  client.CallAnyBroker(kDescribeConfigsApi, request, [&](WireReader& response) {
    response.ReadInt32();   // Throttle time.
    response.ReadLength();  // One topic follows.
    const KafkaError error{response.ReadInt16()};
    CheckKafkaError(error, fmt::format("describing the marker topic '{}'", name), response.ReadString());
    response.ReadInt8();
    response.ReadString();
    response.ReadLength();  // One setting follows.
    response.ReadString();
    if (const std::string policy = response.ReadString(); policy != "compact") {
      throw JobError("the marker topic '{}' must have cleanup.policy=compact, but has {}", name, policy);
    }
  });
}

// Applies each transaction's records at its commit marker.
class MarkerScanner {
 public:
  void ReadBatch(const RecordBatch& batch) {
    batch.VerifyChecksum();
    if (batch.is_control()) {
      auto transaction = open_transactions_.extract(batch.producer_id());
      if (transaction && batch.ReadCommitDecision() == true) Apply(transaction.mapped());
    } else if (batch.is_transactional()) {
      open_transactions_[batch.producer_id()] = ParseRecords(batch);  // A transaction has one batch here.
    } else {
      Apply(ParseRecords(batch));
    }
  }

  std::map<std::string, Marker> ParseMarkers() const {
    std::map<std::string, Marker> markers;
    for (const auto& [key, entry] : committed_) {
      if (entry.value.empty()) continue;  // A tombstone.
      markers[key] = {entry.offset, nlohmann::json::parse(entry.value, nullptr, /*allow_exceptions=*/false)};
    }
    return markers;
  }

 private:
  struct Entry {
    int64_t offset = 0;
    std::string value;
  };
  using Entries = std::map<std::string, Entry>;

  static Entries ParseRecords(const RecordBatch& batch) {
    std::string content(batch.records());
    if (batch.codec() != KafkaCodec::kNone) {
      content.resize(kFetchSize);
      content.resize(DecompressRecords(batch.codec(), batch.records(), content).value_or(0));
    }
    Entries entries;
    BatchParser parser(content);
    for (int32_t count = batch.record_count(); count > 0; --count) {
      const BatchRecord record = parser.ReadRecord();
      entries[std::string(record.key)] = {batch.base_offset() + record.offset_delta, std::string(record.value)};
    }
    return entries;
  }

  void Apply(const Entries& entries) {
    for (const auto& [key, entry] : entries) committed_[key] = entry;
  }

  Entries committed_;
  std::map<int64_t, Entries> open_transactions_;  // By producer id.
};

}  // namespace

MarkerLog::MarkerLog(KafkaClient& client, const std::string& topic) : client_(client) {
  RetryKafkaOperation([&](bool /*is_retry*/) {
    topic_ = client.FetchMetadata({topic}).topics[topic];
    if (topic_.error == KafkaError::kUnknownTopicOrPartition) CreateMarkerTopic(client, topic);
    CheckKafkaError(topic_.error, fmt::format("describing the marker topic '{}'", topic));
    CheckCleanupPolicy(client, topic);
  });
}

OutgoingBatch MarkerLog::MakeBatch(const std::string& key, const nlohmann::json& value, ProducerIdentity producer) {
  std::string body;
  AppendNullableBytes(key, body);
  AppendNullableBytes(value.dump(), body);
  body.push_back(/*header count*/ 0);
  RecordBatchBuilder builder;
  builder.AddRecord(GetKafkaTimestampNow(), body);
  return {&topic_, 0, builder.Finish(KafkaCodec::kNone, producer, 0)};
}

int64_t MarkerLog::Write(const std::string& key, const nlohmann::json& value) {
  std::vector<OutgoingBatch> batches = {MakeBatch(key, value, {})};
  ProduceBatches(client_, "", batches);
  return batches.front().base_offset;
}

std::map<std::string, Marker> MarkerLog::ReadCommitted() {
  // A deposed leader can report an old high watermark, but cannot have a write acknowledged by every in-sync replica.
  const int64_t end_offset = Write("barrier", nlohmann::json::object());
  const auto pool = std::make_shared<BufferPool>(kFetchSize);
  MarkerScanner scanner;
  for (int64_t offset = 0; offset < end_offset;) {
    RetryKafkaOperation([&](bool is_retry) {
      if (is_retry) RefreshTopic(client_, topic_);
      const PartitionLeader& leader = topic_.GetLeader(0);
      const PartitionFetch fetch{topic_.id, 0, leader.epoch, offset, -1, kFetchSize};
      std::vector<FetchedPartition> response;
      client_.GetConnection(leader.address)
          .Call(kFetchApi, WriteFetchRequest({&fetch, 1}, /*reads_committed=*/false),
                [&](WireReader& reader) { response = ReadFetchResponse(reader, *pool); });
      for (FetchedPartition& fetched : response) {
        CheckKafkaError(fetched.error, fmt::format("reading offset {} of the marker topic '{}'", offset, topic_.name));
        while (const std::optional<RecordBatch> batch = RecordBatch::Parse(fetched.batches)) {
          scanner.ReadBatch(*batch);
          offset = batch->next_offset();
          fetched.batches.remove_prefix(batch->size());
        }
      }
      if (offset == fetch.offset) throw TransientError("the marker topic '{}' returned no records", topic_.name);
    });
  }
  return scanner.ParseMarkers();
}

}  // namespace lockstep
