#include "connectors/kafka/sink/committed_reader.h"

#include <thread>

#include "connectors/kafka/source/fetch_session.h"

namespace lockstep {
namespace {

using namespace std::chrono_literals;

constexpr size_t kReadBufferSize = 16 << 20;

void ConsumePartition(SourceSession& session, const KafkaPartition& partition, std::chrono::milliseconds timeout,
                      const std::function<void(const KafkaChunk& chunk)>& consume) {
  const std::unique_ptr<PartitionReader> reader = session.OpenPartition(0, partition.ToInfo(), {}, [] {});
  for (std::chrono::milliseconds waited{}; waited < timeout;) {
    const ReadResult result = reader->Read(kReadBufferSize);
    if (result.status == ReadStatus::kFinished) return;
    if (result.chunk) {
      consume(static_cast<const KafkaChunk&>(*result.chunk));
      waited = {};
    } else {
      std::this_thread::sleep_for(1ms);
      waited += 1ms;
    }
  }
  throw TransientError("reading {} made no progress for {} ms", partition.GetName(), timeout.count());
}

}  // namespace

void ReadCommittedMessages(const KafkaSinkOptions& options, std::span<const KafkaPartition> partitions,
                           const std::function<void(const KafkaChunk& chunk)>& consume) {
  const std::unique_ptr<SourceSession> session =
      OpenFetchSession(options.connection_context, {.keeps_details = true}, kReadBufferSize);
  const auto timeout = options.transaction_timeout + options.connection_context->options().request_timeout;
  for (const KafkaPartition& partition : partitions) ConsumePartition(*session, partition, timeout, consume);
}

}  // namespace lockstep
