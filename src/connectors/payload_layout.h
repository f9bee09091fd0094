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

}  // namespace lockstep
