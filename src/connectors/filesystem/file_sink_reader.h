#pragma once

#include <memory>

#include "connectors/filesystem/file_sink_options.h"
#include "connectors/sink_reader.h"

namespace lockstep {

// Calls `consume` with the payload of each row in a sink's file. An empty file, such as a success file, has none.
// Throws JobError, with `file_name`, for a damaged file.
void ReadFileRecords(const Format& format, std::string_view file_name, std::string_view content,
                     const PayloadConsumer& consume);

// Performs no I/O.
std::unique_ptr<SinkReader> CreateFileSinkReader(std::shared_ptr<const FileSinkOptions> options);

}  // namespace lockstep
