#pragma once

#include <vector>

#include "formats/json/json_field.h"
#include "formats/output_buffer.h"

namespace lockstep {

// Converts the JSON of a ROW, an ARRAY or a MAP to the form of WriteValue, without building a Value. Not thread-safe.
class JsonSerializer {
 public:
  explicit JsonSerializer(bool fails_on_missing_field) : fails_on_missing_field_(fails_on_missing_field) {}

  // Stores the value at `text` in `row` of the column of `field`, and returns its end. Returns nullptr if any part is
  // malformed or has an unusual spelling, or if a name is repeated.
  const char* Serialize(JsonField& field, const char* text, const char* end, uint32_t row);

 private:
  // The bytes in `output_` of a ROW's field, or of a MAP's key and value.
  struct Member {
    size_t rank = 0;
    size_t begin = 0;
    size_t end = 0;
  };

  const char* AppendValue(JsonField& field, const char* text, const char* end);
  const char* AppendScalar(JsonField& field, const char* text, const char* end);
  const char* AppendString(const char* text, const char* end);
  const char* AppendRow(JsonField& field, const char* text, const char* end);
  const char* AppendArray(JsonField& element, const char* text, const char* end);
  const char* AppendMap(JsonField& element, const char* text, const char* end);
  std::string_view GetKey(const Member& entry) const;
  size_t BeginContainer();
  void FinishContainer(size_t header, size_t value_count, size_t first_member);

  const bool fails_on_missing_field_;
  std::vector<Member> members_;  // Of all open containers.
  OutputBuffer output_;
  OutputBuffer text_;
};

}  // namespace lockstep
