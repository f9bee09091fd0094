#include "state/key_codec.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "state/prefetch.h"

namespace lockstep {
namespace {

// A string field has the string's bytes, zeros, and in its last byte the string's size or kLongStringTag.
constexpr size_t kWordSize = sizeof(uint64_t);
constexpr size_t kMaxStringWordCount = 6;
constexpr uint64_t kLongStringTag = 0xff;
constexpr int kTagShift = 56;
constexpr size_t kMaxSampleRowCount = 256;
constexpr size_t kInputPrefetchDistance = 1024;

constexpr size_t GetStringCapacity(size_t word_count) { return word_count * kWordSize - 1; }

// The bytes from kMaskCenter - size on are a mask of the first `size` bytes.
constexpr size_t kMaskCenter = kMaxStringWordCount * kWordSize;
constexpr auto kByteMasks = [] {
  std::array<uint8_t, 2 * kMaskCenter> masks{};
  std::fill_n(masks.begin(), kMaskCenter, 0xff);
  return masks;
}();

// Returns the least width that holds 15 of 16 sampled strings. If there is none, a hash takes the least memory.
size_t ChooseStringWordCount(const StringRef* strings, RowList rows) {
  rows = rows.GetPart(0, std::min(rows.size(), kMaxSampleRowCount));
  std::array<size_t, kMaxStringWordCount + 1> counts{};
  rows.ForEach([&](size_t, size_t row) { ++counts[std::min(strings[row].size() / kWordSize, kMaxStringWordCount)]; });
  size_t long_count = rows.size();
  for (size_t word_count = 1; word_count <= kMaxStringWordCount; ++word_count) {
    long_count -= counts[word_count - 1];
    if (long_count <= rows.size() / 16) return word_count;
  }
  return 1;
}

template <typename T>
void EncodeScalars(const T* elements, RowList rows, uint64_t* __restrict words, size_t stride) {
  rows.ForEach([=](size_t index, size_t row) {
    PrefetchAhead(elements[row], kInputPrefetchDistance);
    std::conditional_t<sizeof(T) == 1, uint64_t, T> element = elements[row];
    if constexpr (std::is_same_v<T, double>) {
      if (std::isnan(element)) element = std::numeric_limits<double>::quiet_NaN();
    }
    std::memcpy(words + index * stride, &element, sizeof(element));
  });
}

// Returns the bitwise OR of the sizes if `kWordCount` is 1, and otherwise their maximum. The words of a string that is
// too long are arbitrary.
template <size_t kWordCount>
size_t EncodeShortStrings(const StringRef* strings, RowList rows, uint64_t* __restrict words, size_t stride) {
  size_t size_bound = 0;
  if constexpr (kWordCount > 1) rows.ForEach([=](size_t, size_t row) { strings[row].Prefetch(); });
  rows.ForEach([&](size_t index, size_t row) {
    const StringRef& text = strings[row];
    PrefetchAhead(text, kInputPrefetchDistance);
    const size_t size = text.size();
    std::array<uint64_t, kWordCount> field;
    if constexpr (kWordCount == 1) {
      field[0] = LoadUnaligned<uint64_t>(reinterpret_cast<const char*>(&text) + sizeof(uint32_t));
      size_bound |= size;
    } else {
      const char* bytes = text.data();
      const uint8_t* mask = &kByteMasks[kMaskCenter - std::min(size, kMaskCenter)];
      for (size_t word = 0; word < kWordCount; ++word) {
        field[word] =
            LoadUnaligned<uint64_t>(bytes + word * kWordSize) & LoadUnaligned<uint64_t>(mask + word * kWordSize);
      }
      size_bound = std::max(size_bound, size);
    }
    field.back() |= size << kTagShift;
    std::memcpy(words + index * stride, field.data(), sizeof(field));
  });
  return size_bound;
}

// Returns whether a string is too long for the field.
bool EncodeStrings(const StringRef* strings, RowList rows, size_t word_count, uint64_t* words, size_t stride) {
  static constexpr std::array kEncoders = {EncodeShortStrings<1>, EncodeShortStrings<2>, EncodeShortStrings<3>,
                                           EncodeShortStrings<4>, EncodeShortStrings<5>, EncodeShortStrings<6>};
  static_assert(kEncoders.size() == kMaxStringWordCount);
  const size_t capacity = GetStringCapacity(word_count);
  if (kEncoders[word_count - 1](strings, rows, words, stride) <= capacity) return false;
  if (word_count == 1) rows.ForEach([=](size_t, size_t row) { strings[row].Prefetch(); });
  rows.ForEach([=](size_t index, size_t row) {
    const StringRef& text = strings[row];
    if (text.size() <= capacity) return;
    uint64_t* field = words + index * stride;
    std::fill_n(field, word_count - 1, 0);
    field[word_count - 1] = XXH3_64bits(text.data(), text.size()) | kLongStringTag << kTagShift;
  });
  return true;
}

// The field is zero after the string, as an inline StringRef is.
StringRef DecodeInlineString(const char* field, size_t size, size_t word_count) {
  const uint64_t first_word =
      LoadUnaligned<uint64_t>(field) & (word_count == 1 ? MakeLowMask(kTagShift) : ~uint64_t{0});
  const uint64_t last_bytes = word_count == 1 ? 0 : LoadUnaligned<uint32_t>(field + kWordSize);
  return std::bit_cast<StringRef>(
      std::array<uint64_t, 2>{first_word << 32 | size, last_bytes << 32 | first_word >> 32});
}

void CompareLongStrings(const StringRef* input, RowList rows, std::span<const StringRef> stored, const uint32_t* slots,
                        size_t capacity, uint8_t* is_different) {
  const auto visit_candidates = [&](auto function) {
    rows.ForEach([&](size_t index, size_t row) {
      if (is_different[index] == 0 && input[row].size() > capacity) function(index, input[row], stored[slots[index]]);
    });
  };
  visit_candidates([](size_t, const StringRef&, const StringRef& candidate) { candidate.Prefetch(); });
  visit_candidates([&](size_t index, const StringRef& text, const StringRef& candidate) {
    is_different[index] = text != candidate;
  });
}

}  // namespace

KeyCodec::KeyCodec(Columns columns, RowList sample_rows) {
  fields_.reserve(columns.size());
  for (const ColumnPtr& column : columns) {
    const size_t word_count =
        column->storage() == Storage::kString
            ? ChooseStringWordCount(column->data<StringRef>(), sample_rows)
            : VisitStorage(column->storage(), []<typename T>() { return (sizeof(T) + kWordSize - 1) / kWordSize; });
    fields_.push_back({column->type(), word_count_, word_count});
    word_count_ += word_count;
  }
}

KeyCodec::EncodedKeys KeyCodec::Encode(Columns columns, RowList rows, uint64_t* words) const {
  bool has_remainder = false;
  for (size_t index = 0; index < fields_.size(); ++index) {
    const KeyField& field = fields_[index];
    const Column& column = *columns[index];
    has_remainder |= column.nulls() != nullptr || !field.nulls.empty();
    if (fields_.size() == 1 && column.storage() == Storage::kInt64 && rows.IsRange()) {
      const std::span integers(column.data<uint64_t>() + rows[0], rows.size());
      PrefetchRangeAhead(integers, kInputPrefetchDistance);
      return {integers.data(), has_remainder};
    }
    VisitStorage(column.storage(), [&]<typename T>() {
      if constexpr (std::is_same_v<T, StringRef>) {
        has_remainder |= EncodeStrings(column.data<T>(), rows, field.word_count, words + field.first_word, word_count_);
      } else {
        EncodeScalars(column.data<T>(), rows, words + field.first_word, word_count_);
      }
    });
  }
  return {words, has_remainder};
}

void KeyCodec::CompareRemainders(Columns columns, RowList rows, const uint32_t* slots, uint8_t* is_different) const {
  for (size_t field_index = 0; field_index < fields_.size(); ++field_index) {
    const KeyField& field = fields_[field_index];
    const Column& column = *columns[field_index];
    if (column.nulls() != nullptr || !field.nulls.empty()) {
      rows.ForEach(
          [&](size_t index, size_t row) { is_different[index] |= column.IsNull(row) != field.IsNull(slots[index]); });
    }
    if (!field.long_strings.empty()) {
      CompareLongStrings(column.data<StringRef>(), rows, field.long_strings, slots, GetStringCapacity(field.word_count),
                         is_different);
    }
  }
}

template <typename T>
void KeyCodec::AppendElement(std::vector<T>& elements, size_t slot, const T& element) {
  if (slot >= elements.capacity()) {
    byte_size_ -= elements.capacity() * sizeof(T);
    elements.reserve(GetGrownCapacity(slot + 1));
    byte_size_ += elements.capacity() * sizeof(T);
  }
  elements.resize(slot);
  elements.push_back(element);
}

void KeyCodec::AppendLongString(KeyField& field, size_t slot, const StringRef& text) {
  if (text.IsInline()) return AppendElement(field.long_strings, slot, text);
  if (!string_arena_) string_arena_ = std::make_unique<Column>(DataType{TypeKind::kBytes});
  char* bytes = string_arena_->AllocateString(text.size());
  std::memcpy(bytes, text.data(), text.size());
  byte_size_ += text.size();
  AppendElement(field.long_strings, slot, StringRef({bytes, text.size()}));
}

void KeyCodec::StoreRemainder(Columns columns, size_t row, uint32_t slot) {
  for (size_t index = 0; index < fields_.size(); ++index) {
    KeyField& field = fields_[index];
    const Column& column = *columns[index];
    if (column.IsNull(row)) AppendElement(field.nulls, slot, uint8_t{1});
    if (column.storage() != Storage::kString) continue;
    const StringRef& text = column.data<StringRef>()[row];
    if (text.size() > GetStringCapacity(field.word_count)) AppendLongString(field, slot, text);
  }
}

void KeyCodec::DecodeStrings(const KeyField& field, RowList slots, std::span<char* const> addresses,
                             Column& column) const {
  const size_t capacity = GetStringCapacity(field.word_count);
  auto* strings = column.mutable_data<StringRef>();
  slots.ForEach([&](size_t index, size_t slot) {
    const char* bytes = addresses[index] + field.first_word * kWordSize;
    const size_t size = static_cast<uint8_t>(bytes[capacity]);
    if (size == kLongStringTag) {
      strings[index] = field.long_strings[slot];
    } else if (size <= StringRef::kInlineCapacity) {
      strings[index] = DecodeInlineString(bytes, size, field.word_count);
    } else {
      column.SetString(index, {bytes, size});
    }
  });
  if (string_arena_) column.ShareStrings(*string_arena_);
}

std::vector<ColumnPtr> KeyCodec::Decode(RowList slots, std::span<char* const> addresses) const {
  std::vector<ColumnPtr> columns;
  for (const KeyField& field : fields_) {
    auto column = std::make_shared<Column>(field.type, slots.size());
    VisitStorage(column->storage(), [&]<typename T>() {
      if constexpr (std::is_same_v<T, StringRef>) {
        DecodeStrings(field, slots, addresses, *column);
      } else {
        std::ranges::transform(addresses, column->mutable_data<T>(),
                               [offset = field.first_word * kWordSize](const char* address) {
                                 return LoadUnaligned<T>(address + offset);
                               });
      }
    });
    if (!field.nulls.empty()) {
      slots.ForEach(
          [&, nulls = column->GetMutableNulls()](size_t index, size_t slot) { nulls[index] = field.IsNull(slot); });
    }
    columns.push_back(std::move(column));
  }
  return columns;
}

KeyCodec KeyCodec::ShareRemainders() const {
  KeyCodec shared;
  shared.fields_ = fields_;
  shared.word_count_ = word_count_;
  if (string_arena_) {
    shared.string_arena_ = std::make_unique<Column>(string_arena_->type());
    shared.string_arena_->ShareStrings(*string_arena_);
  }
  return shared;
}

void KeyCodec::Compact(std::span<const uint32_t> kept_slots) {
  if (byte_size_ == 0) return;
  const std::unique_ptr<Column> old_string_arena = std::move(string_arena_);
  byte_size_ = 0;
  for (KeyField& field : fields_) {
    const std::vector<uint8_t> nulls = std::exchange(field.nulls, {});
    const std::vector<StringRef> strings = std::exchange(field.long_strings, {});
    for (size_t slot = 0; slot < kept_slots.size(); ++slot) {
      const size_t old_slot = kept_slots[slot];
      if (old_slot < nulls.size() && nulls[old_slot] != 0) AppendElement(field.nulls, slot, uint8_t{1});
      if (old_slot < strings.size() && strings[old_slot].size() != 0) AppendLongString(field, slot, strings[old_slot]);
    }
  }
}

}  // namespace lockstep
