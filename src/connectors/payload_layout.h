#pragma once

#include <memory>
#include <vector>

#include "formats/format.h"

namespace lockstep {

// How some physical columns of a table are encoded: in a record of a file, or in the key or the value of a message.
struct PayloadLayout {
  std::shared_ptr<const Format> format;  // nullptr for the key of a table without a key format.
  std::vector<int> column_indexes;       // For each field of the format's schema, its physical column.
  std::shared_ptr<const BulkFormat>
      bulk_format;  // If set, the files have this format, and `format` is its text format.
};

// Returns the layout of the payloads that the SinkReader of `table` returns. Performs no I/O.
PayloadLayout DescribeSinkPayload(const TableDefinition& table);

// Whether those payloads come from files with a header, which has the schema that they need.
bool HasContainerPayloads(const TableDefinition& table);

// A format that decodes every payload of a sink, which the sink's own format may not.
struct ReadbackFormat {
  std::shared_ptr<const Format> format;
  bool reads_empty_string_as_null = false;
};

// With `accepts_missing_columns`, a payload may have been written before columns were added.
ReadbackFormat CreateReadbackFormat(TableDefinition table, bool accepts_missing_columns);

// The key or the value of a message, or the record of a file, in a format without field names.
struct PositionalPart {
  PayloadLayout part;
  bool is_undelimited = false;     // Nothing but its type tells where a value ends.
  bool reads_blank_lines = false;  // See RecordSplitter::ReadsBlankLines.
};

std::vector<PositionalPart> ListPositionalParts(const TableDefinition& table);

}  // namespace lockstep
