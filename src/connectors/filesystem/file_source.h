#pragma once

#include "connectors/connector_context.h"
#include "connectors/record_skips.h"

namespace lockstep {

// The source of the 'filesystem' connector (docs/files.md). Each visible file under its path is one bounded partition,
// indexed in the byte order of relative paths.
std::shared_ptr<const Source> CreateFileSource(const ConnectorContext& context);

// Returns the name under which 'scan.skip.records' lists the offsets of `partition`, for a table of any connector.
std::string GetSkipName(const TableDefinition& table, const PartitionInfo& partition);

// Clears RecordNumbering::continues_after_syntax_error of a file that the job has not read.
void SetLegacyRecordBoundaries(PartitionInfo& partition);

// Moves all entries for `partition` to its GetSkipName, if `source` reads files. See ConvertSkips in file_skips.h.
void ConvertFileSkips(const Source& source, int partition_index, const PartitionInfo& partition, RecordSkips& skips);

}  // namespace lockstep
