#pragma once

#include <functional>
#include <string>

#include "state/key_hash.h"
#include "state/row_list.h"
#include "state/state_block.h"

// The stored form of a shard's state, in spill files and checkpoints. A stored block is a sequence of entries.
namespace lockstep {

// An entry holds a StateBlock, or rows for the operator input with this index that it has not processed yet.
inline constexpr int kStateEntry = -1;

// If `rows` is a range, it has all rows of `batch` or none.
void WriteEntry(int input_index, std::string_view header, const Batch& batch, RowList rows, std::string& output);

inline void WriteEntry(int input_index, const StateBlock& block, std::string& output) {
  WriteEntry(input_index, block.header, block.rows, RowList(0, block.rows.row_count), output);
}

// Throws JobError for malformed bytes.
void ReadEntries(std::string bytes, const std::function<void(int input_index, StateBlock block)>& consume);

// Returns the entries of `bytes` without the state rows outside `key_groups`.
std::string FilterStateEntries(std::string bytes, size_t key_column_count, KeyGroupRange key_groups);

}  // namespace lockstep
