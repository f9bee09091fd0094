#pragma once

#include <memory>
#include <vector>

#include "connectors/source.h"
#include "plan/option_reader.h"

// An archive is a table of files, one for each partition of a topic, whose records keep Kafka's timestamps in a column.
namespace lockstep {

// Returns the field that 'scan.order.timestamp-column' names. Throws PlanError.
std::vector<FieldPath> ReadArchiveFields(OptionReader& options);

// Returns a session whose chunks are those of `files`, with append timestamps from `fields`.
std::unique_ptr<SourceSession> OpenArchiveSession(std::unique_ptr<SourceSession> files,
                                                  std::shared_ptr<const Format> format, std::vector<FieldPath> fields);

}  // namespace lockstep
