#include "expression/java_hash_table.h"

#include <bit>
#include <utility>

namespace lockstep {
namespace {

constexpr int kMaxListSize = 8;
constexpr int kMinTreeSize = 7;                 // After a bucket has been divided.
constexpr size_t kMinBucketCountForTrees = 64;  // A smaller table grows instead.

}  // namespace

JavaHashTable::JavaHashTable(size_t initial_capacity) : buckets_(std::bit_ceil(initial_capacity)) {}

void JavaHashTable::Insert(std::string_view key, uint32_t hash_code) {
  const auto node = static_cast<int>(nodes_.size());
  nodes_.push_back({key, static_cast<int32_t>(hash_code ^ hash_code >> 16)});
  Bucket& bucket = GetBucket(node);
  if (bucket.root != kNone) {
    LinkAfter(InsertIntoTree(node, bucket), node, bucket);
    MoveRootToFront(bucket);
  } else {
    LinkAfter(bucket.last, node, bucket);
    if (bucket.size > kMaxListSize) buckets_.size() < kMinBucketCountForTrees ? Grow() : BuildTree(bucket);
  }
  if (nodes_.size() > buckets_.size() * 3 / 4) Grow();
}

std::vector<int> JavaHashTable::ListKeys() const {
  std::vector<int> keys;
  keys.reserve(nodes_.size());
  for (const Bucket& bucket : buckets_) {
    for (int node = bucket.first; node != kNone; node = nodes_[node].next) keys.push_back(node);
  }
  return keys;
}

void JavaHashTable::LinkAfter(int previous, int node, Bucket& bucket) {
  const int next = std::exchange(previous == kNone ? bucket.first : nodes_[previous].next, node);
  (next == kNone ? bucket.last : nodes_[next].previous) = node;
  nodes_[node].previous = previous;
  nodes_[node].next = next;
  ++bucket.size;
}

void JavaHashTable::MoveRootToFront(Bucket& bucket) {
  const Node& root = nodes_[bucket.root];
  if (root.previous == kNone) return;
  nodes_[root.previous].next = root.next;
  (root.next == kNone ? bucket.last : nodes_[root.next].previous) = root.previous;
  --bucket.size;
  LinkAfter(kNone, bucket.root, bucket);
}

void JavaHashTable::Grow() {
  const std::vector<int> keys = ListKeys();
  const std::vector<Bucket> old_buckets = std::exchange(buckets_, std::vector<Bucket>(2 * buckets_.size()));
  for (const int node : keys) LinkAfter(GetBucket(node).last, node, GetBucket(node));
  for (size_t index = 0; index < buckets_.size(); ++index) {
    const Bucket& old_bucket = old_buckets[index % old_buckets.size()];
    Bucket& bucket = buckets_[index];
    if (old_bucket.root == kNone || bucket.size < kMinTreeSize) continue;
    if (bucket.size == old_bucket.size) {
      bucket.root = old_bucket.root;
    } else {
      BuildTree(bucket);
    }
  }
}

void JavaHashTable::BuildTree(Bucket& bucket) {
  for (int node = bucket.first; node != kNone; node = nodes_[node].next) InsertIntoTree(node, bucket);
  MoveRootToFront(bucket);
}

int JavaHashTable::InsertIntoTree(int node, Bucket& bucket) {
  const auto get_sort_key = [&](int index) { return std::pair(nodes_[index].hash, nodes_[index].key); };
  int parent = kNone;
  int* link = &bucket.root;
  while (*link != kNone) {
    parent = *link;
    link = &nodes_[parent].children[get_sort_key(node) > get_sort_key(parent)];
  }
  *link = node;
  nodes_[node].parent = parent;
  nodes_[node].children = {kNone, kNone};
  nodes_[node].is_red = true;
  Rebalance(node, bucket);
  return parent;
}

void JavaHashTable::Rebalance(int node, Bucket& bucket) {
  while (node != bucket.root && nodes_[nodes_[node].parent].is_red) {
    int parent = nodes_[node].parent;
    const int grandparent = nodes_[parent].parent;
    const int uncle = nodes_[grandparent].children[!IsRightChild(parent)];
    nodes_[grandparent].is_red = true;
    if (uncle != kNone && nodes_[uncle].is_red) {
      nodes_[parent].is_red = nodes_[uncle].is_red = false;
      node = grandparent;
      continue;
    }
    if (IsRightChild(node) != IsRightChild(parent)) {
      RotateAboveParent(node, bucket);
      std::swap(node, parent);
    }
    nodes_[parent].is_red = false;
    RotateAboveParent(parent, bucket);
  }
  nodes_[bucket.root].is_red = false;
}

void JavaHashTable::RotateAboveParent(int node, Bucket& bucket) {
  const int parent = nodes_[node].parent;
  const int grandparent = nodes_[parent].parent;
  const bool is_right = IsRightChild(node);
  (grandparent == kNone ? bucket.root : nodes_[grandparent].children[IsRightChild(parent)]) = node;
  const int inner_child = std::exchange(nodes_[node].children[!is_right], parent);
  nodes_[parent].children[is_right] = inner_child;
  if (inner_child != kNone) nodes_[inner_child].parent = parent;
  nodes_[parent].parent = node;
  nodes_[node].parent = grandparent;
}

}  // namespace lockstep
