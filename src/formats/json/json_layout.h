#pragma once

#include <span>
#include <vector>

#include "formats/json/json_value_reader.h"

namespace lockstep {

// The text between the values of one record: names, punctuation and spacing. Records of one producer nearly always
// share it, so comparing it replaces tokenizing and name lookup. Not thread-safe.
class JsonLayout {
 public:
  // Learns from a record that JsonValueReader has read. The fields of `leaves` outlive the layout.
  JsonLayout(std::string_view payload, std::span<const JsonLeaf> leaves, size_t column_count);

  // Decodes the records of `tile` that have this layout, and appends the rows of the others to `failed_rows`.
  void Decode(RecordTile& tile, JsonValueReader& reader, std::vector<uint32_t>& failed_rows);

 private:
  static constexpr size_t kMaxLiteralSize = 32;

  // Literal text, usually followed by a value.
  struct Step {
    char literal[kMaxLiteralSize] = {};
    size_t literal_size = 0;
    bool has_value = false;
    JsonField* field = nullptr;
    ScalarReader validator;  // Unless there is a field.
  };

  static void MatchLiteral(const Step& step, RecordTile& tile, std::vector<uint32_t>& failed_rows);
  void AddLiteral(std::string_view text);

  std::vector<Step> steps_;
  std::vector<size_t> missing_columns_;
};

}  // namespace lockstep
