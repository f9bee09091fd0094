#include "connectors/kafka/source/hidden_batch_detector.h"

#include "connectors/kafka/protocol/record_batch.h"

namespace lockstep {
namespace {

constexpr std::chrono::seconds kEmptyResponseTimeout{5};

}  // namespace

HiddenBatchDetector::Verdict HiddenBatchDetector::ValidateResponse(const FetchedPartition& fetched, int64_t offset,
                                                                   int64_t readable_end_offset, TimePoint now) {
  const std::optional<int64_t> base_offset = RecordBatch::ReadBaseOffset(fetched.batches);
  if (base_offset || offset >= readable_end_offset) {
    first_empty_time_.reset();
    if (base_offset.value_or(offset) <= offset || base_offset == unread_base_offset_) return Verdict::kComplete;
  } else {
    if (fetched.may_lack_room) return Verdict::kComplete;
    if (!first_empty_time_) first_empty_time_ = now;
    if (now - *first_empty_time_ < kEmptyResponseTimeout) return Verdict::kComplete;
  }
  const int64_t last_omitted_offset = base_offset.value_or(readable_end_offset) - 1;
  if (!probe_ || probe_->offset != offset || probe_->answered_base_offset != base_offset ||
      (!probe_->next_base_offset && probe_->last_omitted_offset != last_omitted_offset)) {
    probe_ = Probe{offset, base_offset, last_omitted_offset, offset > 0 ? offset - 1 : last_omitted_offset};
    return Verdict::kNeedsProbe;
  }
  // The same answer came before and after the probe, so compaction has not removed the batch meanwhile.
  if (probe_->next_base_offset.value_or(INT64_MAX) >= base_offset.value_or(INT64_MAX)) return Verdict::kHasGap;
  return Verdict::kHasHiddenBatch;
}

void HiddenBatchDetector::RecordUnreadBytes(std::string_view bytes) {
  unread_base_offset_ = RecordBatch::ReadBaseOffset(bytes);
}

std::optional<int64_t> HiddenBatchDetector::GetProbeOffset() const {
  return probe_ ? probe_->fetch_offset : std::nullopt;
}

void HiddenBatchDetector::AcceptProbeResponse(const FetchedPartition& fetched) {
  Probe& probe = probe_.value();
  if (fetched.error == KafkaError::kNone && fetched.batches.empty() && fetched.may_lack_room) return;
  const std::optional<int64_t> base_offset = RecordBatch::ReadBaseOffset(fetched.batches);
  if (probe.fetch_offset == probe.last_omitted_offset) {
    probe.next_base_offset = base_offset;
    return probe.fetch_offset.reset();
  }
  // The previous batch is not parsed, since the table may have skipped it as corrupt.
  const size_t size = RecordBatch::ReadSize(fetched.batches);
  if (size != 0 && size <= fetched.batches.size() && base_offset < probe.offset) {
    probe.next_base_offset = RecordBatch::ReadBaseOffset(fetched.batches.substr(size));
    const size_t required_bytes = size + RecordBatch::kHeaderSize;
    if (!probe.next_base_offset && std::exchange(probe.max_bytes, required_bytes) < required_bytes) return;
  }
  probe.max_bytes = 1;
  probe.fetch_offset = probe.next_base_offset ? std::nullopt : std::optional(probe.last_omitted_offset);
}

}  // namespace lockstep
