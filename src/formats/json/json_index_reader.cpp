#include "formats/json/json_index_reader.h"

#include "formats/json/json_tile_reader.h"

namespace lockstep {
namespace {

static_assert(RecordTile::kCapacity <= 64, "the rows of a tile must have different bits in one word");

// The text between two delimiters, without the whitespace around it.
struct TextRange {
  const char* begin;
  const char* end;

  // The index guarantees that such text is one valid string.
  LOCKSTEP_INLINE bool IsQuoted() const { return *begin == '"' && end[-1] == '"'; }
};

// Navigates the index. It is copied into each loop, so that its pointers stay in registers.
struct Navigator : JsonIndex::Delimiters {
  template <bool HasSpacing = true>
  LOCKSTEP_INLINE TextRange GetText(const char* record, uint32_t before, uint32_t after) const {
    TextRange text{record + offsets[before] + 1, record + offsets[after]};
    if constexpr (!HasSpacing) return text;
    while (IsWhitespace(*text.begin)) ++text.begin;
    while (IsWhitespace(text.end[-1]) && text.end > text.begin) --text.end;
    return text;
  }

  template <typename Item>
  LOCKSTEP_INLINE TextRange GetValueText(const Item& value) const {
    return GetText(value.record, value.delimiter, FindValueEnd(value.delimiter));
  }

  template <typename Item>
  LOCKSTEP_INLINE bool IsString(const Item& value) const {
    return lengths[value.delimiter + 1] == 0 && GetText(value.record, value.delimiter, value.delimiter + 1).IsQuoted();
  }

  // Whether `value` is exactly a pair of the brackets that `opener` starts.
  template <typename Item>
  LOCKSTEP_INLINE bool IsContainer(const Item& value, char opener) const {
    const TextRange text = GetValueText(value);
    const uint32_t closer = FindValueEnd(value.delimiter) - 1;
    return *text.begin == opener && symbols[closer] == opener + 2 && text.end == value.record + offsets[closer] + 1;
  }

  // Calls `visit(name, delimiter)` with the delimiter before each value of `container`. An array has no names.
  // Returns false if its commas, colons or names are malformed.
  template <bool HasNames, bool HasSpacing = true, typename Item, typename Visit>
  LOCKSTEP_INLINE bool VisitMembers(const Item& container, const Visit& visit) const {
    uint32_t delimiter = container.delimiter;
    const uint32_t closer = delimiter + lengths[delimiter] - 1;
    if (closer == delimiter + 1) [[unlikely]] {
      if (const TextRange text = GetText(container.record, delimiter, closer); text.begin == text.end) return true;
    }
    do {
      TextRange name{};
      if constexpr (HasNames) {
        name = GetText<HasSpacing>(container.record, delimiter, delimiter + 1);
        if (symbols[++delimiter] != ':' || !name.IsQuoted()) return false;
      }
      visit(name, delimiter);
      delimiter = FindValueEnd(delimiter);
    } while (symbols[delimiter] == ',');
    return delimiter == closer;
  }

 private:
  LOCKSTEP_INLINE static bool IsWhitespace(char character) {
    return __builtin_expect(static_cast<uint8_t>(character) <= ' ', 0) && IsJsonWhitespace(character);
  }
};

}  // namespace

JsonIndexReader::JsonIndexReader(JsonValueReader& reader, bool fails_on_missing_field)
    : reader_(reader), fails_on_missing_field_(fails_on_missing_field), root_(CreateNode(reader.root())) {}

JsonIndexReader::Node JsonIndexReader::CreateNode(JsonField& field) {
  has_escaped_name_ |= field.name.find('\\') != std::string::npos;
  Node node{&field};
  for (JsonField& child : field.children) node.children.push_back(CreateNode(child));
  return node;
}

void JsonIndexReader::Decode(std::span<const Record> records, std::vector<uint32_t>& rows) {
  if (has_escaped_name_) return;
  declined_rows_ = 0;
  std::array<std::string_view, RecordTile::kCapacity> payloads;
  std::array<uint32_t, RecordTile::kCapacity> openers;
  for (size_t index = 0; index < rows.size(); ++index) payloads[index] = records[rows[index]].payload;
  index_.Build(std::span(payloads).first(rows.size()), openers.data());
  root_.values.Reset(rows.size());
  for (size_t index = 0; index < rows.size(); ++index) {
    if (openers[index] == JsonIndex::kDeclined) {
      DeclineRow(rows[index]);
    } else {
      *root_.values.end++ = {payloads[index].begin(), openers[index], rows[index]};
    }
  }
  other_members_.resize(std::max<size_t>(other_members_.size(), index_.size()));
  undeclared_values_.Reset(index_.size());
  ReadRows(root_, root_.values.GetItems());
  SkipUndeclaredValues();
  std::erase_if(rows, [&](uint32_t row) { return (declined_rows_ & MakeRowBit(row)) == 0; });
  reader_.ClearNulls(rows);
}

void JsonIndexReader::ReadValues(Node& node) {
  JsonField& field = *node.field;
  const std::span<Item> values = node.values.GetItems();
  if (values.empty()) return;
  if (!field.type->IsNested() || field.reader.column() != nullptr) return ReadScalars(field, values);

  const Navigator navigator{index_.GetDelimiters()};
  const char opener = field.type->kind == TypeKind::kArray ? '[' : '{';
  size_t container_count = 0;
  for (const Item value : values) {
    if (navigator.IsContainer(value, opener)) [[likely]] {
      values[container_count++] = {value.record, value.delimiter + 1, value.row};
    } else {
      ReadUnusualValue(&field, value);
    }
  }
  const std::span<const Item> containers = values.first(container_count);
  field.type->kind == TypeKind::kRow ? ReadRows(node, containers) : ReadCollections(node, containers);
}

void JsonIndexReader::ReadScalars(JsonField& field, std::span<const Item> values) {
  const Navigator navigator{index_.GetDelimiters()};
  if (field.reader.kind() == ScalarKind::kString && field.reader.column() == nullptr) {
    for (const Item& value : values) {
      if (!navigator.IsString(value)) ReadUnusualValue(&field, value);
    }
    return;
  }
  RecordTile tile;
  RecordTile::Positions value_ends;
  for (; !values.empty(); values = values.subspan(tile.size())) {
    tile.Reset(std::min(values.size(), RecordTile::kCapacity), [&](size_t index) {
      const TextRange text = navigator.GetValueText(values[index]);
      return RecordCursor{text.begin, text.end, values[index].row};
    });
    ReadUsualJsonValues(field.reader, tile, value_ends);
    for (size_t index = 0; index < tile.size(); ++index) {
      if (value_ends[index] != tile.ends()[index]) ReadUnusualValue(&field, values[index]);
    }
  }
}

void JsonIndexReader::ReadRows(Node& node, std::span<const Item> objects) {
  for (Node& child : node.children) child.values.Reset(objects.size() + 1);
  // `colons_` stays small, however many elements an array has.
  for (std::span<const Item> rest = objects; !rest.empty();) {
    const std::span<const Item> group = rest.first(std::min(rest.size(), RecordTile::kCapacity));
    rest = rest.subspan(group.size());
    colons_.assign((node.children.size() + 1) * group.size(), 0);
    size_t member_count =
        index_.has_spacing() ? SortMembers<true>(*node.field, group) : SortMembers<false>(*node.field, group);
    const uint32_t* colon = colons_.data() + group.size();
    for (Node& child : node.children) {
      Item* end = child.values.end;
      for (const Item& object : group) {
        const uint32_t delimiter = *colon++;
        *end = {object.record, delimiter, object.row};
        end += delimiter != 0;
      }
      member_count -= end - std::exchange(child.values.end, end);
    }
    // A repeated field has overwritten its colon.
    if (member_count != 0) declined_rows_ = ~uint64_t{0};
  }
  for (Node& child : node.children) {
    if (fails_on_missing_field_ && child.values.GetItems().size() < objects.size()) declined_rows_ = ~uint64_t{0};
    SetMissingToNull(child, objects);
    ReadValues(child);
  }
}

// Fills `colons_`, and returns the number of members that are declared fields.
template <bool HasSpacing>
size_t JsonIndexReader::SortMembers(const JsonField& field, std::span<const Item> objects) {
  size_t member_count = 0;
  const uint64_t* others_end = RunVectorized([&, objects]() LOCKSTEP_INLINE {
    const Navigator navigator{index_.GetDelimiters()};
    const JsonField::NameTable names(field);
    const size_t object_count = objects.size();
    uint64_t* others = other_members_.data();
    size_t count = 0;
    for (size_t object_index = 0; object_index < object_count; ++object_index) {
      uint32_t* colons = colons_.data() + object_index;
      const auto add_member = [&](TextRange name, uint32_t colon) LOCKSTEP_INLINE {
        // kNoChild selects the unused row.
        const uint32_t table_row = names.FindUsualChild(name.begin + 1, name.end - name.begin - 2) + 1;
        colons[table_row * object_count] = colon;
        *others = object_index << 32 | colon;
        others += table_row == 0;
        ++count;
      };
      const Item object = objects[object_index];
      if (!navigator.VisitMembers<true, HasSpacing>(object, add_member)) DeclineRow(object.row);
    }
    member_count = count;
    return others;
  });
  return member_count - SortOtherMembers(field, objects, {other_members_.data(), others_end});
}

// Handles the members that the first lookup has missed, and returns how many are undeclared.
size_t JsonIndexReader::SortOtherMembers(const JsonField& field, std::span<const Item> objects,
                                         std::span<const uint64_t> members) {
  const Navigator navigator{index_.GetDelimiters()};
  const Item* first_undeclared = undeclared_values_.end;
  for (const uint64_t member : members) {
    const Item& object = objects[member >> 32];
    const auto colon = static_cast<uint32_t>(member);
    const TextRange name = navigator.GetText(object.record, colon - 1, colon);
    const uint32_t child_index = field.FindChild(name.begin + 1, name.end - name.begin - 2);
    if (child_index != JsonField::kNoChild) {
      colons_[(child_index + 1) * objects.size() + (member >> 32)] = colon;
      continue;
    }
    // With an escape it could be another spelling of a declared name.
    if (FindPlainStringEnd(name.begin + 1, name.end) != name.end - 1) DeclineRow(object.row);
    *undeclared_values_.end++ = {object.record, colon, object.row};
  }
  return undeclared_values_.end - first_undeclared;
}

void JsonIndexReader::ReadCollections(Node& node, std::span<const Item> containers) {
  const Navigator navigator{index_.GetDelimiters()};
  size_t delimiter_count = 0;
  for (const Item& container : containers) delimiter_count += navigator.lengths[container.delimiter];
  for (Node& child : node.children)
    child.values.Reset(&child == &node.children.back() ? delimiter_count : containers.size());
  for (const Item container : containers) {
    size_t position = 0;
    const auto add_element = [&](TextRange /*name*/, uint32_t delimiter) LOCKSTEP_INLINE {
      *node.children[node.field->FindElement(position++)].values.end++ = {container.record, delimiter, container.row};
    };
    const bool is_valid = node.field->type->kind == TypeKind::kMap
                              ? navigator.VisitMembers<true>(container, add_element)
                              : navigator.VisitMembers<false>(container, add_element);
    if (!is_valid) DeclineRow(container.row);
  }
  for (Node& child : node.children) {
    SetMissingToNull(child, containers);
    ReadValues(child);
  }
}

// A field with columns has at most one parent in each record.
void JsonIndexReader::SetMissingToNull(Node& node, std::span<const Item> parents) {
  const std::span<const Item> values = node.values.GetItems();
  if (node.field->column_count == 0 || values.size() == parents.size()) return;
  uint64_t present_rows = 0;
  for (const Item& value : values) present_rows |= MakeRowBit(value.row);
  std::array<uint32_t, RecordTile::kCapacity + 1> missing_rows;
  size_t missing_count = 0;
  for (const Item& parent : parents) {
    missing_rows[missing_count] = parent.row;
    missing_count += (present_rows & MakeRowBit(parent.row)) == 0;
  }
  reader_.SetNulls(*node.field, std::span(missing_rows).first(missing_count));
}

// The list grows by the members of its containers. No delimiter precedes two values, so its capacity suffices.
void JsonIndexReader::SkipUndeclaredValues() {
  const Navigator navigator{index_.GetDelimiters()};
  for (const Item* value = undeclared_values_.storage.data(); value != undeclared_values_.end; ++value) {
    const Item container{value->record, value->delimiter + 1, value->row};
    const auto add_value = [&](TextRange /*name*/, uint32_t delimiter) LOCKSTEP_INLINE {
      *undeclared_values_.end++ = {container.record, delimiter, container.row};
    };
    const TextRange text = navigator.GetValueText(*value);
    bool is_valid = true;
    if (navigator.lengths[container.delimiter] == 0) {
      if (!text.IsQuoted() && FindPlainNumberEnd(text.begin) != text.end) ReadUnusualValue(nullptr, *value);
    } else if (*text.begin == '{') {
      is_valid = navigator.IsContainer(*value, '{') && navigator.VisitMembers<true>(container, add_value);
    } else {
      is_valid = navigator.IsContainer(*value, '[') && navigator.VisitMembers<false>(container, add_value);
    }
    if (!is_valid) DeclineRow(container.row);
  }
}

void JsonIndexReader::ReadUnusualValue(JsonField* field, const Item& value) {
  const TextRange text = Navigator{index_.GetDelimiters()}.GetValueText(value);
  if (reader_.ReadMember(field, text.begin, text.end, value.row) != text.end) DeclineRow(value.row);
}

}  // namespace lockstep
