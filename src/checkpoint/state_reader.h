#pragma once

#include <memory>
#include <span>

#include "checkpoint/stored_state.h"
#include "runtime/snapshot.h"

namespace lockstep {

// One node's share of a checkpoint: for its engine, and for the writer of its parts.
struct OpenedCheckpoint {
  RestoredState restored;
  StoredState stored;
};

// Reads the indexes of the parts that overlap `key_groups`. Blocks are read when their loaders are called. Blocks, and
// throws JobError for a missing or corrupt object.
OpenedCheckpoint OpenCheckpoint(const std::shared_ptr<ObjectStore>& store, const proto::Manifest& manifest,
                                std::span<const KeyGroupRange> key_groups);

}  // namespace lockstep
