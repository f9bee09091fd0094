#pragma once

#include <memory>

#include "common/environment.h"
#include "store/object_store.h"
#include "store/store_error.h"

namespace lockstep {

// Returns a store that repeats a call after a TransientError, for about a second and a half, and then throws
// StoreUnavailableError. `environment` must outlive it.
std::shared_ptr<ObjectStore> CreateRetryingStore(std::shared_ptr<ObjectStore> store, Environment& environment);

}  // namespace lockstep
