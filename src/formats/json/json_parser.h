#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "formats/json/json_format.h"
#include "formats/json/json_tokenizer.h"
#include "formats/record_decoder.h"

namespace lockstep {

// The definition of JSON decoding. It consumes tokens exactly as Flink does, which decides the result when an object or
// an array stands in for a scalar. Not thread-safe.
class JsonParser final : public RecordParser {
 public:
  JsonParser(const Schema& schema, JsonOptions options);

  void Parse(std::string_view payload, std::vector<Row>& rows) override;

  // Converts the value at the start of `input` and returns its end. Returns nullptr if it is malformed, nests deeper
  // than `max_depth`, or is not consumed whole.
  const char* ParseValue(std::string_view input, const DataType& type, size_t max_depth, Value& value);

  bool has_decimal() const { return has_decimal_; }

 private:
  // Each converts the value at the current token, and leaves the tokenizer at its last token.
  Value ConvertNullable(const DataType& type);
  Value Convert(const DataType& type);
  Row ConvertRow(const DataType& type);
  Row ConvertArray(const DataType& type);
  Row ConvertMap(const DataType& type);
  std::optional<Value> ConvertScalar(const DataType& type);

  void CheckRecordEnd(std::string_view payload) const;
  void RequireToken(JsonToken token, std::string_view description);
  void AdvanceWithinRecord();
  size_t FindField(const DataType& type, std::string_view name);

  const DataType row_type_;
  const JsonOptions options_;
  const bool has_decimal_;
  absl::flat_hash_map<const DataType*, absl::flat_hash_map<std::string_view, size_t>> field_indexes_;
  JsonTokenizer tokenizer_;
};

}  // namespace lockstep
