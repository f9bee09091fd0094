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
  TimeZone time_zone;          // The job's zone.
  ExpressionPtr event_time;    // Over the stored row; nullptr without a watermark.
  bool is_redeclared = false;  // It reuses the name of a dropped or hidden table, so `name` has a suffix.
};

using TablePtr = std::shared_ptr<const TableDefinition>;

// A column index in the stored row, followed by one index for each level to descend into: that of a ROW's field, or
// that of an ARRAY's element, from 0. A missing element is NULL.
using FieldPath = std::vector<int>;

// Returns the path that a chain of FIELD calls over a column of the stored row reads, or an empty path.
FieldPath FindFieldPath(const Expression& expression);

DataType GetFieldType(const TableDefinition& table, const FieldPath& path);

// Returns the field's qualified name, for people: two fields can have the same.
std::string FormatFieldName(const TableDefinition& table, const FieldPath& path);

// Returns the type that the step `index` of a FieldPath reaches from `parent`.
inline const DataType& GetChildType(const DataType& parent, int index) {
  return parent.fields.at(parent.kind == TypeKind::kArray ? 0 : index).type;
}

// Returns that step as SQL, with a field's name between two `quote`s.
inline std::string FormatPathStep(const DataType& parent, int index, const std::string& quote = "") {
  if (parent.kind == TypeKind::kArray) return '[' + std::to_string(index + 1) + ']';
  return '.' + quote + parent.fields.at(index).name + quote;
}

}  // namespace lockstep
