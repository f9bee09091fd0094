#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "types/batch.h"

namespace lockstep {

// An immutable part of an operator's state, and the unit of incremental checkpoints and of spilling.
struct StateBlock {
  // The operator's own description of the rows. Every restored shard receives it, even if it receives no row.
  std::string header;
  // The leading columns are the key by which the operator's input is distributed, so that the runtime can divide the
  // rows by key group. It must not point to memory that the operator later changes. Up to about 65,536 rows.
  Batch rows;
};

// Receives a snapshot: a sequence of blocks, each with an id that is unique within the operator instance.
class StateWriter {
 public:
  virtual ~StateWriter() = default;

  // Adds the block with this id from the instance's previous snapshot. Returns false if that is not possible, as after
  // a restore or when stored blocks are being compacted; the caller then writes the content with Add.
  virtual bool Reuse(uint64_t block_id) = 0;

  // A block whose content differs from the previous snapshot's may keep its id.
  virtual void Add(uint64_t block_id, StateBlock block) = 0;

  // Like Add, but the writer may call `create_block` later, on any thread, even after the operator is destroyed.
  virtual void AddDeferred(uint64_t block_id, const std::function<StateBlock()>& create_block) {
    Add(block_id, create_block());
  }
};

}  // namespace lockstep
