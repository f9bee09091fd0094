#pragma once

#include "connectors/connector_context.h"

namespace lockstep {

// The 'vireo-generator' connector (docs/files.md): a bounded, replayable source of the JSON that `lockstep generate`
// writes. With 'real-time' it reads the system clock and starts a thread, so the simulator cannot use that option.
std::shared_ptr<const Source> CreateGeneratorSource(const ConnectorContext& context);

}  // namespace lockstep
