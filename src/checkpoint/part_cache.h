#pragma once

#include <memory>

#include "store/object_store.h"

namespace lockstep {

// Keeps the most recent part objects, up to `max_bytes`, in memory. A node then publishes its output and restores its
// own state without a request, and reads another node's part with one request instead of one for each block. Part keys
// are never reused, so an entry cannot be stale.
std::shared_ptr<ObjectStore> CreatePartCache(std::shared_ptr<ObjectStore> store, size_t max_bytes);

}  // namespace lockstep
