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
  std::string unexpanded_value;  // As written, if `value` has replaced a reference in it. Otherwise empty.
};

// Returns `option` with each ${env:NAME} replaced by that environment variable, and each ${file:PATH} by that file's
// text without its final line ends. Throws PlanError if one is missing.
TableOption ExpandReferences(const std::string& key, const TableOption& option);

// A column that a connector provides or accepts outside the record's payload.
struct MetadataColumn {
  std::string name;
  std::string key;
  DataType type;
  bool is_virtual = false;
};

// A table's index in its plan, by which positions, state and staged output refer to it. A new job numbers its tables in
// the order of their declarations, and each keeps its id through all edits (job_change/table_ids.h).
using TableId = int;

// A CREATE TABLE statement. Its stored row is the physical columns followed by the metadata columns; the binder inlines
// computed columns.
struct TableDefinition {
  // Unique in its plan. Fingerprints, the audit trail and the progress of Kafka sinks contain it, so it changes only
  // with `declared_name`.
  std::string name;
  TableId table_index = 0;
  SqlLocation location;
  Schema physical_columns;
  std::vector<MetadataColumn> metadata_columns;
  ExpressionPtr watermark;  // A timestamp over the stored row, or nullptr.
  std::map<std::string, TableOption> options;
  TimeZone time_zone;        // The job's zone.
  ExpressionPtr event_time;  // Over the stored row; nullptr without a watermark.
  // Its rank among the tables that the SQL declares. It is -1 for the entry of an id without a declaration.
  int declaration_index = -1;
  std::string source_digest;  // Of the text that its columns and expressions are compiled from.
  std::string declared_name;  // As its CREATE TABLE statement writes it.
  std::string hint_suffix;    // "_" and a digest of the OPTIONS hint that declares it, or empty.

  // In a compiled plan: whether it reuses the name of a dropped or hidden table.
  bool IsRedeclared() const { return name != declared_name + hint_suffix; }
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
