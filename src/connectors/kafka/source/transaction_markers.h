#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "connectors/kafka/protocol/record_batch.h"
#include "connectors/source.h"

namespace lockstep {

// By the offset of a transactional batch: the timestamp of the marker that ended its transaction.
using TransactionEnds = absl::btree_map<int64_t, int64_t>;

// Finds the commit or abort marker of each transactional batch that one reader fetches. The markers come from its own
// fetches, and from a scan that runs ahead of them and keeps no records. Not thread-safe.
class TransactionMarkers {
 public:
  // See GetMaxPunctualDelayMs.
  void SetMaxPunctualDelay(int64_t delay_ms) { max_punctual_delay_ms_ = delay_ms; }

  // Takes each batch of the reader's fetches, in order. `high_watermark` is that of the response, and so exceeds the
  // offset of the batch's marker.
  void AddFetchedBatch(const RecordBatch& batch, int64_t high_watermark);

  // Takes each batch of the scan, in order. Throws JobError if it is a corrupt marker.
  void AddScannedBatch(const RecordBatch& batch);

  // The open batches count as having no marker.
  void AbandonScan() { open_transactions_.clear(); }

  // Forgets the open batches and the scanned markers, because the reader fetches those batches again.
  void RestartScan();

  // Returns the offset of the first batch whose marker the scan can still find, and discards those that have none.
  std::optional<int64_t> FindFirstOpenOffset();
  int64_t scan_offset() const { return scan_offset_; }  // All markers below it are known.

  // Returns those found since the last call. It omits a batch whose marker compaction has removed, and one whose
  // timestamp shows no delay that is both significant and plausible.
  TransactionEnds TakeEnds() { return std::exchange(ends_, {}); }

 private:
  struct OpenBatch {
    int64_t offset = 0;
    int64_t timestamp = 0;
    int64_t max_marker_timestamp = 0;  // A later marker shows that `timestamp` is not the batch's time of sending.
  };

  struct OpenTransaction {
    std::vector<OpenBatch> batches;
    int64_t max_marker_timestamp = kNoAppendTimestamp;
    int64_t max_marker_offset = 0;
  };

  void RecordEnd(const OpenBatch& batch, int64_t marker_timestamp);
  void AdvanceScan(const RecordBatch& batch);

  absl::flat_hash_map<int64_t, OpenTransaction> open_transactions_;  // By producer id.
  // The timestamps of the markers that only the scan has reached, by producer id and offset.
  absl::btree_map<std::pair<int64_t, int64_t>, int64_t> scanned_markers_;
  TransactionEnds ends_;
  int64_t max_punctual_delay_ms_ = 0;
  int64_t scan_offset_ = 0;
  int64_t broker_time_ms_ = kNoAppendTimestamp;  // The last timestamp below `scan_offset_` that a broker has set.
};

}  // namespace lockstep
