#pragma once

#include <memory>
#include <vector>

#include "native/operator.h"

namespace lockstep {

// Wraps an order-sensitive operator whose input rows come from timers on many shards, in any order, with sort keys.
// It holds each row until the watermark reaches its fire time, and then passes it on in the order of the sort keys.
// `key_columns` gives each input's distribution key. An input whose rows have no sort keys is passed on directly.
std::unique_ptr<Operator> CreateReorderingOperator(std::unique_ptr<Operator> inner_operator,
                                                   std::vector<std::vector<int>> key_columns,
                                                   bool keeps_sort_keys = false);

}  // namespace lockstep
