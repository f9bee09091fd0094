#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string_view>

#include "connectors/kafka/protocol/fetch.h"

namespace lockstep {

// A broker cannot look up a batch whose corrupt length exceeds its segment. It answers with the next segment, as if
// compaction had left a gap, or with nothing. But it sends that batch's header after the previous batch, so a probe,
// which is a fetch of the previous offset, reveals it. At the start of a segment, a probe of the last omitted offset
// does, which the broker finds through a later index entry. Not thread-safe.
class HiddenBatchDetector {
 public:
  using TimePoint = std::chrono::steady_clock::time_point;

  enum class Verdict {
    kComplete,
    kNeedsProbe,  // After the probe, the offset must be fetched again.
    kHasGap,      // No probe finds the first offsets. They were compacted, or are in a segment without an index entry.
    kHasHiddenBatch,  // A probe has found the header of a batch that the response omits.
  };

  // `fetched` answers a fetch of `offset`. If it is empty, the verdict is only a suspicion (log_inspector.h).
  Verdict ValidateResponse(const FetchedPartition& fetched, int64_t offset, int64_t readable_end_offset, TimePoint now);

  // `bytes` followed the last batch that was read. They can make a probe unnecessary.
  void RecordUnreadBytes(std::string_view bytes);

  // If this returns an offset, the next fetch must have it, and its response goes to AcceptProbeResponse.
  std::optional<int64_t> GetProbeOffset() const;
  size_t GetProbeSize() const { return probe_.value().max_bytes; }
  void AcceptProbeResponse(const FetchedPartition& fetched);

 private:
  struct Probe {
    int64_t offset = 0;
    std::optional<int64_t> answered_base_offset;  // Of the first batch in the response to a fetch of `offset`.
    int64_t last_omitted_offset = 0;
    std::optional<int64_t> fetch_offset;      // Empty once the probe has ended.
    std::optional<int64_t> next_base_offset;  // Of a header that the probe has found after `offset`.
    size_t max_bytes = 1 << 20;
  };

  std::optional<Probe> probe_;
  std::optional<int64_t> unread_base_offset_;
  std::optional<TimePoint> first_empty_time_;  // Of the responses without a batch, although there was room for one.
};

}  // namespace lockstep
