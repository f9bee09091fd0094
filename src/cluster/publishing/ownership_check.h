#pragma once

#include <memory>

#include "checkpoint/checkpoint.pb.h"
#include "common/environment.h"
#include "store/object_store.h"

namespace lockstep {

// Returns a thread-safe task that blocks until a read of the log that began after the call has confirmed the attempt of
// `job`, or throws TransientError. Concurrent calls share their reads, because all sinks of a node ask at once.
// `environment` must outlive the task.
Task CreateOwnershipCheck(std::shared_ptr<ObjectStore> store, Environment& environment, const proto::JobRecord& job);

}  // namespace lockstep
