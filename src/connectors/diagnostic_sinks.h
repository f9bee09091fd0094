#pragma once

#include <filesystem>
#include <memory>

#include "connectors/sink.h"
#include "plan/option_reader.h"

namespace lockstep {

// 'connector' = 'print': writes each checkpoint's rows to the standard output as JSON lines. It keeps no record of
// them, so a recovery may print a checkpoint's rows again.
std::shared_ptr<const Sink> CreatePrintSink(OptionReader& options, const std::filesystem::path& working_directory);

// 'connector' = 'blackhole': discards rows without encoding them.
std::shared_ptr<const Sink> CreateBlackholeSink(OptionReader& options, const std::filesystem::path& working_directory);

}  // namespace lockstep
