#pragma once

#include <string>

#include "common/environment.h"
#include "common/store_time.h"

namespace lockstep {

// Reads the clock of the store at `location` now and then every minute, and extrapolates it with the monotonic clock.
// That is the clock of the first S3 server, or of the directory's file server. Does not block. `environment` must run
// until the process exits.
StoreTimeGetter StartStoreClock(const std::string& location, Environment& environment);

}  // namespace lockstep
