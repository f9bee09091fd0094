#include "formats/json/json_serializer.h"

#include "expression/map_order.h"
#include "formats/json/json_syntax.h"

namespace lockstep {
namespace {

// The tag and a count of one byte.
constexpr size_t kShortHeaderSize = 2;
constexpr size_t kMaxShortCount = 127;

template <typename T>
char GetValueTag() {
  return static_cast<char>(Value{T{}}.data.index());
}

template <typename T>
void AppendFixedSize(const T& value, OutputBuffer& output) {
  char* target = output.Reserve(1 + sizeof(T));
  *target = GetValueTag<T>();
  std::memcpy(target + 1, &value, sizeof(T));
  output.Commit(target + 1 + sizeof(T));
}

}  // namespace

const char* JsonSerializer::Serialize(JsonField& field, const char* text, const char* end, uint32_t row) {
  output_.Clear();
  members_.clear();
  const char* value_end = AppendValue(field, text, end);
  if (value_end == nullptr) return nullptr;
  output_.Reserve(Record::kPadding);
  field.reader.StoreString(output_.view().begin(), output_.size(), row);
  return value_end;
}

const char* JsonSerializer::AppendValue(JsonField& field, const char* text, const char* end) {
  if (text == end) return nullptr;
  if (*text == 'n' && std::string_view(text, end).starts_with("null")) {
    output_.Append(GetValueTag<std::monostate>());
    return text + 4;
  }
  switch (field.type->kind) {
    case TypeKind::kString:
      return AppendString(text, end);
    case TypeKind::kRow:
      return *text == '{' ? AppendRow(field, text, end) : nullptr;
    case TypeKind::kArray:
      return *text == '[' ? AppendArray(field.children.back(), text, end) : nullptr;
    case TypeKind::kMap:
      return *text == '{' ? AppendMap(field.children.back(), text, end) : nullptr;
    default:
      return AppendScalar(field, text, end);
  }
}

// The enclosing container verifies that the value ends at the result.
const char* JsonSerializer::AppendScalar(JsonField& field, const char* text, const char* end) {
  Int128 element = 0;
  field.reader.BindElements(&element);
  const char* value_end = VisitScalarKind(field.reader.kind(), [&]<ScalarKind Kind>() -> const char* {
    if constexpr (Kind == ScalarKind::kString) return nullptr;
    const char* scalar_end = ReadUsualJsonValue<Kind>(field.reader, text, end, 0);
    if constexpr (Kind == ScalarKind::kInteger) AppendFixedSize(LoadUnaligned<int64_t>(&element), output_);
    if constexpr (Kind == ScalarKind::kDouble) AppendFixedSize(LoadUnaligned<double>(&element), output_);
    if constexpr (Kind == ScalarKind::kBoolean) AppendFixedSize(LoadUnaligned<bool>(&element), output_);
    if constexpr (Kind == ScalarKind::kTimestamp) AppendFixedSize(LoadUnaligned<Timestamp>(&element), output_);
    if constexpr (Kind == ScalarKind::kDecimal) {
      AppendFixedSize(field.reader.is_wide() ? element : Int128{LoadUnaligned<int64_t>(&element)}, output_);
    }
    return scalar_end;
  });
  field.reader.BindElements(nullptr);
  return value_end != nullptr && value_end <= end ? value_end : nullptr;
}

const char* JsonSerializer::AppendString(const char* text, const char* end) {
  if (*text != '"' || text == end) return nullptr;
  const char* string_end = FindPlainStringEnd(text + 1, end);
  if (string_end >= end) return nullptr;
  std::string_view content(text + 1, string_end);
  if (*string_end++ != '"') {
    string_end = DecodeJsonString(text + 1, end, text_, /*accepts_surrogates=*/false);
    text_.Reserve(Record::kPadding);
    content = text_.view();
  }
  output_.Append(GetValueTag<std::string>());
  output_.AppendVarint(content.size());
  output_.AppendPadded(content);
  return string_end;
}

const char* JsonSerializer::AppendRow(JsonField& field, const char* text, const char* end) {
  const size_t header = BeginContainer();
  const size_t first_member = members_.size();
  members_.resize(first_member + field.children.size());
  const char* row_end = ReadJsonMembers(text, end, [&](const char* position) -> const char* {
    std::string_view name;
    position = ReadJsonName(position, end, text_, name);
    if (position == nullptr) return nullptr;
    const uint32_t child_index = field.FindChild(name.data(), name.size());
    if (child_index == JsonField::kNoChild) return SkipJsonValue(position, end, text_);
    if (members_[first_member + child_index].end != 0) return nullptr;
    const size_t begin = output_.size();
    position = AppendValue(field.children[child_index], position, end);
    members_[first_member + child_index] = {.begin = begin, .end = output_.size()};
    return position;
  });
  if (row_end == nullptr) return nullptr;
  for (Member& member : std::span(members_).subspan(first_member)) {
    if (member.end != 0) continue;
    if (fails_on_missing_field_) return nullptr;
    output_.Append(GetValueTag<std::monostate>());
    member = {.begin = output_.size() - 1, .end = output_.size()};
  }
  FinishContainer(header, field.children.size(), first_member);
  return row_end;
}

const char* JsonSerializer::AppendArray(JsonField& element, const char* text, const char* end) {
  const size_t header = BeginContainer();
  size_t element_count = 0;
  const char* array_end = ReadJsonMembers(text, end, [&](const char* position) {
    ++element_count;
    return AppendValue(element, position, end);
  });
  if (array_end == nullptr) return nullptr;
  members_.push_back({.begin = header + kShortHeaderSize, .end = output_.size()});
  FinishContainer(header, element_count, members_.size() - 1);
  return array_end;
}

const char* JsonSerializer::AppendMap(JsonField& element, const char* text, const char* end) {
  const size_t header = BeginContainer();
  const size_t first_member = members_.size();
  const char* map_end = ReadJsonMembers(text, end, [&](const char* position) -> const char* {
    const size_t begin = output_.size();
    position = AppendString(position, end);
    if (position == nullptr || !ConsumeJsonSeparator(':', position, end)) return nullptr;
    position = AppendValue(element, position, end);
    members_.push_back({.begin = begin, .end = output_.size()});
    return position;
  });
  if (map_end == nullptr) return nullptr;
  const std::span<Member> entries = std::span(members_).subspan(first_member);
  // With more keys in one of its first 16 buckets, Java's table would have grown early or reordered that bucket.
  constexpr size_t kMaxBucketSize = 8;
  std::array<size_t, 16> bucket_sizes{};
  for (Member& entry : entries) {
    entry.rank = FindHashMapBucket(GetKey(entry), entries.size());
    if (++bucket_sizes[entry.rank % bucket_sizes.size()] > kMaxBucketSize) return nullptr;
  }
  std::ranges::sort(entries, {}, [](const Member& entry) { return std::pair(entry.rank, entry.begin); });
  // Equal keys share a bucket.
  for (size_t index = 1; index < entries.size(); ++index) {
    for (size_t other = index; other > 0 && entries[other - 1].rank == entries[index].rank; --other) {
      if (GetKey(entries[other - 1]) == GetKey(entries[index])) return nullptr;
    }
  }
  FinishContainer(header, 2 * entries.size(), first_member);
  return map_end;
}

std::string_view JsonSerializer::GetKey(const Member& entry) const {
  return ByteReader(output_.view().substr(entry.begin + 1)).ReadString();
}

size_t JsonSerializer::BeginContainer() {
  output_.Append(GetValueTag<Row>());
  output_.Append('\0');
  return output_.size() - kShortHeaderSize;
}

// Completes the header at the offset `header`, puts the members from `first_member` on in their order, and pops them.
void JsonSerializer::FinishContainer(size_t header, size_t value_count, size_t first_member) {
  const std::span<const Member> members = std::span(members_).subspan(first_member);
  char* bytes = output_.Reserve(Record::kPadding) - output_.size();
  if (value_count <= kMaxShortCount && std::ranges::is_sorted(members, {}, &Member::begin)) {
    bytes[header + 1] = static_cast<char>(value_count);
  } else {
    text_.Clear();
    text_.AppendVarint(value_count);
    for (const Member& member : members) text_.AppendPadded({bytes + member.begin, bytes + member.end});
    output_.Commit(bytes + header + 1);
    output_.Append(text_.view());
  }
  members_.resize(first_member);
}

}  // namespace lockstep
