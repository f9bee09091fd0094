#pragma once

#include "connectors/connector_context.h"
#include "connectors/record_skips.h"

namespace lockstep {

// The source of the 'filesystem' connector (docs/files.md). Each visible file under its path is one bounded partition,
// indexed in the byte order of relative paths.
std::shared_ptr<const Source> CreateFileSource(const ConnectorContext& context);

// Returns the name under which 'scan.skip.records' lists the offsets of `partition`, for a table of any connector.
std::string GetSkipName(const TableDefinition& table, const PartitionInfo& partition);

// Returns the entry that skips the record at `offset`, for a source of any connector. Blocks: it reads a file that far.
SkipEntry MakeSkipEntry(const Source& source, int partition_index, const PartitionInfo& partition, int64_t offset);

// Returns the entries for `partition` that lack a content hash, if it is a CSV file, whose offsets depend on options.
std::vector<SkipEntry> ListAmbiguousSkipEntries(const Source& source, const PartitionInfo& partition);

// Returns the end of an error message: what those `entries` list, and their replacements. Blocks.
std::string DescribeSkipReplacements(const Source& source, int partition_index, const PartitionInfo& partition,
                                     std::vector<SkipEntry> entries);

// Moves all entries for `partition` to its GetSkipName, if `source` reads files. See ConvertSkips in file_skips.h.
void ConvertFileSkips(const Source& source, int partition_index, const PartitionInfo& partition, RecordSkips& skips);

}  // namespace lockstep
