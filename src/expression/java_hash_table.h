#pragma once

#include <array>
#include <cstdint>
#include <string_view>
#include <vector>

namespace lockstep {

// Computes the iteration order of a java.util.HashMap: by bucket, and within one by insertion, except that a bucket
// with more than 8 keys is a red-black tree, whose shape decides the order. Not thread-safe.
class JavaHashTable {
 public:
  explicit JavaHashTable(size_t initial_capacity);

  // `key` is new, and outlives this object.
  void Insert(std::string_view key, uint32_t hash_code);

  // Returns the keys as their indexes in the order of insertion.
  std::vector<int> ListKeys() const;

 private:
  static constexpr int kNone = -1;

  struct Node {
    std::string_view key;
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
  void MoveRootToFront(Bucket& bucket);
  void Grow();
  void BuildTree(Bucket& bucket);
  // Returns the node's parent before the tree was rebalanced.
  int InsertIntoTree(int node, Bucket& bucket);
  void Rebalance(int node, Bucket& bucket);
  void RotateAboveParent(int node, Bucket& bucket);
  bool IsRightChild(int node) const { return nodes_[nodes_[node].parent].children[1] == node; }

  std::vector<Node> nodes_;
  std::vector<Bucket> buckets_;
};

}  // namespace lockstep
