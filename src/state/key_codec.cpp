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
  std::array<uint8_t, kMaskCenter + Column::kPadding> masks{};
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

// Calls `function(index, element)` for the elements of `rows`, in a loop that can be vectorized if they are a range.
template <typename T, typename Function>
LOCKSTEP_INLINE inline void ForEachElement(const T* elements, RowList rows, Function function) {
  if (!rows.IsRange()) return rows.ForEach([&](size_t index, size_t row) { function(index, elements[row]); });
  const std::span range(elements + rows[0], rows.size());
  PrefetchRangeAhead(range, kInputPrefetchDistance);
  for (size_t index = 0; index < range.size(); ++index) function(index, range[index]);
}

template <typename T>
void EncodeScalars(const T* elements, RowList rows, uint64_t* words, size_t stride) {
  ForEachElement(elements, rows, [=](size_t index, std::conditional_t<sizeof(T) == 1, uint64_t, T> element) {
    if constexpr (std::is_same_v<T, double>) {
      if (std::isnan(element)) element = std::numeric_limits<double>::quiet_NaN();
    }
    std::memcpy(words + index * stride, &element, sizeof(element));
  });
}

// Returns the bitwise OR of the sizes. The word of a string that is too long is arbitrary.
size_t EncodeOneWordStrings(const StringRef* strings, RowList rows, uint64_t* words, size_t stride) {
  const auto encode = [&](uint64_t* __restrict target, size_t target_stride) LOCKSTEP_INLINE {
    uint64_t heads = 0;
    ForEachElement(strings, rows, [&](size_t index, const StringRef& text) LOCKSTEP_INLINE {
      const uint64_t head = text.head();
      target[index * target_stride] = head >> 32 | text.tail() << 32 | head << kTagShift;
      heads |= head;
    });
    return static_cast<uint32_t>(heads);
  };
  return stride == 1 ? RunVectorized([&]() LOCKSTEP_INLINE { return encode(words, 1); }) : encode(words, stride);
}

// Returns the maximum of the sizes. The words of a string that is too long are arbitrary.
template <size_t kWordCount>
size_t EncodeShortStrings(const StringRef* strings, RowList rows, uint64_t* words, size_t stride) {
  using Words __attribute__((ext_vector_type(kWordCount))) = uint64_t;
  rows.ForEach([=](size_t, size_t row) { strings[row].Prefetch(); });
  return RunVectorized([=]() LOCKSTEP_INLINE {
    size_t max_size = 0;
    ForEachElement(strings, rows, [&max_size, words, stride](size_t index, const StringRef& text) LOCKSTEP_INLINE {
      const size_t size = text.size();
      static_assert(sizeof(Words) <= Column::kPadding);
      Words field;
      Words mask;
      std::memcpy(&field, text.data(), sizeof(field));
      std::memcpy(&mask, &kByteMasks[kMaskCenter - std::min(size, kMaskCenter)], sizeof(mask));
      field &= mask;
      auto* target = reinterpret_cast<uint8_t*>(words + index * stride);
      std::memcpy(target, &field, kWordCount * kWordSize);
      target[GetStringCapacity(kWordCount)] = size;
      max_size = std::max(max_size, size);
    });
    return max_size;
  });
}

// Returns whether a string is too long for the field.
bool EncodeStrings(const StringRef* strings, RowList rows, size_t word_count, uint64_t* words, size_t stride) {
  static constexpr std::array kEncoders = {EncodeOneWordStrings,  EncodeShortStrings<2>, EncodeShortStrings<3>,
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

LOCKSTEP_INLINE inline void InterleaveWords(std::span<const uint64_t> first, const uint64_t* second,
                                            uint64_t* __restrict pairs) {
  for (size_t index = 0; index < first.size(); ++index) {
    pairs[2 * index] = first[index];
    pairs[2 * index + 1] = second[index];
  }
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

KeyCodec::EncodedKeys KeyCodec::EncodeField(const KeyField& field, const Column& column, RowList rows, uint64_t* words,
                                            size_t stride) {
  EncodedKeys encoded{words, column.nulls() != nullptr || !field.nulls.empty()};
  if (stride == 1 && column.storage() == Storage::kInt64 && rows.IsRange()) {
    encoded.words = column.data<uint64_t>() + rows[0];
    PrefetchRangeAhead(std::span(encoded.words, rows.size()), kInputPrefetchDistance);
    return encoded;
  }
  VisitStorage(column.storage(), [&]<typename T>() {
    if constexpr (std::is_same_v<T, StringRef>) {
      encoded.has_remainders |= EncodeStrings(column.data<T>(), rows, field.word_count, words, stride);
    } else {
      EncodeScalars(column.data<T>(), rows, words, stride);
    }
  });
  return encoded;
}

KeyCodec::EncodedKeys KeyCodec::Encode(Columns columns, RowList rows, uint64_t* words) const {
  LOCKSTEP_CHECK(rows.size() <= kMaxRowCount, "{} keys are encoded at once", rows.size());
  if (fields_.size() == 1) return EncodeField(fields_[0], *columns[0], rows, words, word_count_);
  // Two vectorized loops and an interleaving cost half as much as two loops with a stride.
  if (word_count_ == 2) {
    std::array<std::array<uint64_t, kMaxRowCount>, 2> buffers;
    const EncodedKeys first = EncodeField(fields_[0], *columns[0], rows, buffers[0].data(), 1);
    const EncodedKeys second = EncodeField(fields_[1], *columns[1], rows, buffers[1].data(), 1);
    RunVectorized([&]() LOCKSTEP_INLINE { InterleaveWords({first.words, rows.size()}, second.words, words); });
    return {words, first.has_remainders || second.has_remainders};
  }
  bool has_remainders = false;
  for (size_t index = 0; index < fields_.size(); ++index) {
    const KeyField& field = fields_[index];
    has_remainders |= EncodeField(field, *columns[index], rows, words + field.first_word, word_count_).has_remainders;
  }
  return {words, has_remainders};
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
  char* bytes = string_arena_->PrependString(text.size());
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
  const size_t field_size = capacity + 1;
  char* copies = nullptr;
  slots.ForEach([&](size_t index, size_t slot) LOCKSTEP_INLINE {
    const char* bytes = addresses[index] + field.first_word * kWordSize;
    const size_t size = static_cast<uint8_t>(bytes[capacity]);
    if (size == kLongStringTag) {
      strings[index] = field.long_strings[slot];
    } else if (size <= StringRef::kInlineCapacity) {
      strings[index] = DecodeInlineString(bytes, size, field.word_count);
    } else {
      if (copies == nullptr) copies = column.AllocateString((slots.size() - index) * field_size);
#pragma clang loop vectorize(disable) unroll(disable)
      for (size_t offset = 0; offset < field_size; offset += kWordSize) {
        // The empty statement keeps the compiler from calling memcpy for these few words.
        asm("");
        std::memcpy(copies + offset, bytes + offset, kWordSize);
      }
      strings[index] = std::bit_cast<StringRef>(
          std::array<uint64_t, 2>{LoadUnaligned<uint64_t>(bytes) << 32 | size,
                                  reinterpret_cast<uintptr_t>(std::exchange(copies, copies + size))});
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
