#include "expression/java_long_set.h"

#include <algorithm>

namespace lockstep {
namespace {

constexpr size_t kDefaultCapacity = 16;
constexpr size_t kMaxSmallSize = 8;

uint32_t HashLong(int64_t key) { return static_cast<uint32_t>(key ^ key >> 32); }

}  // namespace

void JavaLongSet::Insert(int64_t key) {
  if (table_) {
    if (!table_->FindRank(key, HashLong(key))) table_->Insert(key, HashLong(key));
    return;
  }
  if (std::ranges::find(keys_, key) == keys_.end()) keys_.push_back(key);
  if (keys_.size() <= kMaxSmallSize) return;
  table_ = std::make_unique<JavaHashTable<int64_t>>(kDefaultCapacity);
  for (const int64_t element : keys_) table_->Insert(element, HashLong(element));
  keys_.clear();
}

void JavaLongSet::Remove(int64_t key) {
  if (table_) return table_->Remove(key, HashLong(key));
  const auto* element = std::ranges::find(keys_, key);
  LOCKSTEP_CHECK(element != keys_.end(), "the key {} is absent", key);
  keys_.erase(element);
}

uint64_t JavaLongSet::GetRank(int64_t key) const {
  const uint32_t hash_code = HashLong(key);
  if (table_) return table_->FindRank(key, hash_code).value();
  return (hash_code ^ hash_code >> 16) % kDefaultCapacity * kMaxSmallSize +
         (std::ranges::find(keys_, key) - keys_.begin());
}

std::string JavaLongSet::Serialize() const {
  std::string bytes;
  ByteWriter writer(bytes);
  writer.WriteVarint(keys_.size());
  for (const int64_t key : keys_) writer.Write(key);
  if (table_) table_->Write(writer);
  return bytes;
}

JavaLongSet JavaLongSet::Deserialize(std::string_view bytes) {
  ByteReader reader(bytes);
  JavaLongSet set;
  for (uint64_t count = reader.ReadVarint(); count > 0; --count) set.keys_.push_back(reader.Read<int64_t>());
  if (!reader.remaining().empty())
    set.table_ = std::make_unique<JavaHashTable<int64_t>>(JavaHashTable<int64_t>::Read(reader));
  return set;
}

}  // namespace lockstep
