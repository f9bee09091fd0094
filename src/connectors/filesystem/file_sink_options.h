#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "connectors/filesystem/file_partitioning.h"
#include "connectors/filesystem/partition_commit.h"
#include "store/object_store.h"

namespace lockstep {

struct RollingPolicy {
  uint64_t file_size = uint64_t{128} << 20;
  int64_t rollover_interval_ms = 0;
};

struct FileSinkOptions {
  std::shared_ptr<ObjectStore> store;
  std::string description;  // For messages: the path and the table.
  std::string directory;    // See SinkProperties.
  std::string extension;
  FilePartitioning partitioning;
  std::shared_ptr<const Format> format;
  std::optional<RollingPolicy> rolling_policy;
  std::optional<PartitionCommitPolicy> commit_policy;
  bool is_on_s3 = false;
  bool has_partition_path = false;  // The last component of the path has the form NAME=VALUE.

  bool is_partitioned() const { return !partitioning.key_columns.empty(); }
};

// Throws PlanError. Performs no I/O.
FileSinkOptions ReadFileSinkOptions(OptionReader& options, std::shared_ptr<ObjectStore> store);

// Throws JobError unless `bytes`, which are staged rows or their end, can follow the sink's file header. Avro blocks
// end with the header's sync marker, which depends on the schema and the codec; a BulkFormat's do likewise. `origin`
// names the bytes.
void CheckFileBlocks(const FileSinkOptions& sink, std::string_view bytes, std::string_view origin);

}  // namespace lockstep
