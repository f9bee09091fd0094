#pragma once

#include "connectors/connector_context.h"
#include "connectors/filesystem/file_content.h"

// A filesystem table whose files are named TOPIC+PARTITION+START_OFFSET, as Kafka Connect writes them. Its partitions
// and offsets are those of the topics, so a live job's overrides and skips apply to it (docs/files.md).
namespace lockstep {

bool IsConnectArchive(const TableDefinition& table);

std::shared_ptr<const Source> CreateConnectArchiveSource(const ConnectorContext& context);

// The descriptor of one of its partitions. An empty text is a partition without files.
struct ArchiveDescriptor {
  static ArchiveDescriptor Parse(const std::string& text);
  std::string ToString() const;

  // Every checkpoint repeats the descriptor, so it does not list the files.
  size_t file_count = 0;
  uint64_t name_hash = 0;
  int64_t start_offset = 0;
  ObjectPathStyle path_style = ObjectPathStyle::kLocation;
};

}  // namespace lockstep
