#include <algorithm>
#include <map>

#include "simulation/simulated_storage.h"
#include "store/directory_store.h"

namespace lockstep {
namespace {

struct Inode;
using Entries = std::map<std::string, std::shared_ptr<Inode>, std::less<>>;

struct Inode {
  uint64_t number = 0;
  bool is_directory = false;
  Duration creation_time{};
  std::string content;
  uint64_t link_count = 0;
  Entries entries;
  Entries synced_entries;
};

class SimulatedFileSystem final : public FileSystem {
 public:
  explicit SimulatedFileSystem(RemoteService& service) : service_(service), root_(CreateInode(true)) {}

  bool WriteFile(const Path& path, std::span<const std::string_view> parts) override {
    const std::shared_ptr<Inode> file = CreateInode(false);
    for (const std::string_view part : parts) file->content += part;
    LinkResult result{};
    service_.Request([&] { result = AddEntry(path, file); });
    return result == LinkResult::kCreated;
  }

  LinkResult LinkFile(const Path& source, const Path& target) override {
    LinkResult result{};
    service_.Request([&] { result = AddEntry(target, FindInode(source.native())); });
    return result;
  }

  void RemoveFile(const Path& path) override {
    service_.Request([&] { RemoveEntry(path); });
  }

  std::optional<std::string> ReadFile(const Path& path, uint64_t offset, uint64_t size) override {
    std::optional<std::string> content;
    service_.Request([&] {
      if (const auto file = FindInode(path.native())) content = file->content.substr(offset, size);
    });
    return content;
  }

  // It takes no time, because the store calls it for names in an order that depends on their random suffixes.
  std::optional<FileStatus> GetStatus(const Path& path) override {
    const std::shared_ptr<Inode> inode = FindInode(path.native());
    if (inode == nullptr) return std::nullopt;
    return FileStatus{inode->is_directory, inode->content.size(), inode->link_count,
                      (service_.scheduler().now() - inode->creation_time) / std::chrono::seconds(1)};
  }

  void CreateDirectory(const Path& path) override {
    service_.Request([&] { AddEntry(path, CreateInode(true)); });
  }

  void SyncDirectory(const Path& path) override {
    // The checks must not make durable what the product has failed to.
    if (service_.scheduler().GetBlockingProcess() == nullptr) return;
    service_.Request([&] {
      if (const auto directory = FindInode(path.native())) directory->synced_entries = directory->entries;
    });
  }

  bool RemoveDirectory(const Path& path) override {
    bool is_removed = false;
    service_.Request([&] {
      const std::shared_ptr<Inode> directory = FindInode(path.native());
      is_removed = directory != nullptr && directory->entries.empty();
      if (is_removed) RemoveEntry(path);
    });
    return is_removed;
  }

  std::vector<std::string> ListDirectory(const Path& path) override {
    std::vector<std::string> names;
    service_.Request([&] {
      const std::shared_ptr<Inode> directory = FindInode(path.native());
      if (directory != nullptr) names = SortByAge(directory->entries);
    });
    return names;
  }

  void CutPower() { RevertDirectory(*root_, service_.scheduler().DrawChoice<double>({0, 0.5})); }

 private:
  // Temporary names are random, so their order must not influence the simulation.
  static std::vector<std::string> SortByAge(const Entries& entries) {
    std::vector<std::string> names;
    for (const auto& [name, inode] : entries) names.push_back(name);
    std::ranges::stable_sort(names, {}, [&](const std::string& name) { return entries.at(name)->number; });
    return names;
  }

  std::shared_ptr<Inode> CreateInode(bool is_directory) {
    return std::make_shared<Inode>(Inode{++inode_count_, is_directory, service_.scheduler().now()});
  }

  std::shared_ptr<Inode> FindInode(std::string_view path) const {
    if (path.size() <= 1) return root_;
    const size_t slash = path.rfind('/');
    const std::shared_ptr<Inode> parent = FindInode(path.substr(0, slash));
    if (parent == nullptr) return nullptr;
    const auto entry = parent->entries.find(path.substr(slash + 1));
    return entry == parent->entries.end() ? nullptr : entry->second;
  }

  LinkResult AddEntry(const Path& path, const std::shared_ptr<Inode>& inode) {
    const std::shared_ptr<Inode> parent = FindInode(path.parent_path().native());
    if (parent == nullptr || inode == nullptr) return LinkResult::kSourceMissing;
    if (!parent->entries.emplace(path.filename().native(), inode).second) return LinkResult::kTargetExists;
    ++inode->link_count;
    return LinkResult::kCreated;
  }

  void RemoveEntry(const Path& path) {
    const std::shared_ptr<Inode> parent = FindInode(path.parent_path().native());
    if (parent == nullptr) return;
    if (const auto entry = parent->entries.extract(path.filename().native())) --entry.mapped()->link_count;
  }

  // Each unsynced change survives with `survival_probability`.
  void RevertDirectory(Inode& directory, double survival_probability) {
    Scheduler& scheduler = service_.scheduler();
    Entries entries;
    for (const std::string& name : SortByAge(directory.synced_entries)) {
      if (directory.entries.contains(name) || !scheduler.DrawChance(survival_probability)) {
        entries[name] = directory.synced_entries.at(name);
      }
    }
    for (const std::string& name : SortByAge(directory.entries)) {
      if (scheduler.DrawChance(survival_probability)) entries[name] = directory.entries.at(name);
    }
    directory.entries = directory.synced_entries = entries;
    for (const auto& [name, inode] : entries) inode->link_count = 0;
    for (const auto& [name, inode] : entries) {
      ++inode->link_count;
      if (inode->is_directory) RevertDirectory(*inode, survival_probability);
    }
  }

  RemoteService& service_;
  uint64_t inode_count_ = 0;
  std::shared_ptr<Inode> root_;
};

class SimulatedDisk final : public SimulatedStorage {
 public:
  explicit SimulatedDisk(RemoteService& service) : file_system_(std::make_shared<SimulatedFileSystem>(service)) {}

  std::shared_ptr<ObjectStore> OpenStore(const std::string& name) override {
    return OpenDirectoryStore("/" + name, file_system_);
  }

  void CutPower() override { file_system_->CutPower(); }

 private:
  std::shared_ptr<SimulatedFileSystem> file_system_;
};

}  // namespace

std::unique_ptr<SimulatedStorage> CreateSimulatedDisk(RemoteService& service) {
  return std::make_unique<SimulatedDisk>(service);
}

}  // namespace lockstep
