#pragma once

#include "connectors/kafka/sink/sink_commit_log.h"
#include "connectors/kafka/sink/transaction_coordinator.h"

namespace lockstep {

// Writes a sink's completeness marker. Each write is a transaction of a producer that has read the marker since it
// fenced its predecessors, so not even a paused leader moves the marker backward. Calls block. Not thread-safe.
class CompletenessWriter {
 public:
  CompletenessWriter(const std::shared_ptr<const KafkaSinkOptions>& options, const std::string& job_id);

  const std::string& job_id() const { return commit_log_.job_id(); }

  // As SinkCommitter::PublishCompleteness.
  void RaiseWatermark(const CompletenessMarker& marker);

 private:
  SinkCommitLog commit_log_;
  TransactionCoordinator coordinator_;
  std::optional<ProducerIdentity> producer_;  // An epoch without a transaction, during which `published_` is exact.
  PublishedMarker published_;
};

}  // namespace lockstep
