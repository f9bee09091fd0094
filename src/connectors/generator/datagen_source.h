#pragma once

#include "connectors/connector_context.h"

namespace lockstep {

// The 'datagen' connector (docs/datagen.md). A value depends only on the options, its column's name and its offset.
std::shared_ptr<const Source> CreateDatagenSource(const ConnectorContext& context);

}  // namespace lockstep
