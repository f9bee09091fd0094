#pragma once

#include <cstdint>
#include <vector>

#include "cluster/control.pb.h"

namespace lockstep {

// Returns the manifest that follows `previous`, from the part of every node. Output up to `released_checkpoint_id` is
// published, and no longer listed.
proto::Manifest BuildManifest(const proto::Manifest& previous, const std::vector<proto::PartSaved>& parts,
                              uint64_t released_checkpoint_id, const proto::JobRecord& record);

}  // namespace lockstep
