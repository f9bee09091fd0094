#include "connectors/kafka/source/transaction_markers.h"

#include <algorithm>

#include "types/calendar.h"
#include "types/value.h"

namespace lockstep {
namespace {

constexpr int64_t kMaxClockLeadMs = 1000;
// The transaction timeout of Flink's Kafka sink. A producer's timestamp that is older at the commit counts as history.
constexpr int64_t kMaxDelayMs = kMillisPerHour;

}  // namespace

void TransactionMarkers::AddFetchedBatch(const RecordBatch& batch, int64_t high_watermark) {
  const std::pair key(batch.producer_id(), batch.base_offset());
  if (batch.is_control()) {
    scanned_markers_.erase(key);
  } else if (batch.is_transactional() && batch.record_count() > 0) {
    const OpenBatch open_batch =
        batch.has_log_append_time()
            ? OpenBatch{batch.base_offset(), batch.max_timestamp(), INT64_MAX}
            : OpenBatch{batch.base_offset(), batch.base_timestamp(),
                        std::min(batch.base_timestamp(), INT64_MAX - kMaxDelayMs) + kMaxDelayMs};
    const auto marker = scanned_markers_.lower_bound(key);
    if (marker != scanned_markers_.end() && marker->first.first == batch.producer_id()) {
      RecordEnd(open_batch, marker->second);
    } else {
      OpenTransaction& transaction = open_transactions_[batch.producer_id()];
      transaction.batches.push_back(open_batch);
      transaction.max_marker_timestamp = std::max(transaction.max_marker_timestamp, open_batch.max_marker_timestamp);
      transaction.max_marker_offset = high_watermark - 1;
    }
  }
  AdvanceScan(batch);
}

void TransactionMarkers::AddScannedBatch(const RecordBatch& batch) {
  if (batch.is_control()) {
    batch.VerifyChecksum();
    scanned_markers_[{batch.producer_id(), batch.base_offset()}] = batch.max_timestamp();
  }
  AdvanceScan(batch);
}

void TransactionMarkers::RestartScan() {
  open_transactions_.clear();
  scanned_markers_.clear();
  scan_offset_ = 0;
  broker_time_ms_ = kNoAppendTimestamp;
}

void TransactionMarkers::AdvanceScan(const RecordBatch& batch) {
  if (batch.next_offset() > scan_offset_) {
    scan_offset_ = batch.next_offset();
    if (batch.is_control() || batch.has_log_append_time()) broker_time_ms_ = batch.max_timestamp();
  }
  if (!batch.is_control()) return;
  if (const auto transaction = open_transactions_.extract(batch.producer_id())) {
    for (const OpenBatch& open_batch : transaction.mapped().batches) RecordEnd(open_batch, batch.max_timestamp());
  }
}

void TransactionMarkers::RecordEnd(const OpenBatch& batch, int64_t marker_timestamp) {
  if (marker_timestamp < 0) return;
  const Int128 delay_ms = Int128{marker_timestamp} - batch.timestamp;
  // The header does not show the delay of the records after one whose producer's clock is fast.
  if (delay_ms < -kMaxClockLeadMs ||
      (delay_ms > max_punctual_delay_ms_ && marker_timestamp <= batch.max_marker_timestamp))
    ends_[batch.offset] = marker_timestamp;
}

std::optional<int64_t> TransactionMarkers::FindFirstOpenOffset() {
  std::optional<int64_t> offset;
  absl::erase_if(open_transactions_, [&](const auto& entry) {
    const OpenTransaction& transaction = entry.second;
    if (scan_offset_ > transaction.max_marker_offset || broker_time_ms_ > transaction.max_marker_timestamp) return true;
    offset = std::min(offset.value_or(INT64_MAX), transaction.batches.front().offset);
    return false;
  });
  return offset;
}

}  // namespace lockstep
