#include "connectors/kafka/sink/completeness_writer.h"

#include <utility>

namespace lockstep {

CompletenessWriter::CompletenessWriter(const std::shared_ptr<const KafkaSinkOptions>& options,
                                       const std::string& job_id)
    : commit_log_(options, job_id),
      coordinator_(commit_log_.client(), options->GetTransactionalId(job_id, "complete"),
                   options->transaction_timeout) {}

void CompletenessWriter::RaiseWatermark(const CompletenessMarker& marker) {
  if (!producer_) {
    const ProducerIdentity producer = coordinator_.InitializeProducer();
    watermarks_ = commit_log_.ReadCompleteness();
    producer_ = producer;
  }
  const std::optional<nlohmann::json> object = EncodeNextMarker(marker, watermarks_);
  if (!object) return;
  const ProducerIdentity producer = *std::exchange(producer_, std::nullopt);
  std::vector<OutgoingBatch> batches = {commit_log_.MakeCompletenessBatch(*object, producer)};
  coordinator_.AddPartitions(producer, {{batches.front().topic->name, {batches.front().partition}}});
  ProduceBatches(commit_log_.client(), coordinator_.transactional_id(), batches);
  coordinator_.Commit(producer);
  watermarks_ = DecodeMarkerWatermarks(*object, marker.job_id);
  producer_ = coordinator_.AdvanceEpoch(producer);
}

}  // namespace lockstep
