#pragma once

#include "connectors/filesystem/file_table.h"

namespace lockstep {

inline constexpr char kOffsetColumnKey[] = "scan.archive.offset-column";
inline constexpr char kOffsetGapsKey[] = "scan.archive.offset-gaps";

struct ArchiveFile {
  std::string name;
  InputFileStatus status;
  int64_t start_offset = 0;  // No record of the file has a lower one.
  bool has_values = true;    // False for the keys or headers that Connect stores beside them.
  ObjectPathStyle path_style = ObjectPathStyle::kKey;
};

struct ArchiveOptions {
  std::shared_ptr<const FileTable> table;
  std::shared_ptr<const RecordSkips> skips;
  FieldPath timestamp_field;
  FieldPath offset_field;  // If it is empty, the offsets of each file are consecutive.
  bool allows_gaps = false;
};

// Merges the files of one partition by offset, and returns each offset once, in FileChunks. The first read calls
// `list_files`, whose result is sorted by start offset. It and `options` must outlive the reader.
std::unique_ptr<PartitionReader> CreateConnectReader(const ArchiveOptions& options, int partition_index,
                                                     std::string partition_name,
                                                     std::function<std::span<const ArchiveFile>()> list_files,
                                                     ReadPosition position);

}  // namespace lockstep
