#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "common/error.h"
#include "expression/expression.h"

namespace lockstep {

struct TableOption {
  std::string value;
  SqlLocation location;
};

// A column that a connector provides or accepts outside the record's payload.
struct MetadataColumn {
  std::string name;
  std::string key;
  DataType type;
  bool is_virtual = false;
};

// A CREATE TABLE statement. Its stored row is the physical columns followed by the metadata columns; the binder inlines
// computed columns.
struct TableDefinition {
  std::string name;
  int table_index = 0;  // Rank among the job's CREATE TABLE statements.
  SqlLocation location;
  Schema physical_columns;
  std::vector<MetadataColumn> metadata_columns;
  ExpressionPtr watermark;  // A timestamp over the stored row, or nullptr.
  std::map<std::string, TableOption> options;
  TimeZone time_zone;  // The job's zone.
};

using TablePtr = std::shared_ptr<const TableDefinition>;

// A column index in the stored row, followed by one field index for each level of ROW to descend into.
using FieldPath = std::vector<int>;

}  // namespace lockstep
