#pragma once

#include "formats/bulk_format.h"

// The interface of src/parquet_plugin, the shared library that holds all uses of Apache Arrow.
namespace lockstep {

struct ParquetWriterOptions {
  std::string codec_name;  // In lower case.
  bool writes_int96 = true;
  int timestamp_precision = 6;  // 3, 6 or 9. See GetStoredPrecision.
  int64_t page_size = 0;
  int64_t row_group_size = 0;  // In bytes before encoding.
  bool uses_dictionaries = true;

  // Returns the fraction digits that a file has for a timestamp of `type`. Arrow's nanoseconds end in the year 2262.
  int GetStoredPrecision(const DataType& type) const {
    if (!writes_int96) return timestamp_precision;
    return type.precision > 6 ? 9 : 6;
  }
};

struct ParquetPlugin {
  std::unique_ptr<BulkReader> (*open_reader)(RandomAccessInput input, const Schema& columns,
                                             NestedNameMatch name_match);
  std::unique_ptr<BulkWriter> (*create_writer)(const Schema& columns, const ParquetWriterOptions& options,
                                               ByteConsumer consume);
};

// The name of the library's constant of that type.
inline constexpr char kParquetPluginSymbol[] = "kLockstepParquetPlugin";

}  // namespace lockstep
