#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "native/operator.h"

namespace lockstep {

// Wraps an order-sensitive operator whose input rows come from timers on many shards, in any order, with sort keys.
// It holds each row until the watermark reaches its fire time, and then passes it on in the order of the sort keys.
// `key_columns` gives each input's distribution key. An input whose rows have no sort keys is passed on directly.
std::unique_ptr<Operator> CreateReorderingOperator(std::unique_ptr<Operator> inner_operator,
                                                   std::vector<std::vector<int>> key_columns,
                                                   bool keeps_sort_keys = false);

// The same for an `inner_operator` with one input, whose blocks stay as they are without the wrapper. Their headers
// must have at least 4 bytes.
std::unique_ptr<Operator> CreateTransparentReorderingOperator(std::unique_ptr<Operator> inner_operator,
                                                              const std::vector<int>& key_columns);

using BlockConverter = std::function<std::optional<StateBlock>(const StateBlock& block)>;

// Converts a block of such an operator without keys for one with `key_columns`, and with another inner operator. If
// `key_columns` is empty, the block is for that other operator alone.
std::optional<StateBlock> ConvertReorderingBlock(StateBlock block, const std::vector<std::vector<int>>& key_columns,
                                                 const BlockConverter& convert_inner_block);

}  // namespace lockstep
