#pragma once

#include <algorithm>
#include <deque>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "runtime/epoch_messages.h"
#include "runtime/input/outlier_evidence.h"
#include "runtime/input/table_decoder.h"
#include "runtime/snapshot.h"

namespace lockstep {

// Returns a watermark just above `watermark`. It leaves room below for window arithmetic.
constexpr int64_t GetWatermarkAbove(int64_t watermark) { return std::max(watermark + 1, kMinWatermark / 4); }

struct ChunkSlice {
  std::shared_ptr<const DecodedChunk> chunk;
  int64_t partition_id = 0;
  size_t begin = 0;
  size_t end = 0;
};

// A row of SourceStep::kWatermarkOutput.
struct WatermarkChange {
  OrderKey cause;
  int64_t partition_id = 0;
  int64_t watermark = 0;
};

// What one table contributes to one epoch on one node.
struct TableEpoch {
  std::vector<ChunkSlice> slices;  // By partition and position.
  std::vector<WatermarkChange> watermark_changes;
  std::vector<WatermarkOverride> overrides;  // With every outlier, also one that the records alone determine.
  std::vector<std::pair<int64_t, MalformedRecord>> malformed_records;  // With their partition ids.
};

// The decoded rows of one partition that no cut has passed yet. It gives each row its order key ("stamps" it), and
// stops at a suspect until it is told the verdict. Not thread-safe.
class PartitionBuffer {
 public:
  struct Options {
    int64_t outlier_threshold_ms = 0;  // 0 if no row is a suspect.
    bool reports_watermark_changes = false;
    bool is_bounded = false;
  };

  // `replayed_overrides` are in the order in which they take effect, and must outlive the buffer.
  PartitionBuffer(PartitionState state, Options options, std::span<const WatermarkOverride> replayed_overrides = {});

  int64_t partition_id() const { return partition_id_; }
  size_t row_count() const { return row_count_; }
  size_t byte_size() const { return byte_size_; }
  int64_t next_row_number() const { return next_row_number_; }
  int64_t watermark() const { return watermark_; }  // After the last stamped row.
  bool IsEmpty() const { return chunks_.empty() && overrides_.empty(); }
  bool IsFullyStamped() const { return is_input_finished_ && !suspect_; }

  // Whether Consume has something to do even if no row is below the cut.
  bool NeedsCut() const;

  // Chunks must come in order. Throws the chunk's error.
  void AppendChunk(std::shared_ptr<DecodedChunk> chunk);
  void MarkFinished();

  // Raises the watermark after all rows so far. There must be no suspect.
  void AdvanceWatermark(int64_t watermark);

  // The row at which stamping has stopped, and where to read the rows after it.
  const std::optional<Suspect>& suspect() const { return suspect_; }
  ReadPosition GetLookaheadPosition() const;

  // Stamps the suspect and raises the watermark, but no row after it, so that the verdict can still go either way.
  void AcceptProvisionally();
  bool is_provisional() const { return is_provisional_; }

  // Both resume stamping. No order key that RejectSuspect gives is below `cut`, and it does not take back the
  // `table_watermark` that an operator may have acted on.
  void AcceptSuspect();
  void RejectSuspect(const OrderKey& cut, int64_t table_watermark);

  // The least order key that is not stamped yet, and the least that is not consumed yet.
  OrderKey GetFrontier() const;
  OrderKey GetHead() const;

  size_t CountRowsBelow(const OrderKey& cut) const;
  OrderKey GetRowKey(size_t row_index) const;  // Counted from the first row that is not consumed.

  // Moves everything below `cut`, which must not exceed the frontier, to `epoch`.
  void Consume(const OrderKey& cut, TableEpoch& epoch);

  // The state after the last Consume.
  PartitionState GetState() const;

 private:
  struct BufferedChunk {
    std::shared_ptr<DecodedChunk> chunk;
    size_t consumed_end = 0;
    size_t stamped_end = 0;
    int64_t watermark_after = kMinWatermark;  // After the last stamped row.
    size_t reported_malformed_count = 0;
    mutable std::optional<OrderKey> head;  // Of the row at `consumed_end`, whose memory has left the cache.
  };

  OrderKey GetKey(const BufferedChunk& buffered, size_t row) const;
  size_t FindEnd(const BufferedChunk& buffered, const OrderKey& cut) const;
  void StampRows();
  void StampRowsBefore(BufferedChunk& buffered, size_t end);
  void ReplayAdvances(int64_t position);
  int64_t GetWatermarkAfter(const BufferedChunk& buffered, size_t row) const;
  void StampSuspect(int64_t watermark_after);
  void ConsumeRows(BufferedChunk& buffered, size_t end, TableEpoch& epoch);
  void ConsumePositions(BufferedChunk& buffered, int64_t end_position, TableEpoch& epoch);

  const int64_t partition_id_;
  const Options options_;
  PartitionState state_;
  std::deque<BufferedChunk> chunks_;
  size_t stamped_chunk_count_ = 0;
  std::deque<std::pair<OrderKey, WatermarkOverride>> overrides_;
  std::span<const WatermarkOverride> replayed_overrides_;  // Those that are still ahead.
  size_t row_count_ = 0;
  size_t byte_size_ = 0;

  int64_t watermark_;
  int64_t next_position_;
  int64_t next_row_number_ = 1;
  std::optional<OrderKey> last_row_key_;
  std::optional<Suspect> suspect_;
  std::string suspect_resume_token_;
  bool is_provisional_ = false;
  bool is_input_finished_;
};

}  // namespace lockstep
