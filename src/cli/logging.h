#pragma once

#include <spdlog/common.h>

#include <string>

namespace lockstep {

// Makes the default logger write lines of text to the standard error.
void EnableTextLogs();

// Makes the default logger write one JSON object per line. Call it before other threads log.
void EnableJsonLogs();

bool HasJsonLogs();

// Writes a command's outcome to the standard error, whatever the log level: as a plain line, or as a JSON log record.
void PrintOutcome(spdlog::level::level_enum level, const std::string& message);

}  // namespace lockstep
