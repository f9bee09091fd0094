#pragma once

#include <functional>

#include "connectors/sink_encoder.h"
#include "formats/format.h"

// A table with PARTITIONED BY has each row, without its partition columns, under a directory such as "day=1/hour=2/".
namespace lockstep {

struct FilePartitioning {
  Schema key_columns;  // Empty for a table without partitions.
  std::vector<int> key_indexes;
  Schema payload_columns;
  std::vector<int> payload_indexes;
  std::string default_name;  // For NULL and the empty string.
  int64_t max_directory_size = INT64_MAX;
  bool is_on_s3 = false;

  // With `is_on_s3`, replaces each byte of `directory` that is not part of a UTF-8 sequence by %XX.
  std::string EscapeDirectory(std::string_view directory) const;
  // Returns the value of a key column for the file at `path`. Throws JobError if it is missing or invalid.
  Value ParseKeyValue(std::string_view table_name, const std::string& path, const Field& column) const;
};

// Throws PlanError.
FilePartitioning ReadFilePartitioning(OptionReader& options, bool is_source = false);

// The encoder stages pairs of a directory and of what `encoder` returns for its rows.
std::unique_ptr<SinkEncoder> CreatePartitioningEncoder(FilePartitioning partitioning,
                                                       std::unique_ptr<SinkEncoder> encoder);

using StagedPartitionConsumer = std::function<void(std::string_view directory, std::string_view bytes)>;

// Without partitions, all of `staged_bytes` belong to the directory "".
void ForEachStagedPartition(std::string_view staged_bytes, bool is_partitioned, const StagedPartitionConsumer& consume);

// Returns the unescaped column names and values of a partition's directory.
std::vector<std::pair<std::string, std::string>> ParsePartitionDirectory(const std::string& directory);

}  // namespace lockstep
