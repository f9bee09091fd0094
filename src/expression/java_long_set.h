#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <string>

#include "expression/java_hash_table.h"

namespace lockstep {

// The keys of a java.util.HashMap<Long, ?> of the default capacity, with their order of iteration. Not thread-safe.
class JavaLongSet {
 public:
  // Does nothing if `key` is present.
  void Insert(int64_t key);

  // For both, `key` is present. Ranks ascend with the order of iteration, until the set changes.
  void Remove(int64_t key);
  uint64_t GetRank(int64_t key) const;

  std::string Serialize() const;
  static JavaLongSet Deserialize(std::string_view bytes);

  // Approximate for a small set.
  size_t GetHeapByteSize() const { return table_ ? table_->GetByteSize() : 0; }

 private:
  // By insertion, while there have never been so many that the table could grow or have a tree.
  absl::InlinedVector<int64_t, 2> keys_;
  std::unique_ptr<JavaHashTable<int64_t>> table_;  // Afterwards.
};

}  // namespace lockstep
