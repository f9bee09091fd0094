#pragma once

#include <cstdint>

namespace lockstep {

// False for the watermarks that stand for "none yet" and "end of input", which would distort a chart or an alert.
inline bool IsCalendarWatermark(int64_t watermark) {
  constexpr int64_t kYear10000Ms = 253'402'300'800'000;
  return watermark > -kYear10000Ms && watermark < kYear10000Ms;
}

}  // namespace lockstep
