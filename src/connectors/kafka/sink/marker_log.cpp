#include "connectors/kafka/sink/marker_log.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <numeric>

#include "connectors/kafka/client/offsets.h"
#include "connectors/kafka/client/topic_settings.h"
#include "connectors/kafka/sink/uncommitted_fetch.h"
#include "connectors/sink_errors.h"

namespace lockstep {
namespace {

constexpr char kBarrierKey[] = "barrier";
constexpr int64_t kEstimatePrecisionMs = 500;

std::string EncodeBatch(const std::string& key, const nlohmann::json& value, int64_t timestamp_ms,
                        ProducerIdentity producer) {
  std::string body;
  AppendNullableBytes(key, body);
  AppendNullableBytes(value.dump(), body);
  body.push_back(/*header count*/ 0);
  RecordBatchBuilder builder;
  builder.AddRecord(timestamp_ms, body);
  return builder.Finish(KafkaCodec::kNone, producer, 0);
}

}  // namespace

bool MarkerSnapshot::MayHaveAbortAfter(const Marker& marker) const {
  const auto abort = last_abort_offsets.find(marker.producer.id);
  return last_compacted_offset > marker.offset || (abort != last_abort_offsets.end() && abort->second > marker.offset);
}

// Applies each transaction's records at its commit marker.
class MarkerScanner {
 public:
  void ReadBatch(const RecordBatch& batch) {
    batch.VerifyChecksum();
    if (batch.base_offset() > next_offset_) snapshot_.last_compacted_offset = batch.base_offset() - 1;
    next_offset_ = batch.next_offset();
    if (batch.record_count() == 0) snapshot_.last_compacted_offset = next_offset_ - 1;
    if (batch.is_control()) {
      auto transaction = open_transactions_.extract(batch.producer_id());
      const std::optional<bool> is_commit = batch.ReadCommitDecision();
      if (transaction && is_commit == true) Apply(std::move(transaction.mapped()));
      if (is_commit == false) snapshot_.last_abort_offsets[batch.producer_id()] = batch.base_offset();
    } else if (batch.is_transactional()) {
      // A transaction has one batch here.
      open_transactions_[batch.producer_id()] = ParseRecords(batch);
    } else {
      Entries entries = ParseRecords(batch);
      std::erase_if(entries, [&](const auto& entry) { return IsSuperseded(entry.first, entry.second); });
      Apply(std::move(entries));
    }
  }

  const MarkerSnapshot& UpdateSnapshot(int64_t barrier_offset) {
    snapshot_.barrier_offset = barrier_offset;
    snapshot_.uncommitted.clear();
    for (const auto& [producer_id, entries] : open_transactions_)
      snapshot_.uncommitted.insert(entries.begin(), entries.end());
    return snapshot_;
  }

 private:
  using Entries = std::map<std::string, Marker>;  // A tombstone has a null value.

  static Entries ParseRecords(const RecordBatch& batch) {
    std::string content(batch.records());
    if (batch.codec() != KafkaCodec::kNone) {
      content.resize(kUncommittedFetchSize);
      content.resize(DecompressRecords(batch.codec(), batch.records(), content).value_or(0));
    }
    Entries entries;
    BatchParser parser(content);
    for (int32_t count = batch.record_count(); count > 0; --count) {
      const BatchRecord record = parser.ReadRecord();
      Marker& marker = entries[std::string(record.key)];
      marker.offset = batch.base_offset() + record.offset_delta;
      marker.producer = {batch.producer_id(), batch.producer_epoch()};
      marker.value = record.value.empty() ? nlohmann::json()
                                          : nlohmann::json::parse(record.value, nullptr, /*allow_exceptions=*/false);
    }
    return entries;
  }

  void Apply(Entries entries) {
    for (auto& [key, entry] : entries) {
      if (entry.value.empty()) {
        snapshot_.committed.erase(key);
      } else {
        snapshot_.committed[key] = std::move(entry);
      }
    }
  }

  // Nothing fences a write outside a transaction, so that of an earlier takeover can arrive after a later one's.
  bool IsSuperseded(const std::string& key, const Marker& marker) const {
    const auto current = snapshot_.committed.find(key);
    return current != snapshot_.committed.end() && marker.value.contains("takeover_offset") &&
           current->second.value.contains("takeover_offset") &&
           marker.value.at("takeover_offset") < current->second.value.at("takeover_offset");
  }

  MarkerSnapshot snapshot_;
  int64_t next_offset_ = 0;
  std::map<int64_t, Entries> open_transactions_;  // By producer id.
};

MarkerLog::MarkerLog(KafkaClient& client, TopicMetadata topic, BrokerClock& broker_clock)
    : client_(client),
      topic_(std::move(topic)),
      broker_clock_(broker_clock),
      scanner_(std::make_unique<MarkerScanner>()) {}

MarkerLog::~MarkerLog() = default;

OutgoingBatch MarkerLog::MakeBatch(const std::string& key, const nlohmann::json& value, ProducerIdentity producer) {
  return {&topic_, 0, EncodeBatch(key, value, broker_clock_.GetTimeMs(), producer)};
}

int64_t MarkerLog::Write(const std::string& key, const nlohmann::json& value) {
  try {
    return WriteAtTime(key, value, broker_clock_.GetTimeMs());
  } catch (const RejectedTimestampError& error) {
    if (EstimateBrokerTime()) return WriteAtTime(key, value, broker_clock_.GetTimeMs());
    throw JobError(
        "{}. This node's clock differs from the brokers'; correct it, or set message.timestamp.type=LogAppendTime on "
        "the marker topic '{}', and resume the job",
        error.what(), topic_.name);
  }
}

bool MarkerLog::IsTimestampAccepted(int64_t timestamp_ms) {
  try {
    WriteAtTime(kBarrierKey, nlohmann::json::object(), timestamp_ms);
    return true;
  } catch (const RejectedTimestampError&) {
    return false;
  }
}

// No response has the brokers' time, but the latest timestamp that they accept is a known lead ahead of it.
bool MarkerLog::EstimateBrokerTime() {
  int64_t max_lead_ms = INT64_MAX;
  for (const auto& [key, text] : DescribeTopicSettings(
           client_, topic_.name, {"message.timestamp.after.max.ms", "message.timestamp.difference.max.ms"})) {
    if (int64_t value = 0; absl::SimpleAtoi(text, &value)) max_lead_ms = std::min(max_lead_ms, value);
  }
  int64_t rejected_ms = GetKafkaTimestampNow();
  if (max_lead_ms >= rejected_ms) return false;
  int64_t accepted_ms = rejected_ms - kEstimatePrecisionMs;
  for (int64_t step_ms = kEstimatePrecisionMs; !IsTimestampAccepted(accepted_ms); step_ms *= 2) {
    rejected_ms = std::exchange(accepted_ms, accepted_ms - step_ms);
    if (accepted_ms < max_lead_ms) return false;
  }
  while (rejected_ms - accepted_ms > kEstimatePrecisionMs) {
    const int64_t middle_ms = std::midpoint(accepted_ms, rejected_ms);
    (IsTimestampAccepted(middle_ms) ? accepted_ms : rejected_ms) = middle_ms;
  }
  broker_clock_.SetEstimatedTime(accepted_ms - max_lead_ms);
  spdlog::warn("this node's clock is {} s ahead of the brokers of topic '{}', whose time it uses instead",
               (GetKafkaTimestampNow() - broker_clock_.GetTimeMs()) / 1000, topic_.name);
  return true;
}

int64_t MarkerLog::WriteAtTime(const std::string& key, const nlohmann::json& value, int64_t timestamp_ms) {
  std::vector<OutgoingBatch> batches = {{&topic_, 0, EncodeBatch(key, value, timestamp_ms, {})}};
  const auto request_time = std::chrono::steady_clock::now();
  ProduceBatches(client_, "", batches);
  broker_clock_.RecordAppendTime(batches.front().append_time_ms, request_time);
  has_retried_write_ |= batches.front().send_count > 1;
  return batches.front().base_offset;
}

const MarkerSnapshot& MarkerLog::ReadFromStart() {
  *scanner_ = {};
  next_offset_ = 0;
  // A repeated read follows a failure. If that was a request's timeout, it has left no time to look up the leader.
  if (std::exchange(has_started_read_, true)) {
    RetryKafkaOperation([&](bool /*is_retry*/) { RefreshTopic(client_, topic_); });
  }
  // One of the clocks may have been corrected.
  if (broker_clock_.HasEstimate() && IsTimestampAccepted(GetKafkaTimestampNow())) broker_clock_.SetEstimatedTime({});
  // A deposed leader can report an old high watermark, but cannot have a write acknowledged by every in-sync replica.
  barrier_offset_ = Write(kBarrierKey, nlohmann::json::object());
  has_retried_write_ = false;
  return ReadUntil(barrier_offset_);
}

const MarkerSnapshot& MarkerLog::ReadWithoutBarrier() {
  *scanner_ = {};
  next_offset_ = 0;
  const int64_t high_watermark = ListOffsets(client_, topic_, kLatestTimestamp).at(0);
  return high_watermark == 0 ? scanner_->UpdateSnapshot(barrier_offset_) : ReadUntil(high_watermark - 1);
}

const MarkerSnapshot& MarkerLog::ReadUntil(int64_t end_offset) {
  // A write names the topic, and only a fetch has its id.
  if (end_offset < next_offset_) throw MakeMissingClaimError(fmt::format("the marker topic '{}'", topic_.name));
  while (next_offset_ <= end_offset) {
    RetryKafkaOperation([&](bool is_retry) {
      if (is_retry) RefreshTopic(client_, topic_);
      FetchedPartition fetched = FetchUncommitted(client_, topic_, 0, next_offset_);
      const int64_t fetch_offset = next_offset_;
      while (const std::optional<RecordBatch> batch = RecordBatch::Parse(fetched.batches)) {
        scanner_->ReadBatch(*batch);
        next_offset_ = batch->next_offset();
        fetched.batches.remove_prefix(batch->size());
      }
      if (next_offset_ == fetch_offset) throw TransientError("the marker topic '{}' returned no records", topic_.name);
    });
  }
  return scanner_->UpdateSnapshot(barrier_offset_);
}

}  // namespace lockstep
