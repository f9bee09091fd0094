#pragma once

#include <cstring>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "formats/format.h"

namespace lockstep {

using OptionMap = std::map<std::string, std::string>;

// The keys of `options` have no prefix.
inline std::shared_ptr<const Format> MakeFormat(const std::string& name, const Schema& schema,
                                                const OptionMap& options = {}) {
  TableDefinition table{.name = "events", .physical_columns = schema};
  for (const auto& [key, value] : options) table.options[key].value = value;
  OptionReader reader(table);
  std::shared_ptr<const Format> format = CreateFormat(name, "", schema, reader);
  reader.RefuseUnknownOptions();
  return format;
}

inline std::vector<FieldPath> ListColumns(const Schema& schema) {
  std::vector<FieldPath> fields(schema.size());
  for (size_t index = 0; index < schema.size(); ++index) fields[index] = {static_cast<int>(index)};
  return fields;
}

// Each payload is in an allocation of its own with exactly the promised padding, so that a sanitizer reports any read
// beyond that. The padding repeats `filler`.
class PaddedRecords {
 public:
  explicit PaddedRecords(const std::vector<std::string>& payloads, const std::string& filler = "7") {
    for (const std::string& payload : payloads) {
      char* bytes = buffers_.emplace_back(new char[payload.size() + Record::kPadding]).get();
      payload.copy(bytes, payload.size());
      for (size_t index = 0; index < Record::kPadding; ++index)
        bytes[payload.size() + index] = filler[index % filler.size()];
      records_.push_back({{bytes, payload.size()}, static_cast<int64_t>(records_.size())});
    }
  }

  std::span<const Record> get() const { return records_; }

 private:
  std::vector<std::unique_ptr<char[]>> buffers_;
  std::vector<Record> records_;
};

inline std::vector<std::string> EncodePayloads(Encoder& encoder, const Batch& rows) {
  std::string output;
  std::vector<size_t> row_ends;
  encoder.Encode(rows, "", output, row_ends);
  std::vector<std::string> payloads;
  size_t start = 0;
  for (const size_t end : row_ends) {
    payloads.push_back(output.substr(start, end - start));
    start = end;
  }
  return payloads;
}

}  // namespace lockstep
