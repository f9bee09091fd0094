#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace lockstep {

enum class TypeKind : uint8_t {
  kNull,
  kBoolean,
  kTinyInt,
  kSmallInt,
  kInt,
  kBigInt,
  kFloat,
  kDouble,
  kDecimal,
  kString,
  kBytes,
  kDate,          // Days since 1970.
  kTime,          // Milliseconds since midnight.
  kTimestamp,     // Wall-clock time, counted as if in UTC.
  kTimestampLtz,  // An instant.
  kIntervalMonths,
  kIntervalMillis,
  kRow,
  kArray,
  kMap,
};

struct Field;

// A Flink SQL type.
struct DataType {
  TypeKind kind = TypeKind::kNull;
  int precision = 0;          // DECIMAL: digits. TIME and TIMESTAMP: fraction digits. Otherwise 0.
  int scale = 0;              // DECIMAL only.
  std::vector<Field> fields;  // ROW: its fields. ARRAY: the element. MAP: the key and the value.

  bool IsInteger() const { return kind >= TypeKind::kTinyInt && kind <= TypeKind::kBigInt; }
  bool IsFloatingPoint() const { return kind == TypeKind::kFloat || kind == TypeKind::kDouble; }
  bool IsNumeric() const { return kind >= TypeKind::kTinyInt && kind <= TypeKind::kDecimal; }
  bool IsTimestamp() const { return kind == TypeKind::kTimestamp || kind == TypeKind::kTimestampLtz; }
  bool IsNested() const { return kind >= TypeKind::kRow; }

  // Returns the type as SQL text.
  std::string ToString() const;

  bool operator==(const DataType& other) const;
};

struct Field {
  std::string name;
  DataType type;
  // As a table declares it. Only Avro's encoding depends on it, so it is not part of the type's identity.
  bool is_not_null = false;

  bool operator==(const Field& other) const { return name == other.name && type == other.type; }
};

using Schema = std::vector<Field>;

}  // namespace lockstep
