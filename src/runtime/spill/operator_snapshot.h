#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <memory>
#include <vector>

#include "native/operator.h"
#include "runtime/snapshot.h"
#include "runtime/spill/state_memory.h"

namespace lockstep {

// The ids of an operator instance's blocks in the node's last snapshot, or in its restored checkpoint.
struct StoredBlockIds {
  absl::flat_hash_map<uint64_t, uint64_t> written_ids;  // By the instance's own ids.
  absl::flat_hash_set<uint64_t> restored_ids;
};

// Returns the blocks of a snapshot of `instance`, which may reuse those of `stored_ids`. Updates `stored_ids`.
std::vector<SnapshotBlock> SnapshotOperator(Operator& instance, const std::shared_ptr<StateMemory>& memory,
                                            StoredBlockIds& stored_ids);

}  // namespace lockstep
