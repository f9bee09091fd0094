#pragma once

#include "formats/json/json_field.h"
#include "formats/json/json_parser.h"
#include "formats/value_packer.h"

namespace lockstep {

// Converts the JSON of a ROW, an ARRAY or a MAP to the packed form in one pass. It validates the fields that are not
// `is_packed`, and writes NULL for them. It predicts each member's name from the last object of its ROW. Not
// thread-safe.
class JsonPacker {
 public:
  // `parser` outlives it, and reads the scalars that have an unusual spelling.
  JsonPacker(JsonParser& parser, bool fails_on_missing_field)
      : parser_(parser), fails_on_missing_field_(fails_on_missing_field) {}

  // Each returns the end of the value at `text`, or nullptr unless it is a valid container without a repeated name.
  // Pack stores it in `row` of the field's column.
  const char* Pack(JsonField& field, const char* text, const char* end, uint32_t row);
  const char* Validate(JsonField& field, const char* text, const char* end);

  // Pack for each cursor of `tile`.
  void PackTile(JsonField& field, const RecordTile& tile, RecordTile::Positions& value_ends);

 private:
  const char* PackWithoutStoring(JsonField& field, const char* text, const char* end, uint32_t row);
  template <bool InlinesRow>
  PackCursor PackValue(JsonField& field, PackCursor cursor, const char* end);
  PackCursor PackContainer(JsonField& field, PackCursor cursor, const char* end);
  PackCursor PackRow(JsonField& field, PackCursor cursor, const char* end);
  PackCursor PackArray(JsonField& element, PackCursor cursor, const char* end);
  PackCursor PackMap(JsonField& field, PackCursor cursor, const char* end);
  PackCursor PackUnusualValue(JsonField& field, PackCursor cursor, const char* end);
  const char* LearnMemberPrefix(const JsonField& field, const char* text, const char* end,
                                JsonField::MemberPrefix& prefix);

  JsonParser& parser_;
  const bool fails_on_missing_field_;
  ValuePacker output_;
  OutputBuffer text_;
};

}  // namespace lockstep
