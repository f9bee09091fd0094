#pragma once

#include <span>
#include <vector>

#include "formats/json/json_field.h"
#include "formats/json/json_parser.h"
#include "formats/record_tile.h"

namespace lockstep {

// Returns the first quote, backslash or byte outside ASCII from `text`, or a position at or after `end`.
LOCKSTEP_INLINE inline const char* FindPlainStringEnd(const char* text, const char* end) {
  constexpr int kWidth = 32;
  for (;; text += kWidth) {
    const uint64_t special = ByteBlock<kWidth>(text).FindBelowOrAnyOf(0, '"', '\\');
    if (special != 0) return text + std::countr_zero(special);
    if (text + kWidth >= end) return end;
  }
}

// Reads the usual spelling of a JSON value of `Kind` at `text`, which is not past `end`. Returns its end, which the
// caller checks against `end`, or nullptr.
template <ScalarKind Kind>
LOCKSTEP_INLINE inline const char* ReadUsualJsonValue(ScalarReader& reader, const char* text, const char* end,
                                                      uint32_t row) {
  if constexpr (Kind == ScalarKind::kString || Kind == ScalarKind::kTimestamp) {
    if (*text++ != '"') return nullptr;
    const char* quote = Kind == ScalarKind::kString ? FindPlainStringEnd(text, end) : reader.Read<Kind>(text, row);
    if (quote == nullptr || quote >= end || *quote != '"') return nullptr;
    if constexpr (Kind == ScalarKind::kString) reader.StoreString(text, quote - text, row);
    return quote + 1;
  } else {
    return reader.Read<Kind>(text, row);
  }
}

// A value in a record that is not an object with declared fields.
struct JsonLeaf {
  JsonField* field = nullptr;  // Null if it is not declared.
  const char* begin = nullptr;
  const char* end = nullptr;
};

// Reads JSON in any field order and spacing straight into columns, one record at a time. It declines what is malformed
// or has a repeated field. Not thread-safe.
class JsonValueReader {
 public:
  // `fields` are as for FastPathFactory.
  JsonValueReader(const Schema& schema, const std::vector<FieldPath>& fields, const JsonOptions& options);

  JsonField& root() { return root_; }

  void Bind(std::span<Column> columns);

  // Returns false if it declines the record. Appends the record's leaves to `leaves` unless that is nullptr.
  bool ReadRecord(std::string_view payload, uint32_t row, std::vector<JsonLeaf>* leaves);

  // Reads any spelling of the value of `field` at `text`, or skips the value if `field` is nullptr. Returns its end,
  // which is not past `end`, or nullptr.
  const char* ReadValue(JsonField* field, const char* text, const char* end, uint32_t row);

  void SetNull(size_t column_index, uint32_t row) {
    columns_[column_index].SetNull(row);
    has_set_null_ = true;
  }

  // Clears the NULL flags that an abandoned attempt has left in `rows` since the last call.
  void ClearNulls(std::span<const uint32_t> rows);

 private:
  const char* ReadMember(JsonField* field, const char* text, const char* end, uint32_t row);
  const char* ReadObject(JsonField& field, const char* text, const char* end, uint32_t row);
  const char* ReadString(JsonField& field, const char* text, const char* end, uint32_t row);
  const char* ReadWithParser(JsonField& field, const char* text, const char* end, uint32_t row);
  const char* ReadCollection(JsonField* element, const char* text, const char* end);
  const char* SkipValue(const char* text, const char* end);
  const char* SkipString(const char* text, const char* end);
  void SetNull(const JsonField& field, uint32_t row);

  const DataType row_type_;
  const bool fails_on_missing_field_;
  JsonField root_;
  JsonParser parser_;
  std::span<Column> columns_;
  std::vector<JsonLeaf>* leaves_ = nullptr;
  uint64_t object_count_ = 0;
  size_t depth_ = 0;
  bool has_set_null_ = false;
  OutputBuffer text_;
};

}  // namespace lockstep
