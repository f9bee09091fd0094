#include "connectors/kafka/sink/kafka_publisher.h"

#include "connectors/kafka/sink/transaction_writer.h"

namespace lockstep {
namespace {

using Clock = std::chrono::steady_clock;

// A large unit takes several transactions, so that none times out or holds consumers back for long.
constexpr size_t kMaxTransactionSize = 64 << 20;
constexpr int kTransactionsPerTimeout = 4;

class KafkaPublisher final : public SinkPublisher {
 public:
  KafkaPublisher(std::shared_ptr<const KafkaSinkOptions> sink_options, PublisherOptions options)
      : sink_options_(std::move(sink_options)), options_(std::move(options)) {}

  void Publish(const OutputUnit& unit) override {
    if (unit.segment_loaders.empty()) return;
    const PublishProgress target{unit.checkpoint_id, unit.segment_loaders.size()};
    try {
      while (true) {
        if (!producer_) TakeOverShard();
        if (progress_ >= target) return;
        WriteTransaction(unit);
      }
    } catch (...) {
      producer_.reset();
      throw;
    }
  }

  void Prepare() override {
    if (!producer_) TakeOverShard();
  }

 private:
  void TakeOverShard() {
    if (!ledger_) {
      ledger_.emplace(sink_options_, options_.job_id);
      coordinator_.emplace(ledger_->client(),
                           fmt::format("{}-{}-{}-{}", sink_options_->transactional_id_prefix, options_.job_id,
                                       sink_options_->table_name, options_.shard_index),
                           sink_options_->transaction_timeout);
    }
    // A stale node must not fence the current one. If it does so between these two checks, it writes nothing, and the
    // current one takes the shard over again.
    options_.confirm_ownership();
    const ProducerIdentity producer = coordinator_->InitializeProducer();
    options_.confirm_ownership();
    progress_ = ledger_->ReadProgress(options_.shard_index);
    producer_ = producer;
  }

  void WriteTransaction(const OutputUnit& unit) {
    RetryKafkaOperation([&](bool /*is_retry*/) { RefreshTopic(ledger_->client(), ledger_->output_topic()); });
    PublishProgress progress = std::max(progress_, PublishProgress{unit.checkpoint_id, 0});
    const Clock::time_point deadline = Clock::now() + sink_options_->transaction_timeout / kTransactionsPerTimeout;
    TransactionWriter writer(*sink_options_, options_.shard_index, *ledger_, *coordinator_, *producer_);
    size_t size = 0;
    do {
      const std::string segment = unit.segment_loaders[progress.segment_count++]();
      writer.AppendStaged(segment);
      size += segment.size();
    } while (progress.segment_count < unit.segment_loaders.size() && size < kMaxTransactionSize &&
             Clock::now() < deadline);
    writer.Commit(progress);
    progress_ = progress;
    AdvanceEpoch();
  }

  // It returns only once the partitions have the commit, so the rows are visible when Publish returns.
  void AdvanceEpoch() {
    const ProducerIdentity previous = *producer_;
    producer_ = coordinator_->InitializeProducer(previous);
    // Only the very next epoch proves that no other producer has published since the marker was read.
    if (producer_->id != previous.id || producer_->epoch != previous.epoch + 1) producer_.reset();
  }

  const std::shared_ptr<const KafkaSinkOptions> sink_options_;
  const PublisherOptions options_;
  std::optional<SinkLedger> ledger_;
  std::optional<TransactionCoordinator> coordinator_;
  std::optional<ProducerIdentity> producer_;  // An epoch without a transaction, during which `progress_` is exact.
  PublishProgress progress_;
};

}  // namespace

std::unique_ptr<SinkPublisher> CreateKafkaPublisher(std::shared_ptr<const KafkaSinkOptions> sink_options,
                                                    PublisherOptions options) {
  return std::make_unique<KafkaPublisher>(std::move(sink_options), std::move(options));
}

}  // namespace lockstep
