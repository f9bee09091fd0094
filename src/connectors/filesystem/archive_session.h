#pragma once

#include "connectors/filesystem/file_table.h"

// An archive is a table of files whose records keep Kafka's timestamps in a column.
namespace lockstep {

// Returns the field that 'scan.order.timestamp-column' names. Throws PlanError.
FieldPath ReadTimestampField(const FileTable& table, OptionReader& options);

// Returns a session whose chunks are those of `files`, with append timestamps. An invalid timestamp is a malformed
// record, even if no query reads its column.
std::unique_ptr<SourceSession> OpenArchiveSession(std::unique_ptr<SourceSession> files,
                                                  std::shared_ptr<const FileTable> table, FieldPath timestamp_field);

}  // namespace lockstep
