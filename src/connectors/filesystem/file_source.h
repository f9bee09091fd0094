#pragma once

#include "connectors/connector_context.h"

namespace lockstep {

// The source of the 'filesystem' connector (docs/files.md). Each visible file under its path is one bounded partition,
// indexed in the byte order of relative paths.
std::shared_ptr<const Source> CreateFileSource(const ConnectorContext& context);

// Whether the descriptor of the file gives offsets to blank lines because of the job's used columns.
bool HasBlankLineOffsets(const PartitionInfo& partition);

}  // namespace lockstep
