#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "plan/logical_plan.h"

// A fingerprint is a 128-bit hash of a structure, in hexadecimal. It decides what queries share and which state they
// keep. Fingerprints are stored, so changing one needs a new kFingerprintVersion and a migration
// (migration/identity_migration.h).
namespace lockstep {

inline constexpr uint32_t kFingerprintVersion = 2;

// Hashes a sequence of values. Strings and ranges are prefixed with their length, so the encoding is injective.
class FingerprintBuilder {
 public:
  explicit FingerprintBuilder(std::string_view kind) { Add(kind); }

  template <typename... Values>
  FingerprintBuilder& Add(const Values&... values) {
    (AddValue(values), ...);
    return *this;
  }

  std::string Finish() const;

 private:
  void AddValue(const DataType& type);

  template <typename T>
  void AddValue(const T& value) {
    if constexpr (std::is_convertible_v<T, std::string_view>) {
      ByteWriter(bytes_).WriteString(value);
    } else if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
      ByteWriter(bytes_).Write(static_cast<int64_t>(value));
    } else {
      AddValue(std::size(value));
      for (const auto& element : value) AddValue(element);
    }
  }

  std::string bytes_;
};

// Identifies each column by its element of `column_fingerprints`, or by its index if that is empty.
std::string ComputeFingerprint(const Expression& expression, std::span<const std::string> column_fingerprints = {});

// Equal for two subtrees of one job only if they output the same rows. It covers no alias, location, table option,
// unused column or WATERMARK expression. A table's event time counts as one value however it is computed, so state
// survives a repair of that expression.
std::string ComputeFingerprint(const LogicalNode& node);

// Covers a query without the filters and projections above its last window or stateful operators.
std::string ComputeStateFingerprint(const LogicalNode& root);

// Covers the operators of a query with their parameters and input types, but no expression, table or time zone.
std::string ComputeStructureFingerprint(const LogicalNode& root);

// Covers the names along `path` and the type at its end.
std::string ComputeFieldFingerprint(const TableDefinition& table, const FieldPath& path);

// Identifies each field by ComputeFieldFingerprint. Returns an empty string for nullptr.
std::string HashStoredRowExpression(const ExpressionPtr& expression, const TableDefinition& table);

// Covers the table's event time and WATERMARK expressions.
std::string ComputeWatermarkFingerprint(const TableDefinition& table);

}  // namespace lockstep
