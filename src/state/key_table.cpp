#include "state/key_table.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "state/prefetch.h"

namespace lockstep {
namespace {

constexpr size_t kBucketSize = 4;
constexpr size_t kMinIndexSize = 16;
constexpr size_t kMaxIndexSize = size_t{1} << 32;
// The rows whose cache misses overlap. With 128, lookups were about 6% slower (journal/aggregation.md).
constexpr size_t kProbeChunkSize = 512;
constexpr size_t kInputPrefetchDistance = 2 * kProbeChunkSize;
constexpr size_t kMaxSparseKeyCount = 4 << 10;

struct AllRows {
  uint32_t operator[](size_t index) const { return static_cast<uint32_t>(index); }
  struct Suffix {
    size_t begin;
    size_t operator[](size_t index) const { return begin + index; }
  };
  Suffix operator+(size_t begin) const { return {begin}; }
};

// One multiplication for each column. Unlike HashKeys, this hash is in no stored format and needs only 32 good bits.
constexpr uint64_t kHashSeed = 0x243f6a8885a308d3;
constexpr uint64_t kHashMultiplier = 0x9e3779b97f4a7c15;

uint64_t FoldProduct(uint64_t left, uint64_t right) {
  const UInt128 product = UInt128{left} * right;
  return static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64);
}

// Not inlined, so that HashElement is.
[[gnu::noinline]] uint64_t HashLongString(const StringRef& text) { return XXH3_64bits(text.data(), text.size()); }

template <typename T>
uint64_t HashElement(uint64_t hash, const T& element) {
  if constexpr (std::is_same_v<T, StringRef>) {
    const uint64_t tail = element.IsInline() ? element.tail() : HashLongString(element);
    return FoldProduct(hash ^ element.head(), kHashMultiplier ^ tail);
  } else if constexpr (std::is_same_v<T, double>) {
    return FoldProduct(hash ^ (std::isnan(element) ? 1 : std::bit_cast<uint64_t>(element)), kHashMultiplier);
  } else if constexpr (sizeof(T) == sizeof(UInt128)) {
    const auto words = std::bit_cast<std::array<uint64_t, 2>>(element);
    return FoldProduct(hash ^ words[0], kHashMultiplier ^ words[1]);
  } else {
    return FoldProduct(hash ^ element, kHashMultiplier);
  }
}

template <typename Rows>
void PrefetchStrings(const StringRef* strings, Rows rows, size_t count) {
  for (size_t index = 0; index < count; ++index) strings[rows[index]].Prefetch();
}

void PrefetchElements(const Column& column, std::span<const uint32_t> rows) {
  VisitStorage(column.storage(), [&]<typename T>() {
    const T* elements = column.data<T>();
    for (const uint32_t row : rows) __builtin_prefetch(elements + row);
  });
}

size_t GetHomePosition(uint32_t hash, uint32_t mask) { return hash & mask & ~(kBucketSize - 1); }

// Sets hashes[i] for the key in row rows[i], and prefetches its home bucket in `entries` unless that is empty. NULL
// hashes like its zero element.
template <typename Columns, typename Rows>
void HashRows(const Columns& columns, Rows rows, size_t count, std::span<const uint32_t> entries,
              uint64_t* __restrict hashes) {
  const auto mask = static_cast<uint32_t>(entries.size() - 1);
  std::fill_n(hashes, count, kHashSeed);
  for (const auto& column : columns) {
    const bool should_prefetch = &column == &columns.back() && !entries.empty();
    VisitStorage(column->storage(), [&]<typename T>() {
      const T* elements = column->template data<T>();
      if constexpr (std::is_same_v<T, StringRef>) {
        if (!elements[rows[0]].IsInline()) PrefetchStrings(elements, rows, count);
      }
      for (size_t index = 0; index < count; ++index) {
        PrefetchAhead(elements[rows[index]], kInputPrefetchDistance);
        hashes[index] = HashElement(hashes[index], elements[rows[index]]);
        if (should_prefetch) __builtin_prefetch(&entries[GetHomePosition(hashes[index], mask)]);
      }
    });
  }
}

// Returns the least slot in the home bucket whose entry has the bits of `hash`, or `last_slot` for the key comparison
// to refute. Without those bits and the 1, such an entry is its slot, and any other entry is at least `mask`.
uint32_t FindCandidateSlot(const uint32_t* entries, uint32_t hash, uint32_t mask, uint32_t last_slot) {
  using Bucket __attribute__((ext_vector_type(kBucketSize))) = uint32_t;
  const auto bucket = LoadUnaligned<Bucket>(entries + GetHomePosition(hash, mask));
  return std::min(__builtin_reduce_min((bucket ^ (hash & ~mask)) - 1), last_slot);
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
                   uint8_t* __restrict matches) {
  VisitStorage(stored.storage(), [&]<typename T>() {
    const T* stored_elements = stored.data<T>();
    const T* input_elements = input.data<T>();
    if constexpr (std::is_same_v<T, StringRef>) {
      if (!input_elements[rows[0]].IsInline()) PrefetchStrings(stored_elements, slots, count);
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

template <typename Rows>
struct ProbeChunk {
  Rows rows;
  size_t count;
  std::span<const uint32_t> index;
  uint32_t last_slot;
  // The outputs: each row's hash and candidate slot, and the indexes of the rows whose candidate has another key.
  uint64_t* hashes;
  uint32_t* slots;
  uint32_t* misses;
};

// Sets each row's candidate slot from its hash, and prefetches that element of `stored`.
template <typename Rows, typename T>
void FindCandidateSlots(const ProbeChunk<Rows> chunk, const T* stored) {
  const auto mask = static_cast<uint32_t>(chunk.index.size() - 1);
  for (size_t index = 0; index < chunk.count; ++index) {
    const uint32_t slot = FindCandidateSlot(chunk.index.data(), chunk.hashes[index], mask, chunk.last_slot);
    chunk.slots[index] = slot;
    __builtin_prefetch(stored + slot);
  }
}

// The two probe functions have no branch that depends on a key, and return the number of misses.
template <typename Rows>
size_t ProbeIntegers(const ProbeChunk<Rows> chunk, const int64_t* input, const int64_t* stored) {
  const auto mask = static_cast<uint32_t>(chunk.index.size() - 1);
  for (size_t index = 0; index < chunk.count; ++index) {
    PrefetchAhead(input[chunk.rows[index]], kInputPrefetchDistance);
    chunk.hashes[index] = HashElement(kHashSeed, input[chunk.rows[index]]);
    __builtin_prefetch(&chunk.index[GetHomePosition(chunk.hashes[index], mask)]);
  }
  FindCandidateSlots(chunk, stored);
  size_t miss_count = 0;
  for (size_t index = 0; index < chunk.count; ++index) {
    const bool is_miss = stored[chunk.slots[index]] != input[chunk.rows[index]];
    chunk.misses[miss_count] = index;
    miss_count += is_miss;
  }
  return miss_count;
}

template <typename Rows>
size_t ProbeColumns(const ProbeChunk<Rows> chunk, std::span<const ColumnPtr> input,
                    std::span<const std::shared_ptr<Column>> stored) {
  HashRows(input, chunk.rows, chunk.count, chunk.index, chunk.hashes);
  VisitStorage(stored[0]->storage(), [&]<typename T>() { FindCandidateSlots(chunk, stored[0]->data<T>()); });
  for (const std::shared_ptr<Column>& column : stored.subspan(1)) PrefetchElements(*column, {chunk.slots, chunk.count});
  std::array<uint8_t, kProbeChunkSize> matches;
  std::fill_n(matches.begin(), chunk.count, 1);
  for (size_t column = 0; column < stored.size(); ++column) {
    CompareColumn(*stored[column], *input[column], chunk.rows, chunk.slots, chunk.count, matches.data());
  }
  size_t miss_count = 0;
  for (size_t index = 0; index < chunk.count; ++index) {
    chunk.misses[miss_count] = index;
    miss_count += matches[index] ^ 1;
  }
  return miss_count;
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

template <typename Rows, typename ResolveMiss>
void KeyTable::Probe(const KeyColumns& keys, Rows all_rows, size_t row_count, uint32_t* all_slots,
                     ResolveMiss resolve_miss) const {
  std::array<uint64_t, kProbeChunkSize> hashes;
  std::array<uint32_t, kProbeChunkSize> misses;
  const bool has_plain_integer_key = HasPlainIntegerKey(keys);
  for (size_t begin = 0; begin < row_count; begin += kProbeChunkSize) {
    const ProbeChunk<decltype(all_rows + begin)> chunk{all_rows + begin, std::min(kProbeChunkSize, row_count - begin),
                                                       index_,           static_cast<uint32_t>(size_ - 1),
                                                       hashes.data(),    all_slots + begin,
                                                       misses.data()};
    const size_t miss_count = has_plain_integer_key
                                  ? ProbeIntegers(chunk, keys.columns[0]->data<int64_t>(), columns_[0]->data<int64_t>())
                                  : ProbeColumns(chunk, keys.columns, columns_);
    for (const uint32_t index : std::span(misses.data(), miss_count)) {
      chunk.slots[index] = resolve_miss(chunk.rows[index], hashes[index]);
    }
  }
}

template <typename IsEqual>
size_t KeyTable::FindPosition(uint32_t hash, IsEqual is_equal) const {
  const auto mask = static_cast<uint32_t>(index_.size() - 1);
  for (size_t position = GetHomePosition(hash, mask);; position = (position + 1) & mask) {
    const uint32_t entry = index_[position];
    if (entry == 0 || (((entry ^ hash) & ~mask) == 0 && is_equal((entry & mask) - 1))) return position;
  }
}

template <typename Rows>
void KeyTable::FindOrInsertRows(const KeyColumns& keys, Rows rows, size_t row_count, uint32_t* slots) {
  if (row_count == 0) return;
  if (keys.columns.empty()) {
    size_ = 1;
    std::fill_n(slots, row_count, 0);
    return;
  }
  const auto find_or_insert = [&](uint32_t hash, auto is_equal, auto store_key) -> uint32_t {
    if (size_ >= index_key_limit_) [[unlikely]] {
      RebuildIndex(size_ + 1);
    }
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
  const auto resolve_any_key = [&](size_t row, uint32_t hash) {
    return find_or_insert(
        hash, [&](uint32_t slot) { return IsEqualKey(keys, row, slot); }, [&] { StoreKey(keys, row); });
  };
  if (size_ == 0) {  // Probe needs a key in slot 0.
    uint64_t hash = 0;
    HashRows(keys.columns, rows, 1, {}, &hash);
    resolve_any_key(rows[0], hash);
  }
  if (!HasPlainIntegerKey(keys)) return Probe(keys, rows, row_count, slots, resolve_any_key);
  const auto* integers = keys.columns[0]->data<int64_t>();
  Probe(keys, rows, row_count, slots, [&](size_t row, uint32_t hash) {
    return find_or_insert(
        hash, [&](uint32_t slot) { return columns_[0]->data<int64_t>()[slot] == integers[row]; },
        [&] { columns_[0]->mutable_data<int64_t>()[size_] = integers[row]; });
  });
}

template <typename Rows>
void KeyTable::FindRows(const KeyColumns& keys, Rows rows, size_t row_count, uint32_t* slots) const {
  if (size_ == 0 || columns_.empty()) {
    std::fill_n(slots, row_count, size_ == 0 ? kNoSlot : 0);
    return;
  }
  Probe(keys, rows, row_count, slots, [&](size_t row, uint32_t hash) -> uint32_t {
    const size_t position = FindPosition(hash, [&](uint32_t slot) { return IsEqualKey(keys, row, slot); });
    return (index_[position] & (index_.size() - 1)) - 1;  // An empty entry gives kNoSlot.
  });
}

void KeyTable::FindOrInsert(const KeyColumns& keys, std::span<const uint32_t> rows, uint32_t* slots) {
  FindOrInsertRows(keys, rows.data(), rows.size(), slots);
}

void KeyTable::FindOrInsert(const KeyColumns& keys, uint32_t* slots) {
  FindOrInsertRows(keys, AllRows{}, keys.row_count, slots);
}

void KeyTable::Find(const KeyColumns& keys, std::span<const uint32_t> rows, uint32_t* slots) const {
  FindRows(keys, rows.data(), rows.size(), slots);
}

void KeyTable::Find(const KeyColumns& keys, uint32_t* slots) const { FindRows(keys, AllRows{}, keys.row_count, slots); }

bool KeyTable::HasPlainIntegerKey(const KeyColumns& keys) const {
  return columns_.size() == 1 && columns_[0]->storage() == Storage::kInt64 && columns_[0]->nulls() == nullptr &&
         keys.columns[0]->nulls() == nullptr;
}

bool KeyTable::IsEqualKey(const KeyColumns& keys, size_t row, uint32_t slot) const {
  for (size_t column = 0; column < columns_.size(); ++column) {
    const Column& stored = *columns_[column];
    const Column& input = *keys.columns[column];
    const bool is_equal = VisitStorage(
        stored.storage(), [&]<typename T>() { return IsEqualElement(stored.data<T>()[slot], input.data<T>()[row]); });
    if (!is_equal || stored.IsNull(slot) != input.IsNull(row)) return false;
  }
  return true;
}

void KeyTable::StoreKey(const KeyColumns& keys, size_t row) {
  for (size_t column = 0; column < columns_.size(); ++column) {
    Column& stored = *columns_[column];
    const Column& input = *keys.columns[column];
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

void KeyTable::GrowColumns(const KeyColumns& keys) {
  capacity_ = GetGrownCapacity(size_ + 1);
  for (std::shared_ptr<Column>& column : columns_) column = CopyRows(*column, 0, size_, capacity_);
  if (!columns_.empty()) return;
  for (const ColumnPtr& input : keys.columns) {
    columns_.push_back(std::make_shared<Column>(input->type(), capacity_));
    key_byte_size_ += VisitStorage(input->storage(), []<typename T>() { return sizeof(T); });
  }
}

void KeyTable::Reserve(size_t key_count) {
  if (key_count > index_key_limit_) RebuildIndex(key_count);
}

void KeyTable::RebuildIndex(size_t key_count) {
  // Small indexes are sparse because their memory does not matter and fewer rebuilds and collisions do.
  const size_t min_index_size = key_count < kMaxSparseKeyCount ? key_count * 4 : key_count * 8 / 5 + 1;
  const size_t index_size = std::bit_ceil(std::max(min_index_size, kMinIndexSize));
  if (index_size > kMaxIndexSize) throw JobError("one shard of an operator holds {} keys, the maximum", size_);
  index_ = std::vector<uint32_t>();  // Frees the old index before the new one is allocated.
  index_.assign(index_size, 0);
  index_key_limit_ = index_size / 8 * 5;
  if (columns_.empty()) return;
  const auto mask = static_cast<uint32_t>(index_size - 1);
  std::array<uint64_t, kProbeChunkSize> hashes;
  for (size_t begin = 0; begin < size_; begin += kProbeChunkSize) {
    const size_t count = std::min(kProbeChunkSize, size_ - begin);
    HashRows(columns_, AllRows{} + begin, count, index_, hashes.data());
    for (size_t index = 0; index < count; ++index) {
      index_[FindPosition(hashes[index], [](uint32_t) { return false; })] =
          (hashes[index] & ~mask) | (begin + index + 1);
    }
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
