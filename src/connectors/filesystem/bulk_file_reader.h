#pragma once

#include "connectors/filesystem/file_reader.h"

namespace lockstep {

// As CreateFileReader, for a BulkFormat. A record is a row, and has an empty payload. Each chunk has `bulk_rows` with
// the columns of the format's schema that `used_columns` lists; other indexes are ignored. The reader throws JobError
// if the file's footer has changed since a row of it was consumed. `format` must outlive it.
std::unique_ptr<PartitionReader> CreateBulkFileReader(std::string table_name, int partition_index, InputFile file,
                                                      const BulkFormat& format, std::vector<int> used_columns,
                                                      const ReadPosition& position);

}  // namespace lockstep
