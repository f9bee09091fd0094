#include "connectors/kafka/sink/broker_time.h"

#include <spdlog/spdlog.h>

#include <random>

#include "connectors/kafka/client/offsets.h"
#include "connectors/kafka/sink/produce.h"
#include "connectors/kafka/sink/transaction_coordinator.h"
#include "connectors/kafka/sink/uncommitted_fetch.h"

namespace lockstep {
namespace {

constexpr std::chrono::seconds kTransactionTimeout{10};

int64_t ReadControlTimestamp(KafkaClient& client, TopicMetadata& topic, int64_t offset, int64_t producer_id) {
  std::optional<int64_t> timestamp_ms;
  while (!timestamp_ms) {
    RetryKafkaOperation([&](bool is_retry) {
      if (is_retry) RefreshTopic(client, topic);
      FetchedPartition fetched = FetchUncommitted(client, topic, 0, offset);
      const int64_t fetch_offset = offset;
      while (const std::optional<RecordBatch> batch = RecordBatch::Parse(fetched.batches)) {
        if (batch->is_control() && batch->producer_id() == producer_id) timestamp_ms = batch->max_timestamp();
        offset = batch->next_offset();
        fetched.batches.remove_prefix(batch->size());
      }
      if (offset == fetch_offset) throw TransientError("topic '{}' lacks the end of a transaction", topic.name);
    });
  }
  return *timestamp_ms;
}

}  // namespace

void MeasureBrokerTime(KafkaClient& client, TopicMetadata& topic, const std::string& transactional_id_prefix,
                       BrokerClock& clock) try {
  // Nodes with one id would fence each other.
  TransactionCoordinator coordinator(
      client, fmt::format("{}-clock-{:08x}", transactional_id_prefix, std::random_device()()), kTransactionTimeout);
  const ProducerIdentity producer = coordinator.InitializeProducer();
  int64_t offset = 0;
  RetryKafkaOperation([&](bool is_retry) {
    if (is_retry) RefreshTopic(client, topic);
    offset = ListOffsets(client, topic, kLatestTimestamp).at(0);
  });
  coordinator.AddPartitions(producer, {{topic.name, {0}}});
  const auto request_time = BrokerClock::TimePoint::clock::now();
  coordinator.Abort(producer);
  coordinator.InitializeProducer(producer);  // It returns once the partition has the control batch.
  clock.RecordTime(ReadControlTimestamp(client, topic, offset, producer.id), request_time);
} catch (const JobError& error) {
  spdlog::warn("the time of the brokers of topic '{}' is unknown, so this node uses its own: {}", topic.name,
               error.what());
  clock.RecordTime(-1, BrokerClock::TimePoint::clock::now());
}

}  // namespace lockstep
