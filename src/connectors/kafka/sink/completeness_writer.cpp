#include "connectors/kafka/sink/completeness_writer.h"

#include <utility>

namespace lockstep {

CompletenessWriter::CompletenessWriter(const std::shared_ptr<const KafkaSinkOptions>& options,
                                       const std::string& job_id)
    : commit_log_(options, job_id),
      coordinator_(commit_log_.client(), commit_log_.GetTransactionalId("complete"), options->transaction_timeout) {}

void CompletenessWriter::RaiseWatermark(const CompletenessMarker& marker) {
  const PublisherOptions publisher{.job_id = marker.job_id,
                                   .confirm_ownership = marker.confirm_ownership,
                                   .history = marker.history,
                                   .baseline = marker.baseline};
  if (!producer_) {
    const ProducerIdentity producer = coordinator_.InitializeProducer();
    published_ = commit_log_.ReadOwnCompleteness(publisher);
    producer_ = producer;
  }
  std::optional<nlohmann::json> object = EncodeNextMarker(marker, published_);
  if (!object) return;
  // A consumer that listed them itself could get the lower ones of a deposed leader.
  (*object)["end_offsets"] = commit_log_.ListEndOffsets();
  const ProducerIdentity producer = *std::exchange(producer_, std::nullopt);
  std::vector<OutgoingBatch> batches = {commit_log_.MakeCompletenessBatch(*object, producer)};
  coordinator_.AddPartitions(producer, {{batches.front().topic->name, {batches.front().partition}}});
  ProduceBatches(commit_log_.client(), coordinator_.transactional_id(), batches);
  try {
    // The transaction has no row that would reveal a recreated topic. The check follows the write, so that a job that
    // claims the topic after the check resets the marker at a later offset.
    commit_log_.CheckOutputTopic();
  } catch (const std::runtime_error&) {
    coordinator_.Abort(producer);
    throw;
  }
  commit_log_.CommitMarker(publisher, batches.front().base_offset, coordinator_, producer);
  published_ = DecodeMarker(*object, marker.job_id);
  producer_ = coordinator_.AdvanceEpoch(producer);
}

}  // namespace lockstep
