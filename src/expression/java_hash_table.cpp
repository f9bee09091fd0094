#include "expression/java_hash_table.h"

#include <bit>
#include <utility>

namespace lockstep {
namespace {

constexpr int kMaxListSize = 8;
constexpr int kMinTreeSize = 7;                 // After a bucket has been divided.
constexpr size_t kMinBucketCountForTrees = 64;  // A smaller table grows instead.

int32_t SpreadHashCode(uint32_t hash_code) { return static_cast<int32_t>(hash_code ^ hash_code >> 16); }

}  // namespace

template <typename Key>
JavaHashTable<Key>::JavaHashTable(size_t initial_capacity) : buckets_(std::bit_ceil(initial_capacity)) {}

template <typename Key>
void JavaHashTable<Key>::Insert(Key key, uint32_t hash_code) {
  if (first_free_node_ == kNone) {
    first_free_node_ = static_cast<int>(nodes_.size());
    nodes_.emplace_back();
  }
  const int node = std::exchange(first_free_node_, nodes_[first_free_node_].next);
  nodes_[node] = {key, SpreadHashCode(hash_code)};
  Bucket& bucket = GetBucket(node);
  if (bucket.root != kNone) {
    LinkAfter(InsertIntoTree(node, bucket), node, bucket);
    MoveRootToFront(bucket);
  } else {
    LinkAfter(bucket.last, node, bucket);
    if (bucket.size > kMaxListSize) buckets_.size() < kMinBucketCountForTrees ? Grow() : BuildTree(bucket);
  }
  if (++size_ > buckets_.size() * 3 / 4) Grow();
}

template <typename Key>
void JavaHashTable<Key>::Remove(Key key, uint32_t hash_code) {
  Bucket& bucket = buckets_[SpreadHashCode(hash_code) & (buckets_.size() - 1)];
  int node = bucket.first;
  while (nodes_.at(node).key != key) node = nodes_[node].next;
  Unlink(node, bucket);
  if (bucket.root != kNone) {
    // Java estimates from the top of the tree whether it is too small.
    const auto [left, right] = nodes_[bucket.root].children;
    if (left == kNone || right == kNone || nodes_[left].children[0] == kNone) {
      bucket.root = kNone;
    } else {
      node = RemoveFromTree(node, bucket);
      MoveRootToFront(bucket);
    }
  }
  nodes_[node].next = std::exchange(first_free_node_, node);
  --size_;
}

template <typename Key>
std::optional<uint64_t> JavaHashTable<Key>::FindRank(Key key, uint32_t hash_code) const {
  const size_t index = SpreadHashCode(hash_code) & (buckets_.size() - 1);
  uint64_t rank = uint64_t{index} << 32;
  for (int node = buckets_[index].first; node != kNone; node = nodes_[node].next, ++rank) {
    if (nodes_[node].key == key) return rank;
  }
  return std::nullopt;
}

template <typename Key>
void JavaHashTable<Key>::Write(ByteWriter& writer) const
  requires std::integral<Key>
{
  const auto write = [&](const auto&... fields) { (writer.Write(fields), ...); };
  write(uint64_t{buckets_.size()}, uint64_t{nodes_.size()}, first_free_node_);
  for (const auto& [first, last, size, root] : buckets_) write(first, last, size, root);
  for (const auto& [key, hash, previous, next, parent, children, is_red] : nodes_)
    write(key, hash, previous, next, parent, children, is_red);
}

template <typename Key>
auto JavaHashTable<Key>::Read(ByteReader& reader) -> JavaHashTable
  requires std::integral<Key>
{
  const auto read = [&]<typename... T>(T&... fields) { ((fields = reader.Read<T>()), ...); };
  JavaHashTable table(reader.Read<uint64_t>());
  table.nodes_.resize(reader.Read<uint64_t>());
  read(table.first_free_node_);
  for (auto& [first, last, size, root] : table.buckets_) {
    read(first, last, size, root);
    table.size_ += size;
  }
  for (auto& [key, hash, previous, next, parent, children, is_red] : table.nodes_)
    read(key, hash, previous, next, parent, children, is_red);
  return table;
}

template <typename Key>
std::vector<int> JavaHashTable<Key>::ListKeys() const {
  std::vector<int> keys;
  keys.reserve(nodes_.size());
  for (const Bucket& bucket : buckets_) {
    for (int node = bucket.first; node != kNone; node = nodes_[node].next) keys.push_back(node);
  }
  return keys;
}

template <typename Key>
void JavaHashTable<Key>::LinkAfter(int previous, int node, Bucket& bucket) {
  const int next = std::exchange(previous == kNone ? bucket.first : nodes_[previous].next, node);
  (next == kNone ? bucket.last : nodes_[next].previous) = node;
  nodes_[node].previous = previous;
  nodes_[node].next = next;
  ++bucket.size;
}

template <typename Key>
void JavaHashTable<Key>::Unlink(int node, Bucket& bucket) {
  const int previous = nodes_[node].previous;
  const int next = nodes_[node].next;
  (previous == kNone ? bucket.first : nodes_[previous].next) = next;
  (next == kNone ? bucket.last : nodes_[next].previous) = previous;
  --bucket.size;
}

template <typename Key>
void JavaHashTable<Key>::MoveRootToFront(Bucket& bucket) {
  Unlink(bucket.root, bucket);
  LinkAfter(kNone, bucket.root, bucket);
}

template <typename Key>
void JavaHashTable<Key>::Grow() {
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

template <typename Key>
void JavaHashTable<Key>::BuildTree(Bucket& bucket) {
  for (int node = bucket.first; node != kNone; node = nodes_[node].next) InsertIntoTree(node, bucket);
  MoveRootToFront(bucket);
}

template <typename Key>
int JavaHashTable<Key>::InsertIntoTree(int node, Bucket& bucket) {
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

template <typename Key>
void JavaHashTable<Key>::Rebalance(int node, Bucket& bucket) {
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

template <typename Key>
int JavaHashTable<Key>::RemoveFromTree(int node, Bucket& bucket) {
  if (nodes_[node].children[0] != kNone && nodes_[node].children[1] != kNone) {
    int successor = nodes_[node].children[1];
    while (nodes_[successor].children[0] != kNone) successor = nodes_[successor].children[0];
    nodes_[node].key = nodes_[successor].key;
    nodes_[node].hash = nodes_[successor].hash;
    LinkAfter(successor, node, bucket);
    Unlink(successor, bucket);
    node = successor;
  }
  const int child = nodes_[node].children[nodes_[node].children[0] == kNone];
  if (child == kNone && !nodes_[node].is_red) RebalanceBeforeRemoval(node, bucket);
  // The root has two children, so `node` has a parent.
  nodes_[nodes_[node].parent].children[IsRightChild(node)] = child;
  if (child != kNone) {
    nodes_[child].parent = nodes_[node].parent;
    nodes_[child].is_red = false;
  }
  return node;
}

template <typename Key>
void JavaHashTable<Key>::RebalanceBeforeRemoval(int node, Bucket& bucket) {
  while (node != bucket.root && !nodes_[node].is_red) {
    const int parent = nodes_[node].parent;
    const bool is_right = IsRightChild(node);
    const auto get_sibling = [&] { return nodes_[parent].children[!is_right]; };
    const auto rotate_with_color = [&](int child) {
      std::swap(nodes_[child].is_red, nodes_[nodes_[child].parent].is_red);
      RotateAboveParent(child, bucket);
    };
    if (IsRed(get_sibling())) rotate_with_color(get_sibling());
    if (const auto nephews = nodes_[get_sibling()].children; !IsRed(nephews[!is_right])) {
      if (!IsRed(nephews[is_right])) {
        nodes_[get_sibling()].is_red = true;
        node = parent;
        continue;
      }
      rotate_with_color(nephews[is_right]);
    }
    nodes_[nodes_[get_sibling()].children[!is_right]].is_red = false;
    rotate_with_color(get_sibling());
    return;
  }
  nodes_[node].is_red = false;
}

template <typename Key>
void JavaHashTable<Key>::RotateAboveParent(int node, Bucket& bucket) {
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

template class JavaHashTable<std::string_view>;
template class JavaHashTable<int64_t>;

}  // namespace lockstep
