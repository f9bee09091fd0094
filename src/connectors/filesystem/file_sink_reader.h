#pragma once

#include <memory>

#include "connectors/filesystem/file_sink_options.h"
#include "connectors/sink_reader.h"

namespace lockstep {

// Performs no I/O.
std::unique_ptr<SinkReader> CreateFileSinkReader(std::shared_ptr<const FileSinkOptions> options);

}  // namespace lockstep
