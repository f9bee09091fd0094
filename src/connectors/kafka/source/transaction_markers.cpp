#include "connectors/kafka/source/transaction_markers.h"

#include "connectors/source.h"
#include "types/calendar.h"

namespace lockstep {
namespace {

constexpr int64_t kMinDelayMs = WatermarkOptions{}.max_append_delay_ms;
// The transaction timeout of Flink's Kafka sink. An older timestamp is not the time at which its record was sent.
constexpr int64_t kMaxDelayMs = kMillisPerHour;

}  // namespace

void TransactionMarkers::AddMarkers(std::string_view batches) {
  while (const std::optional<RecordBatch> batch = RecordBatch::Parse(batches)) {
    if (batch->is_control() && batch->max_timestamp() >= 0) {
      timestamps_[{batch->producer_id(), batch->base_offset()}] = batch->max_timestamp();
    }
    batches.remove_prefix(batch->size());
  }
}

void TransactionMarkers::RemoveMarker(const RecordBatch& batch) {
  if (batch.is_control()) timestamps_.erase({batch.producer_id(), batch.base_offset()});
}

int64_t TransactionMarkers::FindDelayedEnd(const RecordBatch& batch) const {
  if (!batch.is_transactional() || batch.is_control()) return kNoAppendTimestamp;
  const auto marker = timestamps_.lower_bound({batch.producer_id(), batch.base_offset()});
  if (marker == timestamps_.end() || marker->first.first != batch.producer_id()) return kNoAppendTimestamp;
  const int64_t timestamp = batch.has_log_append_time() ? batch.max_timestamp() : batch.base_timestamp();
  const int64_t end_time = marker->second;
  // The header does not show the delay of the records after one whose producer's clock is fast.
  if (timestamp > end_time + kMinDelayMs) return end_time;
  return timestamp < end_time - kMinDelayMs && timestamp >= end_time - kMaxDelayMs ? end_time : kNoAppendTimestamp;
}

}  // namespace lockstep
