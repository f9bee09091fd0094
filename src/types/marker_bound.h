#pragma once

#include <algorithm>
#include <cstdint>

#include "types/order_key.h"

namespace lockstep {

// How far a completeness marker may follow the output watermark of some operators, as of one checkpoint.
//
// As in Flink, an outer interval join can emit an unmatched row after its output watermark has passed the row's event
// time, although no record was late. Such a result is a *trailing row*. A window drops it. A temporal join, OVER and
// deduplication can buffer it until their watermark next rises.
struct MarkerBound {
  // The joins have emitted every row with an event time up to this, other than those of late records.
  int64_t limit = kMaxWatermark;
  // Unless it is kMinWatermark, those rows may be buffered until the output watermark exceeds this.
  int64_t buffered_until = kMinWatermark;

  void Merge(const MarkerBound& other) {
    limit = std::min(limit, other.limit);
    buffered_until = std::max(buffered_until, other.buffered_until);
  }

  // Accounts for an operator that can buffer trailing rows.
  void AddBuffer(int64_t input_watermark, int64_t output_watermark) {
    if (output_watermark != kMaxWatermark) buffered_until = std::max(buffered_until, input_watermark);
  }
};

// What an operator's output has to do with trailing rows.
enum class TrailingRows {
  kNone,
  kEmitted,   // The operator reports its own MarkerBound.
  kBuffered,  // They come from its input, and leave at its next watermark.
};

}  // namespace lockstep
