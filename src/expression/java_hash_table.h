#pragma once

#include <array>
#include <concepts>
#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "common/bytes.h"

namespace lockstep {

// Computes the iteration order of a java.util.HashMap: by bucket, and within one by insertion, except that a bucket
// with more than 8 keys is a red-black tree, whose shape decides the order. `Key` is std::string_view or int64_t.
// Not thread-safe.
template <typename Key>
class JavaHashTable {
 public:
  explicit JavaHashTable(size_t initial_capacity);

  // `key` is new, and outlives this object.
  void Insert(Key key, uint32_t hash_code);

  // `key` is present.
  void Remove(Key key, uint32_t hash_code);

  // Returns a number that ascends with the order of iteration, or std::nullopt if the key is absent.
  std::optional<uint64_t> FindRank(Key key, uint32_t hash_code) const;

  // Returns the keys as their indexes in the order of insertion, provided that none has been removed.
  std::vector<int> ListKeys() const;

  void Write(ByteWriter& writer) const
    requires std::integral<Key>;
  static JavaHashTable Read(ByteReader& reader)
    requires std::integral<Key>;

  size_t GetByteSize() const {
    return sizeof(*this) + nodes_.capacity() * sizeof(Node) + buckets_.capacity() * sizeof(Bucket);
  }

 private:
  static constexpr int kNone = -1;

  struct Node {
    Key key{};
    int32_t hash = 0;
    int previous = kNone;
    int next = kNone;
    int parent = kNone;
    std::array<int, 2> children = {kNone, kNone};
    bool is_red = false;
  };

  struct Bucket {
    int first = kNone;
    int last = kNone;
    int size = 0;
    int root = kNone;  // kNone unless the bucket is a tree.
  };

  Bucket& GetBucket(int node) { return buckets_[nodes_[node].hash & (buckets_.size() - 1)]; }
  void LinkAfter(int previous, int node, Bucket& bucket);
  void Unlink(int node, Bucket& bucket);
  void MoveRootToFront(Bucket& bucket);
  void Grow();
  void BuildTree(Bucket& bucket);
  // Returns the node's parent before the tree was rebalanced.
  int InsertIntoTree(int node, Bucket& bucket);
  void Rebalance(int node, Bucket& bucket);
  // Returns the node that has become free, which is another if `node` has taken over its key.
  int RemoveFromTree(int node, Bucket& bucket);
  // Adds a black node to the paths through `node`, which is about to lose one.
  void RebalanceBeforeRemoval(int node, Bucket& bucket);
  bool IsRed(int node) const { return node != kNone && nodes_[node].is_red; }
  void RotateAboveParent(int node, Bucket& bucket);
  bool IsRightChild(int node) const { return nodes_[nodes_[node].parent].children[1] == node; }

  std::vector<Node> nodes_;
  std::vector<Bucket> buckets_;
  size_t size_ = 0;
  int first_free_node_ = kNone;  // Free nodes are linked by `next`.
};

}  // namespace lockstep
