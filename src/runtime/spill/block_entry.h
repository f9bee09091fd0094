#pragma once

#include <functional>
#include <string>

#include "state/state_block.h"

// The stored form of a shard's state, in spill files and checkpoints. A stored block is a sequence of entries.
namespace lockstep {

// An entry holds a StateBlock, or rows for the operator input with this index that it has not processed yet.
inline constexpr int kStateEntry = -1;

void WriteEntry(int input_index, const StateBlock& block, std::string& output);

// Throws JobError for malformed bytes.
void ReadEntries(std::string bytes, const std::function<void(int input_index, StateBlock block)>& consume);

}  // namespace lockstep
