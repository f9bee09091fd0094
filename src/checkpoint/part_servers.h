#pragma once

#include "store/object_store.h"

namespace lockstep {

// Throws JobError if an empty server takes the place of one to which release 0.2.0 has written a part of a job's last
// checkpoint. It must precede the first write to `store`, which records its list of servers. Blocks.
void CheckPartServers(ObjectStore& store);

}  // namespace lockstep
