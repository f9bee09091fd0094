#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "connectors/source.h"
#include "plan/option_reader.h"

namespace lockstep {

// What a connector's factory reads. It is valid only during the factory's call, which performs no I/O and throws
// PlanError for an invalid option. Options that the factory does not read are refused afterwards.
struct ConnectorContext {
  const TablePtr& table;
  OptionReader& options;
  const std::map<std::string, TableOption>& settings;  // From the job's SET statements.
  const std::filesystem::path& working_directory;
};

// Reads 'scan.watermark.idle-timeout', whose default is the setting 'table.exec.source.idle-timeout', and
// 'scan.watermark.outlier-threshold'. Accepts Flink's other 'scan.watermark.' options, which only tune its schedule.
WatermarkOptions ReadWatermarkOptions(const ConnectorContext& context);

}  // namespace lockstep
