#include "formats/json/json_value_reader.h"

#include "formats/json/json_string.h"
#include "formats/unpaired_surrogates.h"

// Every position that is passed on is at most the record's end, so that the padding covers each load.
namespace lockstep {
namespace {

// The parser decides about deeper records.
constexpr size_t kMaxDepth = 64;

JsonOptions MakeStrict(JsonOptions options) {
  options.ignores_parse_errors = false;
  return options;
}

LOCKSTEP_INLINE inline const char* SkipWhitespace(const char* text, const char* end) {
  while (*text <= ' ' && text < end && IsJsonWhitespace(*text)) [[unlikely]] {
    ++text;
  }
  return text;
}

// Skips whitespace and, if it is next, `character` with the whitespace after it.
LOCKSTEP_INLINE inline bool Consume(char character, const char*& text, const char* end) {
  if (*text != character) text = SkipWhitespace(text, end);
  if (*text != character || text == end) return false;
  text = SkipWhitespace(text + 1, end);
  return true;
}

// Reads the members of the object or array that opens at `text`, each with `read_member(position)`.
template <typename ReadMember>
LOCKSTEP_INLINE inline const char* ReadMembers(const char* text, const char* end, const ReadMember& read_member) {
  const char closer = *text == '{' ? '}' : ']';
  text = SkipWhitespace(text + 1, end);
  if (*text != closer) {
    do {
      text = read_member(text);
      if (text == nullptr) return nullptr;
    } while (Consume(',', text, end));
  }
  return text < end && *text == closer ? text + 1 : nullptr;
}

bool StartsWith(const char* text, const char* end, std::string_view literal) {
  return std::string_view(text, end).starts_with(literal);
}

}  // namespace

JsonValueReader::JsonValueReader(const Schema& schema, const std::vector<FieldPath>& fields, const JsonOptions& options)
    : row_type_{.kind = TypeKind::kRow, .fields = schema},
      fails_on_missing_field_(options.fails_on_missing_field),
      root_("", row_type_, {}, fields, options.uses_iso_8601),
      parser_(schema, MakeStrict(options)) {}

void JsonValueReader::Bind(std::span<Column> columns) {
  columns_ = columns;
  root_.Bind(columns);
}

bool JsonValueReader::ReadRecord(std::string_view payload, uint32_t row, std::vector<JsonLeaf>* leaves) {
  const char* end = payload.data() + payload.size();
  const char* text = SkipWhitespace(end - payload.size(), end);
  leaves_ = leaves;
  const bool is_read = text < end && *text == '{' && ReadObject(root_, text, end, row) != nullptr;
  leaves_ = nullptr;
  return is_read;
}

LOCKSTEP_INLINE inline const char* JsonValueReader::ReadMember(JsonField* field, const char* text, const char* end,
                                                               uint32_t row) {
  if (field != nullptr) {
    const char* value_end = VisitScalarKind(field->reader.kind(), [&]<ScalarKind Kind>() LOCKSTEP_INLINE {
      return ReadUsualJsonValue<Kind>(field->reader, text, end, row);
    });
    if (value_end != nullptr && value_end < end && *value_end != '.' && (*value_end | 0x20) != 'e') return value_end;
  }
  return ReadValue(field, text, end, row);
}

const char* JsonValueReader::ReadObject(JsonField& field, const char* text, const char* end, uint32_t row) {
  const uint64_t object_id = ++object_count_;
  size_t found_count = 0;
  ++depth_;
  const char* object_end = RunVectorized([&, text, end, row]() LOCKSTEP_INLINE {
    return ReadMembers(text, end, [&](const char* position) LOCKSTEP_INLINE -> const char* {
      if (*position != '"' || position == end) return nullptr;
      const char* name = position + 1;
      position = FindPlainStringEnd(name, end);
      if (position >= end) return nullptr;
      size_t name_size = position - name;
      if (*position++ != '"') [[unlikely]] {
        position = DecodeJsonString(name, end, text_);
        if (position == nullptr) return nullptr;
        name_size = text_.size();
        name = text_.Reserve(Record::kPadding) - name_size;
      }
      JsonField* child = field.FindChild(name, name_size);
      if (!Consume(':', position, end)) return nullptr;
      if (child != nullptr) {
        if (std::exchange(child->last_object_id, object_id) == object_id) return nullptr;
        ++found_count;
      }
      const size_t leaf_count = leaves_ == nullptr ? 0 : leaves_->size();
      const char* value_end = ReadMember(child, position, end, row);
      if (leaves_ != nullptr && leaves_->size() == leaf_count) leaves_->push_back({child, position, value_end});
      return value_end;
    });
  });
  --depth_;
  if (object_end == nullptr || found_count == field.children.size()) return object_end;
  if (fails_on_missing_field_) return nullptr;
  if (field.column_count == 0) return object_end;
  for (const JsonField& child : field.children) {
    if (child.column_count > 0 && child.last_object_id != object_id) SetNull(child, row);
  }
  return object_end;
}

const char* JsonValueReader::ReadValue(JsonField* field, const char* text, const char* end, uint32_t row) {
  if (text == end || IsJsonWhitespace(*text) || depth_ >= kMaxDepth) return nullptr;
  if (field == nullptr) return SkipValue(text, end);
  if (StartsWith(text, end, "null")) {
    SetNull(*field, row);
    return text + 4;
  }
  if (*text == '"') return ReadString(*field, text, end, row);
  if (field->reader.column() == nullptr) {
    const TypeKind kind = field->type->kind;
    if (kind == TypeKind::kRow && *text == '{') return ReadObject(*field, text, end, row);
    if ((kind == TypeKind::kArray && *text == '[') || (kind == TypeKind::kMap && *text == '{')) {
      return ReadCollection(&field->children.back(), text, end);
    }
  }
  return ReadWithParser(*field, text, end, row);
}

const char* JsonValueReader::ReadString(JsonField& field, const char* text, const char* end, uint32_t row) {
  if (field.reader.kind() == ScalarKind::kString) {
    const char* string_end = DecodeJsonString(text + 1, end, text_, /*accepts_surrogates=*/false);
    const size_t size = text_.size();
    field.reader.StoreString(text_.Reserve(Record::kPadding) - size, size, row);
    return string_end;
  }
  // Many producers quote 64-bit integers and decimals.
  const char* quote =
      VisitScalarKind(field.reader.kind(), [&]<ScalarKind Kind>() { return field.reader.Read<Kind>(text + 1, row); });
  if (quote != nullptr && quote < end && *quote == '"') return quote + 1;
  return ReadWithParser(field, text, end, row);
}

const char* JsonValueReader::ReadWithParser(JsonField& field, const char* text, const char* end, uint32_t row) {
  Value value;
  const char* value_end = parser_.ParseValue({text, end}, *field.type, kMaxDepth, value);
  if (value_end == nullptr || ContainsSurrogate(value, *field.type)) return nullptr;
  if (value.IsNull()) {
    SetNull(field, row);
  } else if (Column* column = field.reader.column()) {
    column->SetValue(row, value);
  }
  return value_end;
}

// Validates an array or an object whose values are all `element`, or are anything if that is nullptr.
const char* JsonValueReader::ReadCollection(JsonField* element, const char* text, const char* end) {
  const bool is_object = *text == '{';
  std::vector<JsonLeaf>* leaves = std::exchange(leaves_, nullptr);
  ++depth_;
  const char* collection_end = ReadMembers(text, end, [&](const char* position) -> const char* {
    if (is_object) {
      position = *position == '"' && position < end ? SkipString(position, end) : nullptr;
      if (position == nullptr || !Consume(':', position, end)) return nullptr;
    }
    return ReadMember(element, position, end, 0);
  });
  --depth_;
  leaves_ = leaves;
  return collection_end;
}

const char* JsonValueReader::SkipValue(const char* text, const char* end) {
  if (*text == '"') return SkipString(text, end);
  if (*text <= '9') return FindJsonNumberEnd(text, end);
  if (*text == '{' || *text == '[') return ReadCollection(nullptr, text, end);
  if (StartsWith(text, end, "false")) return text + 5;
  return StartsWith(text, end, "true") || StartsWith(text, end, "null") ? text + 4 : nullptr;
}

const char* JsonValueReader::SkipString(const char* text, const char* end) {
  const char* special = FindPlainStringEnd(text + 1, end);
  if (special >= end) return nullptr;
  return *special == '"' ? special + 1 : DecodeJsonString(special, end, text_);
}

void JsonValueReader::SetNull(const JsonField& field, uint32_t row) {
  for (size_t index = 0; index < field.column_count; ++index) SetNull(field.first_column + index, row);
}

void JsonValueReader::ClearNulls(std::span<const uint32_t> rows) {
  if (!std::exchange(has_set_null_, false) || rows.empty()) return;
  for (Column& column : columns_) {
    if (column.nulls() == nullptr) continue;
    uint8_t* nulls = column.GetMutableNulls();
    for (const uint32_t row : rows) nulls[row] = 0;
  }
}

}  // namespace lockstep
