#pragma once

#include <functional>
#include <span>

#include "native/temporal_join/flushed_temporal_state.h"

namespace lockstep {

// Reads the spilled pages that a temporal join of checkpoint format 2 has in a block's `header`. Passes each as left
// rows, or as all version entries of some keys. Both start with the key, which a left row has in `left_key_columns`.
void ReadVersion2Pages(ByteReader& header, const TemporalStateTypes& types, std::span<const int> left_key_columns,
                       const std::function<void(bool has_versions, const Batch& rows)>& consume);

}  // namespace lockstep
