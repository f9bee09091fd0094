#pragma once

#include <functional>
#include <map>
#include <memory>

#include "store/file_system.h"

namespace lockstep {

// An in-memory file system that loses every name that was not synced. Not thread-safe.
class VolatileFileSystem final : public FileSystem {
 public:
  // Runs before each change. It may throw, as if the process had been killed.
  std::function<void()> before_change = [] {};
  // The number of the SyncDirectory call, counted from 1, that has no effect.
  int skipped_sync_number = 0;
  int sync_count = 0;
  int64_t age_seconds = 0;

  void LosePower() { RestoreDurableEntries(*root_); }

  bool WriteFile(const Path& path, std::span<const std::string_view> parts) override {
    before_change();
    const NodePtr parent = Find(path.parent_path());
    if (!parent) return false;
    const NodePtr file = parent->entries[path.filename()] = std::make_shared<Node>();
    for (const std::string_view part : parts) file->content += part;
    return true;
  }

  LinkResult LinkFile(const Path& source, const Path& target) override {
    before_change();
    const NodePtr file = Find(source);
    if (!file) return LinkResult::kSourceMissing;
    const bool is_new = Find(target.parent_path())->entries.try_emplace(target.filename(), file).second;
    return is_new ? LinkResult::kCreated : LinkResult::kTargetExists;
  }

  void RemoveFile(const Path& path) override {
    before_change();
    if (const NodePtr parent = Find(path.parent_path())) parent->entries.erase(path.filename());
  }

  std::optional<std::string> ReadFile(const Path& path, uint64_t offset, uint64_t size) override {
    const NodePtr file = Find(path);
    return file ? std::optional(file->content.substr(offset, size)) : std::nullopt;
  }

  std::optional<FileStatus> GetStatus(const Path& path) override {
    const NodePtr node = Find(path);
    if (!node) return std::nullopt;
    FileStatus status{node->is_directory, node->content.size(), 0, age_seconds};
    for (const auto& [name, sibling] : Find(path.parent_path())->entries) status.link_count += sibling == node ? 1 : 0;
    return status;
  }

  void CreateDirectory(const Path& path) override {
    before_change();
    if (const NodePtr parent = Find(path.parent_path())) {
      parent->entries.try_emplace(path.filename(), std::make_shared<Node>(Node{.is_directory = true}));
    }
  }

  void SyncDirectory(const Path& path) override {
    before_change();
    const NodePtr directory = Find(path);
    if (++sync_count != skipped_sync_number && directory) directory->durable_entries = directory->entries;
  }

  bool RemoveDirectory(const Path& path) override {
    if (!Find(path) || !Find(path)->entries.empty()) return false;
    RemoveFile(path);
    return true;
  }

  std::vector<std::string> ListDirectory(const Path& path) override {
    std::vector<std::string> names;
    if (const NodePtr directory = Find(path)) {
      for (const auto& [name, node] : directory->entries) names.push_back(name);
    }
    return names;
  }

 private:
  struct Node;
  using NodePtr = std::shared_ptr<Node>;
  struct Node {
    bool is_directory = false;
    std::string content;
    std::map<std::string, NodePtr> entries;
    std::map<std::string, NodePtr> durable_entries;
  };

  static void RestoreDurableEntries(Node& directory) {
    directory.entries = directory.durable_entries;
    for (const auto& [name, node] : directory.entries) RestoreDurableEntries(*node);
  }

  NodePtr Find(const Path& path) const {
    NodePtr node = root_;
    for (const Path& name : path.relative_path()) {
      const auto entry = node->entries.find(name);
      if (entry == node->entries.end()) return nullptr;
      node = entry->second;
    }
    return node;
  }

  NodePtr root_ = std::make_shared<Node>(Node{.is_directory = true});
};

}  // namespace lockstep
