#include "checkpoint/part_cache.h"

#include <algorithm>
#include <deque>
#include <mutex>
#include <numeric>
#include <utility>

#include "checkpoint/store_layout.h"

namespace lockstep {
namespace {

constexpr size_t kMaxEntryCount = 4096;

std::string Concatenate(std::span<const std::string_view> parts) {
  std::string bytes;
  bytes.reserve(std::transform_reduce(parts.begin(), parts.end(), size_t{0}, std::plus(), std::ranges::size));
  for (const std::string_view part : parts) bytes += part;
  return bytes;
}

class PartCache final : public ObjectStore {
 public:
  PartCache(std::shared_ptr<ObjectStore> store, size_t max_bytes) : store_(std::move(store)), max_bytes_(max_bytes) {}

  bool Create(const std::string& key, std::span<const std::string_view> parts) override {
    if (!store_->Create(key, parts)) return false;
    if (key.starts_with(kPartDirectory)) Insert(key, Concatenate(parts));
    return true;
  }

  std::optional<std::string> Read(const std::string& key) override { return store_->Read(key); }

  std::optional<std::string> ReadRange(const std::string& key, uint64_t offset, uint64_t size) override {
    const Content content = key.starts_with(kPartDirectory) ? FindOrFetch(key) : nullptr;
    if (content == nullptr || offset + size > content->size()) return store_->ReadRange(key, offset, size);
    return content->substr(offset, size);
  }

  std::vector<ObjectInfo> List(const std::string& prefix, const std::string& start_after) override {
    return store_->List(prefix, start_after);
  }

  void Delete(const std::string& key) override {
    store_->Delete(key);
    const std::scoped_lock lock(mutex_);
    Erase(key);
  }

 private:
  using Content = std::shared_ptr<const std::string>;

  // An entry outlives its content, so that no object is fetched whole twice, however small the cache is.
  struct Entry {
    std::string key;
    Content content;
  };

  Content FindOrFetch(const std::string& key) {
    {
      const std::scoped_lock lock(mutex_);
      const auto entry = std::ranges::find(entries_, key, &Entry::key);
      if (entry != entries_.end()) return entry->content;
      entries_.push_back({key, nullptr});
    }
    std::optional<std::string> bytes = store_->Read(key);
    return bytes ? Insert(key, std::move(*bytes)) : nullptr;
  }

  Content Insert(const std::string& key, std::string bytes) {
    auto content = std::make_shared<const std::string>(std::move(bytes));
    const std::scoped_lock lock(mutex_);
    Erase(key);
    entries_.push_back({key, content});
    byte_count_ += content->size();
    for (auto entry = entries_.begin(); byte_count_ > max_bytes_; ++entry) ReleaseContent(*entry);
    for (; entries_.size() > kMaxEntryCount; entries_.pop_front()) ReleaseContent(entries_.front());
    return content;
  }

  void Erase(const std::string& key) {
    const auto entry = std::ranges::find(entries_, key, &Entry::key);
    if (entry == entries_.end()) return;
    ReleaseContent(*entry);
    entries_.erase(entry);
  }

  void ReleaseContent(Entry& entry) {
    if (entry.content != nullptr) byte_count_ -= std::exchange(entry.content, nullptr)->size();
  }

  const std::shared_ptr<ObjectStore> store_;
  const size_t max_bytes_;
  std::mutex mutex_;
  std::deque<Entry> entries_;  // The oldest first.
  size_t byte_count_ = 0;
};

}  // namespace

std::shared_ptr<ObjectStore> CreatePartCache(std::shared_ptr<ObjectStore> store, size_t max_bytes) {
  return std::make_shared<PartCache>(std::move(store), max_bytes);
}

}  // namespace lockstep
