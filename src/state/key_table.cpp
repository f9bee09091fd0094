#include "state/key_table.h"

#include <absl/container/fixed_array.h>

#include <algorithm>
#include <array>
#include <bit>

#include "common/simd.h"
#include "state/prefetch.h"

namespace lockstep {
namespace {

constexpr size_t kBucketSize = 8;
constexpr size_t kMinIndexSize = 16;
constexpr size_t kMaxIndexSize = size_t{1} << 32;
constexpr size_t kMaxSparseKeyCount = 4 << 10;
// The rows that pass through each stage of a lookup together. Each stage is a short loop without a branch that depends
// on a key, so that the processor overlaps the cache misses of many rows.
constexpr size_t kProbeChunkSize = 512;
// Longer keys use loops that are not unrolled, and a buffer on the heap.
constexpr size_t kMaxUnrolledWordCount = 6;

using Bucket = std::array<uint32_t, kBucketSize>;

uint64_t LoadWord(const void* words, size_t index) {
  return LoadUnaligned<uint64_t>(static_cast<const char*>(words) + index * sizeof(uint64_t));
}

// Unlike HashKeys, this hash is in no stored format and needs only 32 good bits. Short keys use operations that have
// vector instructions, and the others one wide multiplication for two words.
LOCKSTEP_INLINE inline uint32_t HashWords(const void* words, size_t word_count) {
  constexpr uint64_t kSeed = 0x243f6a8885a308d3;
  constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  const auto mix = [](uint64_t word) { return (word ^ word >> 32) * kMultiplier; };
  if (word_count == 1) return mix(mix(LoadWord(words, 0))) >> 32;
  if (word_count == 2) return mix(mix(mix(LoadWord(words, 0)) + kSeed) ^ mix(LoadWord(words, 1))) >> 32;
  uint64_t hash = kSeed;
  for (size_t word = 0; word < word_count; word += 2) {
    const uint64_t factor = word + 1 < word_count ? kMultiplier ^ LoadWord(words, word + 1) : kMultiplier;
    const UInt128 product = UInt128{hash ^ LoadWord(words, word)} * factor;
    hash = static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64);
  }
  return hash;
}

LOCKSTEP_INLINE inline bool HasEqualWords(const void* left, const void* right, size_t word_count) {
  uint64_t difference = 0;
#pragma clang loop vectorize(disable)
  for (size_t word = 0; word < word_count; ++word) difference |= LoadWord(left, word) ^ LoadWord(right, word);
  return difference == 0;
}

size_t GetHomePosition(uint32_t hash, uint32_t mask) { return hash & mask & ~(kBucketSize - 1); }

// Returns one bit for each entry of a bucket, which is set if the entry's bits under `mask` equal `expected`.
uint32_t MatchEntries(const uint32_t* bucket, uint32_t mask, uint32_t expected) {
  using Entries __attribute__((ext_vector_type(kBucketSize))) = uint32_t;
  using Flags __attribute__((ext_vector_type(kBucketSize))) = bool;
  Entries entries;
  std::memcpy(&entries, bucket, sizeof(entries));
  return __builtin_bit_cast(uint8_t, __builtin_convertvector((entries & mask) == expected, Flags));
}

// Sets slots[i] to the least slot in the home bucket whose entry has the bits of hashes[i], or to `last_slot` for the
// key comparison to refute. Without those bits and the 1, such an entry is its slot, and any other is at least `mask`.
LOCKSTEP_INLINE inline void ChooseCandidateSlots(const uint32_t* entries, uint32_t mask,
                                                 std::span<const uint32_t> hashes, uint32_t last_slot,
                                                 uint32_t* __restrict slots) {
  for (const uint32_t hash : hashes) __builtin_prefetch(entries + GetHomePosition(hash, mask));
  // Copying the buckets first lets the compiler choose among those of several rows with one instruction.
  std::array<Bucket, 64> buckets;
  for (size_t begin = 0; begin < hashes.size(); begin += buckets.size()) {
    const size_t count = std::min(buckets.size(), hashes.size() - begin);
    for (size_t index = 0; index < count; ++index) {
      std::memcpy(&buckets[index], entries + GetHomePosition(hashes[begin + index], mask), sizeof(Bucket));
    }
    for (size_t index = 0; index < count; ++index) {
      uint32_t slot = last_slot;
      for (const uint32_t entry : buckets[index]) slot = std::min(slot, (entry ^ (hashes[begin + index] & ~mask)) - 1);
      slots[begin + index] = slot;
    }
  }
}

}  // namespace

struct KeyTable::Chunk {
  Chunk(const KeyColumns& keys, size_t row_count, size_t word_count)
      : keys(keys), word_buffer(std::min(row_count, kProbeChunkSize) * word_count) {}

  const KeyColumns& keys;
  RowList rows{0, 0};
  absl::FixedArray<uint64_t, kProbeChunkSize * kMaxUnrolledWordCount> word_buffer;
  KeyCodec::EncodedKeys encoded;
  uint32_t* slots = nullptr;
  char** records = nullptr;
  std::array<uint32_t, kProbeChunkSize> hashes;
  std::array<uint8_t, kProbeChunkSize> is_miss;
};

// `kWordCount` is 0 if it exceeds kMaxUnrolledWordCount.
template <size_t kWordCount>
void KeyTable::FindCandidates(Chunk& chunk) const {
  RunVectorized([&]() LOCKSTEP_INLINE {
    const size_t word_count = kWordCount != 0 ? kWordCount : codec_.word_count();
    const size_t key_size = word_count * sizeof(uint64_t);
    const size_t row_count = chunk.rows.size();
    const uint64_t* words = chunk.encoded.words;
    for (size_t index = 0; index < row_count; ++index) {
      chunk.hashes[index] = HashWords(words + index * word_count, word_count);
    }
    ChooseCandidateSlots(index_.data(), index_.size() - 1, {chunk.hashes.data(), row_count}, size() - 1, chunk.slots);
    char** records = chunk.records;
    const size_t last_offset = entries_.record_size() - 1;
    entries_.VisitRecords(RowList({chunk.slots, row_count}), [=](size_t index, char* entry) {
      records[index] = entry + key_size;
      __builtin_prefetch(entry);
      __builtin_prefetch(entry + std::min(last_offset, kCacheLineSize));
    });
    uint8_t* is_miss = chunk.is_miss.data();
    const auto compare_key = [=](size_t index) LOCKSTEP_INLINE {
      is_miss[index] = !HasEqualWords(records[index] - key_size, words + index * word_count, word_count);
    };
    if (last_offset <= kCacheLineSize)
      return RowList(0, row_count).ForEach([=](size_t index, size_t) { compare_key(index); });
    for (size_t index = 0; index < row_count; ++index) {
      compare_key(index);
      __builtin_prefetch(records[index] - key_size + last_offset);
      if (last_offset > 2 * kCacheLineSize) __builtin_prefetch(records[index] - key_size + 2 * kCacheLineSize);
    }
  });
}

template <typename ResolveMiss>
void KeyTable::Probe(const KeyColumns& keys, RowList rows, uint32_t* slots, char** records, const uint8_t* is_selected,
                     ResolveMiss resolve_miss) const {
  static constexpr std::array kFinders = {&KeyTable::FindCandidates<0>, &KeyTable::FindCandidates<1>,
                                          &KeyTable::FindCandidates<2>, &KeyTable::FindCandidates<3>,
                                          &KeyTable::FindCandidates<4>, &KeyTable::FindCandidates<5>,
                                          &KeyTable::FindCandidates<6>};
  static_assert(kFinders.size() == kMaxUnrolledWordCount + 1);
  const auto find_candidates = kFinders[codec_.word_count() < kFinders.size() ? codec_.word_count() : 0];
  Chunk chunk(keys, rows.size(), codec_.word_count());
  std::array<char*, kProbeChunkSize> unused_records;
  for (size_t begin = 0; begin < rows.size(); begin += kProbeChunkSize) {
    chunk.rows = rows.GetPart(begin, std::min(kProbeChunkSize, rows.size() - begin));
    chunk.slots = slots + begin;
    chunk.records = records != nullptr ? records + begin : unused_records.data();
    chunk.encoded = codec_.Encode(keys.columns, chunk.rows, chunk.word_buffer.data());
    (this->*find_candidates)(chunk);
    if (chunk.encoded.has_remainders)
      codec_.CompareRemainders(keys.columns, chunk.rows, chunk.slots, chunk.is_miss.data());
    if (is_selected != nullptr) {
      std::transform(is_selected + begin, is_selected + begin + chunk.rows.size(), chunk.is_miss.begin(),
                     chunk.is_miss.begin(), std::bit_and<>());
    }
    ForEachFlag({chunk.is_miss.data(), chunk.rows.size()}, [&](size_t index) {
      const uint32_t slot = chunk.slots[index] = resolve_miss(chunk, index);
      chunk.records[index] = slot != kNoSlot ? GetRecord(slot) : nullptr;
    });
  }
}

inline size_t KeyTable::FindPosition(const Chunk& chunk, size_t index) const {
  const size_t word_count = codec_.word_count();
  const uint32_t hash = chunk.hashes[index];
  const auto mask = static_cast<uint32_t>(index_.size() - 1);
  for (size_t start = GetHomePosition(hash, mask);; start = (start + kBucketSize) & mask) {
    const uint32_t empty_entries = MatchEntries(&index_[start], ~0U, 0);
    for (uint32_t bits = MatchEntries(&index_[start], ~mask, hash & ~mask) & ~empty_entries; bits != 0;
         bits &= bits - 1) {
      const size_t position = start + std::countr_zero(bits);
      const uint32_t slot = (index_[position] & mask) - 1;
      uint8_t is_different =
          !HasEqualWords(entries_.GetRecord(slot), chunk.encoded.words + index * word_count, word_count);
      if (chunk.encoded.has_remainders) {
        codec_.CompareRemainders(chunk.keys.columns, chunk.rows.GetPart(index, 1), &slot, &is_different);
      }
      if (is_different == 0) return position;
    }
    if (empty_entries != 0) return start + std::countr_zero(empty_entries);
  }
}

inline uint32_t KeyTable::FindOrInsertKey(const Chunk& chunk, size_t index) {
  const auto slot = static_cast<uint32_t>(size());
  if (slot >= index_key_limit_) [[unlikely]] {
    RebuildIndex(size() + 1);
  }
  const auto mask = static_cast<uint32_t>(index_.size() - 1);
  uint32_t& entry = index_[FindPosition(chunk, index)];
  if (entry != 0) return (entry & mask) - 1;
  entry = (chunk.hashes[index] & ~mask) | (slot + 1);
  entries_.Grow(size() + 1);
  char* key = entries_.GetRecord(slot);
#pragma clang loop vectorize(disable) unroll(disable)
  for (size_t word = 0; word < codec_.word_count(); ++word) {
    std::memcpy(key + word * sizeof(uint64_t), &chunk.encoded.words[index * codec_.word_count() + word],
                sizeof(uint64_t));
  }
  if (chunk.encoded.has_remainders) codec_.StoreRemainder(chunk.keys.columns, chunk.rows[index], slot);
  return slot;
}

// Probe needs a key in slot 0.
void KeyTable::InsertFirstKey(const KeyColumns& keys, RowList rows) {
  codec_ = KeyCodec(keys.columns, rows);
  entries_ = SlotArray(std::string(GetKeySize(), '\0').append(initial_record_));
  if (keys.columns.empty()) return entries_.Grow(1);
  Chunk chunk(keys, 1, codec_.word_count());
  chunk.rows = rows.GetPart(0, 1);
  chunk.encoded = codec_.Encode(keys.columns, chunk.rows, chunk.word_buffer.data());
  chunk.hashes[0] = HashWords(chunk.encoded.words, codec_.word_count());
  FindOrInsertKey(chunk, 0);
}

void KeyTable::FindOrInsert(const KeyColumns& keys, RowList rows, uint32_t* slots, char** records,
                            const uint8_t* is_selected) {
  if (rows.size() == 0) return;
  if (size() == 0) {
    const size_t first_index =
        is_selected != nullptr ? std::find(is_selected, is_selected + rows.size(), 1) - is_selected : 0;
    InsertFirstKey(keys, rows.GetPart(first_index, rows.size() - first_index));
  }
  if (keys.columns.empty()) return Find(keys, rows, slots, records);
  Reserve(size());
  const size_t relocation_count = entries_.relocation_count();
  Probe(keys, rows, slots, records, is_selected,
        [this](const Chunk& chunk, size_t index) { return FindOrInsertKey(chunk, index); });
  if (records != nullptr && entries_.relocation_count() != relocation_count) {
    std::transform(slots, slots + rows.size(), records, [this](uint32_t slot) { return GetRecord(slot); });
  }
}

void KeyTable::Find(const KeyColumns& keys, RowList rows, uint32_t* slots, char** records) const {
  if (size() == 0 || keys.columns.empty()) {
    std::fill_n(slots, rows.size(), size() == 0 ? kNoSlot : 0);
    if (records != nullptr) std::fill_n(records, rows.size(), size() == 0 ? nullptr : GetRecord(0));
    return;
  }
  LOCKSTEP_CHECK(!index_.empty(), "Find on {} keys whose index was released", size());
  Probe(keys, rows, slots, records, nullptr, [this](const Chunk& chunk, size_t index) -> uint32_t {
    return (index_[FindPosition(chunk, index)] & (index_.size() - 1)) - 1;  // An empty entry gives kNoSlot.
  });
}

void KeyTable::Reserve(size_t key_count) {
  if (key_count > index_key_limit_) RebuildIndex(std::max(key_count, size()));
}

void KeyTable::ReleaseIndex() {
  index_ = std::vector<uint32_t>();
  index_key_limit_ = 0;
}

void KeyTable::RebuildIndex(size_t key_count) {
  // Small indexes are sparse because their memory does not matter and fewer rebuilds and collisions do.
  const size_t min_index_size = key_count < kMaxSparseKeyCount ? key_count * 4 : key_count * 4 / 3 + 1;
  const size_t index_size = std::bit_ceil(std::max(min_index_size, kMinIndexSize));
  if (index_size > kMaxIndexSize) throw JobError("one shard of an operator holds {} keys, the maximum", size());
  ReleaseIndex();  // Before the new one is allocated.
  index_.assign(index_size, 0);
  index_key_limit_ = index_size / 4 * 3;
  const auto mask = static_cast<uint32_t>(index_size - 1);
  std::array<uint32_t, kProbeChunkSize> hashes;
  for (size_t begin = 0; begin < size(); begin += kProbeChunkSize) {
    const RowList slots(begin, std::min(kProbeChunkSize, size() - begin));
    entries_.VisitRecords(slots, [&](size_t index, const char* entry) {
      hashes[index] = HashWords(entry, codec_.word_count());
      __builtin_prefetch(&index_[GetHomePosition(hashes[index], mask)], 1);
    });
    slots.ForEach([&](size_t index, size_t slot) {
      size_t start = GetHomePosition(hashes[index], mask);
      while (index_[start + kBucketSize - 1] != 0) start = (start + kBucketSize) & mask;
      index_[start + std::countr_zero(MatchEntries(&index_[start], ~0U, 0))] = (hashes[index] & ~mask) | (slot + 1);
    });
  }
}

std::vector<ColumnPtr> KeyTable::ExportKeys(RowList slots, char** records) const {
  absl::FixedArray<char*> own_addresses(records == nullptr ? slots.size() : 0);
  const std::span addresses(records == nullptr ? own_addresses.data() : records, slots.size());
  entries_.VisitRecords(slots, [=](size_t index, char* entry) { __builtin_prefetch(addresses[index] = entry); });
  std::vector<ColumnPtr> columns = codec_.Decode(slots, addresses);
  for (const size_t key_size = GetKeySize(); char*& address : addresses) address += key_size;
  return columns;
}

std::shared_ptr<const KeyTable> KeyTable::ShareRecords() const {
  auto view = std::make_shared<KeyTable>();
  view->codec_ = codec_.ShareRemainders();
  view->entries_ = entries_;
  return view;
}

void KeyTable::Compact(std::span<const uint32_t> kept_slots) {
  LOCKSTEP_CHECK(std::ranges::is_sorted(kept_slots), "the {} kept slots do not ascend", kept_slots.size());
  if (kept_slots.empty()) {
    *this = KeyTable(initial_record_);
    return;
  }
  codec_.Compact(kept_slots);
  entries_.Compact(kept_slots);
  RebuildIndex(size());
}

}  // namespace lockstep
