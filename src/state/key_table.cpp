#include "state/key_table.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>

#ifdef __SSE2__
#include <emmintrin.h>
#endif

#include "state/key_hash.h"

namespace lockstep {
namespace {

constexpr size_t kBucketSize = 4;
constexpr size_t kMinIndexSize = 16;
constexpr size_t kMaxIndexSize = size_t{1} << 32;
// The rows whose cache misses overlap. Their index entries, keys and strings together fit in the L1 cache.
constexpr size_t kProbeChunkSize = 128;
// Smaller indexes stay in the L2 cache with their keys, where a prefetch costs more than it saves.
constexpr size_t kMinPrefetchIndexSize = 16 << 10;

struct AllRows {
  uint32_t operator[](size_t index) const { return static_cast<uint32_t>(index); }
  struct Suffix {
    size_t begin;
    size_t operator[](size_t index) const { return begin + index; }
  };
  Suffix operator+(size_t begin) const { return {begin}; }
};

size_t GetHomePosition(uint64_t hash, uint32_t mask) { return hash & mask & ~(kBucketSize - 1); }

// Returns the slot of the first entry of `bucket` with the hash bits `tag`, or 0, which the key comparison refutes.
uint32_t FindCandidateSlot(const uint32_t* bucket, uint32_t tag, uint32_t mask) {
#ifdef __SSE2__
  const __m128i tags = _mm_andnot_si128(_mm_set1_epi32(mask), LoadUnaligned<__m128i>(bucket));
  const unsigned matches = _mm_movemask_ps(_mm_castsi128_ps(_mm_cmpeq_epi32(tags, _mm_set1_epi32(tag))));
#else
  unsigned matches = 0;
  for (size_t index = 0; index < kBucketSize; ++index) matches |= unsigned{(bucket[index] & ~mask) == tag} << index;
#endif
  const uint32_t entry = bucket[std::countr_zero(matches | 8U)] & mask & -uint32_t{matches != 0};
  return entry - (entry != 0);
}

// Compares the bytes of two strings of one `size` above the inline capacity.
bool HasEqualBytes(const char* left, const char* right, size_t size) {
  const auto compare_word = [&](size_t offset) {
    return LoadUnaligned<uint64_t>(left + offset) ^ LoadUnaligned<uint64_t>(right + offset);
  };
  uint64_t difference = compare_word(size - 8);
#pragma clang loop vectorize(disable) unroll(disable)
  for (size_t offset = 4; offset + 8 < size; offset += 8) difference |= compare_word(offset);
  return difference == 0;
}

template <typename T>
bool IsEqualElement(const T& left, const T& right) {
  if constexpr (std::is_same_v<T, double>) {
    return std::bit_cast<uint64_t>(left) == std::bit_cast<uint64_t>(right) || (std::isnan(left) && std::isnan(right));
  } else if constexpr (std::is_same_v<T, StringRef>) {
    if (right.IsInline()) return ((left.head() ^ right.head()) | (left.tail() ^ right.tail())) == 0;
    return left.head() == right.head() && HasEqualBytes(left.data(), right.data(), right.size());
  } else {
    return left == right;
  }
}

// Clears matches[i] unless row rows[i] of `input` equals row slots[i] of `stored`.
template <typename Rows>
void CompareColumn(const Column& stored, const Column& input, Rows rows, const uint32_t* slots, size_t count,
                   bool should_prefetch, uint8_t* __restrict matches) {
  VisitStorage(stored.storage(), [&]<typename T>() {
    const T* stored_elements = stored.data<T>();
    const T* input_elements = input.data<T>();
    if constexpr (std::is_same_v<T, StringRef>) {
      for (size_t index = 0; should_prefetch && index < count; ++index) {
        const StringRef& text = stored_elements[slots[index]];
        __builtin_prefetch(text.data());
        __builtin_prefetch(text.data() + text.size());
      }
    }
    for (size_t index = 0; index < count; ++index) {
      matches[index] &= IsEqualElement(stored_elements[slots[index]], input_elements[rows[index]]);
    }
  });
  if (stored.nulls() == nullptr && input.nulls() == nullptr) return;
  for (size_t index = 0; index < count; ++index) {
    matches[index] &= stored.IsNull(slots[index]) == input.IsNull(rows[index]);
  }
}

// Returns a column of `size` rows that starts with the rows from `begin` to `end` of `source`.
std::shared_ptr<Column> CopyRows(const Column& source, size_t begin, size_t end, size_t size) {
  auto target = std::make_shared<Column>(source.type(), size);
  VisitStorage(source.storage(), [&]<typename T>() {
    std::copy(source.data<T>() + begin, source.data<T>() + end, target->mutable_data<T>());
  });
  if (source.nulls() != nullptr) std::copy(source.nulls() + begin, source.nulls() + end, target->GetMutableNulls());
  return target;
}

}  // namespace

HashedKeys::HashedKeys(std::vector<ColumnPtr> columns, size_t row_count)
    : columns_(std::move(columns)),
      hashes_(std::make_unique_for_overwrite<uint64_t[]>(row_count)),
      row_count_(row_count) {
  if (row_count > 0) HashKeys(columns_, {hashes_.get(), row_count});
}

template <typename Rows, typename ResolveMiss>
void KeyTable::Probe(const HashedKeys& keys, Rows all_rows, size_t row_count, uint32_t* all_slots,
                     ResolveMiss resolve_miss) const {
  const uint64_t* hashes = keys.hashes();
  std::array<uint8_t, kProbeChunkSize> matches;
  std::array<uint32_t, kProbeChunkSize> misses;
  for (size_t begin = 0; begin < row_count; begin += kProbeChunkSize) {
    const size_t count = std::min(kProbeChunkSize, row_count - begin);
    const auto rows = all_rows + begin;
    uint32_t* slots = all_slots + begin;
    const uint32_t* entries = index_.data();
    const auto mask = static_cast<uint32_t>(index_.size() - 1);
    const bool should_prefetch = index_.size() >= kMinPrefetchIndexSize;
    for (size_t index = 0; should_prefetch && index < count; ++index) {
      __builtin_prefetch(entries + GetHomePosition(hashes[rows[index]], mask));
    }
    for (size_t index = 0; index < count; ++index) {
      const uint64_t hash = hashes[rows[index]];
      slots[index] = FindCandidateSlot(entries + GetHomePosition(hash, mask), hash & ~mask, mask);
    }
    matches.fill(1);
    for (size_t column = 0; column < columns_.size(); ++column) {
      CompareColumn(*columns_[column], *keys.columns()[column], rows, slots, count, should_prefetch, matches.data());
    }
    size_t miss_count = 0;
    for (size_t index = 0; index < count; ++index) {
      misses[miss_count] = index;
      miss_count += matches[index] ^ 1;
    }
    for (const uint32_t index : std::span(misses.data(), miss_count)) slots[index] = resolve_miss(rows[index]);
  }
}

template <typename IsEqual>
size_t KeyTable::FindPosition(uint64_t hash, IsEqual is_equal) const {
  const auto mask = static_cast<uint32_t>(index_.size() - 1);
  for (size_t position = GetHomePosition(hash, mask);; position = (position + 1) & mask) {
    const uint32_t entry = index_[position];
    if (entry == 0 || (((entry ^ hash) & ~mask) == 0 && is_equal((entry & mask) - 1))) return position;
  }
}

template <typename Rows>
void KeyTable::FindOrInsertRows(const HashedKeys& keys, Rows rows, size_t row_count, uint32_t* slots) {
  if (row_count == 0) return;
  if (keys.columns().empty()) {
    size_ = 1;
    std::fill_n(slots, row_count, 0);
    return;
  }
  const auto find_or_insert = [&](size_t row, auto is_equal, auto store_key) -> uint32_t {
    if (size_ >= index_key_limit_) [[unlikely]] {
      RebuildIndex(size_ + 1);
    }
    const uint64_t hash = keys.hashes()[row];
    const auto mask = static_cast<uint32_t>(index_.size() - 1);
    uint32_t& entry = index_[FindPosition(hash, is_equal)];
    if (entry != 0) return (entry & mask) - 1;
    if (size_ == capacity_) [[unlikely]] {
      GrowColumns(keys);
    }
    store_key();
    entry = (hash & ~mask) | (size_ + 1);
    return size_++;
  };
  const auto resolve_any_key = [&](size_t row) {
    return find_or_insert(
        row, [&](uint32_t slot) { return IsEqualKey(keys, row, slot); }, [&] { StoreKey(keys, row); });
  };
  if (size_ == 0) resolve_any_key(rows[0]);  // Probe needs a key in slot 0.
  if (!HasPlainIntegerKey(keys)) return Probe(keys, rows, row_count, slots, resolve_any_key);
  const auto* integers = keys.columns()[0]->data<int64_t>();
  Probe(keys, rows, row_count, slots, [&](size_t row) {
    return find_or_insert(
        row, [&](uint32_t slot) { return columns_[0]->data<int64_t>()[slot] == integers[row]; },
        [&] { columns_[0]->mutable_data<int64_t>()[size_] = integers[row]; });
  });
}

template <typename Rows>
void KeyTable::FindRows(const HashedKeys& keys, Rows rows, size_t row_count, uint32_t* slots) const {
  if (size_ == 0 || columns_.empty()) {
    std::fill_n(slots, row_count, size_ == 0 ? kNoSlot : 0);
    return;
  }
  Probe(keys, rows, row_count, slots, [&](size_t row) -> uint32_t {
    const size_t position =
        FindPosition(keys.hashes()[row], [&](uint32_t slot) { return IsEqualKey(keys, row, slot); });
    return (index_[position] & (index_.size() - 1)) - 1;  // An empty entry gives kNoSlot.
  });
}

void KeyTable::FindOrInsert(const HashedKeys& keys, std::span<const uint32_t> rows, uint32_t* slots) {
  FindOrInsertRows(keys, rows.data(), rows.size(), slots);
}

void KeyTable::FindOrInsert(const HashedKeys& keys, uint32_t* slots) {
  FindOrInsertRows(keys, AllRows{}, keys.row_count(), slots);
}

void KeyTable::Find(const HashedKeys& keys, std::span<const uint32_t> rows, uint32_t* slots) const {
  FindRows(keys, rows.data(), rows.size(), slots);
}

void KeyTable::Find(const HashedKeys& keys, uint32_t* slots) const {
  FindRows(keys, AllRows{}, keys.row_count(), slots);
}

bool KeyTable::HasPlainIntegerKey(const HashedKeys& keys) const {
  return columns_.size() == 1 && columns_[0]->storage() == Storage::kInt64 && columns_[0]->nulls() == nullptr &&
         keys.columns()[0]->nulls() == nullptr;
}

bool KeyTable::IsEqualKey(const HashedKeys& keys, size_t row, uint32_t slot) const {
  for (size_t column = 0; column < columns_.size(); ++column) {
    const Column& stored = *columns_[column];
    const Column& input = *keys.columns()[column];
    const bool is_equal = VisitStorage(
        stored.storage(), [&]<typename T>() { return IsEqualElement(stored.data<T>()[slot], input.data<T>()[row]); });
    if (!is_equal || stored.IsNull(slot) != input.IsNull(row)) return false;
  }
  return true;
}

void KeyTable::StoreKey(const HashedKeys& keys, size_t row) {
  for (size_t column = 0; column < columns_.size(); ++column) {
    Column& stored = *columns_[column];
    const Column& input = *keys.columns()[column];
    VisitStorage(stored.storage(), [&]<typename T>() {
      if constexpr (std::is_same_v<T, StringRef>) {
        stored.mutable_data<T>()[size_] = CopyString(input.data<T>()[row]);
      } else {
        stored.mutable_data<T>()[size_] = input.data<T>()[row];
      }
    });
    if (input.IsNull(row)) stored.GetMutableNulls()[size_] = 1;
  }
}

StringRef KeyTable::CopyString(const StringRef& text) {
  if (text.IsInline()) return text;
  if (!string_arena_) string_arena_ = std::make_unique<Column>(DataType{TypeKind::kBytes});
  char* bytes = string_arena_->AllocateString(text.size());
  std::memcpy(bytes, text.data(), text.size());
  string_byte_size_ += text.size();
  return StringRef({bytes, text.size()});
}

void KeyTable::GrowColumns(const HashedKeys& keys) {
  capacity_ = GetGrownCapacity(size_ + 1);
  for (std::shared_ptr<Column>& column : columns_) column = CopyRows(*column, 0, size_, capacity_);
  if (!columns_.empty()) return;
  for (const ColumnPtr& input : keys.columns()) {
    columns_.push_back(std::make_shared<Column>(input->type(), capacity_));
    key_byte_size_ += VisitStorage(input->storage(), []<typename T>() { return sizeof(T); });
  }
}

void KeyTable::Reserve(size_t key_count) {
  if (key_count > index_key_limit_) RebuildIndex(key_count);
}

void KeyTable::RebuildIndex(size_t key_count) {
  // Small indexes are sparse because their memory does not matter and fewer rebuilds and collisions do.
  const size_t min_index_size = key_count < kMinPrefetchIndexSize / 4 ? key_count * 4 : key_count * 8 / 5 + 1;
  const size_t index_size = std::bit_ceil(std::max(min_index_size, kMinIndexSize));
  if (index_size > kMaxIndexSize) throw JobError("one shard of an operator holds {} keys, the maximum", size_);
  index_ = std::vector<uint32_t>();  // Frees the old index before the new one is allocated.
  index_.assign(index_size, 0);
  index_key_limit_ = index_size / 8 * 5;
  if (columns_.empty()) return;
  const auto mask = static_cast<uint32_t>(index_size - 1);
  const HashedKeys keys({columns_.begin(), columns_.end()}, size_);
  constexpr size_t kPrefetchDistance = 16;
  for (size_t slot = 0; slot < size_; ++slot) {
    const uint64_t upcoming_hash = keys.hashes()[std::min(slot + kPrefetchDistance, size_ - 1)];
    __builtin_prefetch(&index_[GetHomePosition(upcoming_hash, mask)]);
    const uint64_t hash = keys.hashes()[slot];
    index_[FindPosition(hash, [](uint32_t) { return false; })] = (hash & ~mask) | (slot + 1);
  }
}

std::vector<ColumnPtr> KeyTable::ExportKeys(std::span<const uint32_t> slots) const {
  std::vector<ColumnPtr> exported;
  for (const std::shared_ptr<Column>& column : columns_) {
    auto copy = std::const_pointer_cast<Column>(TakeRows(*column, slots));
    if (string_arena_ && copy->storage() == Storage::kString) copy->ShareStrings(*string_arena_);
    exported.push_back(std::move(copy));
  }
  return exported;
}

std::vector<ColumnPtr> KeyTable::ExportKeyRange(size_t begin_slot, size_t end_slot) const {
  std::vector<ColumnPtr> exported;
  for (const std::shared_ptr<Column>& column : columns_) {
    std::shared_ptr<Column> copy = CopyRows(*column, begin_slot, end_slot, end_slot - begin_slot);
    if (string_arena_ && copy->storage() == Storage::kString) copy->ShareStrings(*string_arena_);
    exported.push_back(std::move(copy));
  }
  return exported;
}

void KeyTable::Compact(std::span<const uint32_t> kept_slots) {
  if (kept_slots.empty()) {
    *this = {};
    return;
  }
  const std::unique_ptr<Column> old_string_arena = std::move(string_arena_);
  string_byte_size_ = 0;
  size_ = capacity_ = kept_slots.size();
  for (std::shared_ptr<Column>& column : columns_) {
    column = std::const_pointer_cast<Column>(TakeRows(*column, kept_slots));
    if (column->storage() != Storage::kString) continue;
    for (StringRef& text : std::span(column->mutable_data<StringRef>(), size_)) text = CopyString(text);
  }
  RebuildIndex(size_);
}

}  // namespace lockstep
