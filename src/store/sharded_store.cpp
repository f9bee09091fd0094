#include "store/sharded_store.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <charconv>

namespace lockstep {
namespace {

using namespace std::string_view_literals;

// What the leader writes: the log, manifests and the markers of sinks.
constexpr std::array kLeaderDirectories = {"log/"sv, "manifests/"sv, "_lockstep/"sv};

// Returns the number after the last '-' before `end`, or 0.
uint64_t ParseShardIndex(std::string_view key, size_t end) {
  const std::string_view head = key.substr(0, end);
  const std::string_view digits = head.substr(head.rfind('-') + 1);
  uint64_t shard_index = 0;
  std::from_chars(digits.begin(), digits.end(), shard_index);
  return shard_index;
}

class ShardedStore final : public ObjectStore {
 public:
  explicit ShardedStore(std::vector<std::shared_ptr<ObjectStore>> servers) : servers_(std::move(servers)) {}

  bool Create(const std::string& key, std::span<const std::string_view> parts) override {
    return GetServer(key).Create(key, parts);
  }

  std::optional<std::string> Read(const std::string& key) override { return GetServer(key).Read(key); }

  std::optional<std::string> ReadRange(const std::string& key, uint64_t offset, uint64_t size) override {
    return GetServer(key).ReadRange(key, offset, size);
  }

  std::vector<ObjectInfo> List(const std::string& prefix, const std::string& start_after) override {
    if (ObjectStore* server = FindServer(prefix)) return server->List(prefix, start_after);
    std::vector<ObjectInfo> objects;
    for (const auto& server : servers_) std::ranges::move(server->List(prefix, start_after), back_inserter(objects));
    std::ranges::sort(objects, {}, &ObjectInfo::key);
    return objects;
  }

  void Delete(const std::string& key) override { GetServer(key).Delete(key); }

 private:
  ObjectStore& GetShardServer(uint64_t shard_index) const { return *servers_[1 + shard_index % (servers_.size() - 1)]; }

  // Returns the server of all keys that start with `prefix`, or nullptr if they can have several.
  ObjectStore* FindServer(std::string_view prefix) const {
    const std::string_view directory = prefix.substr(0, prefix.find('/') + 1);
    if (std::ranges::count(kLeaderDirectories, directory) != 0) return servers_.front().get();
    // A node's parts and trails are under DIRECTORY/JOB-SHARD/.
    const size_t end = prefix.find('/', directory.size());
    return end == std::string_view::npos ? nullptr : &GetShardServer(ParseShardIndex(prefix, end));
  }

  ObjectStore& GetServer(std::string_view key) const {
    if (ObjectStore* server = FindServer(key)) return *server;
    // A sink's files are named ...-SHARD-N.FORMAT. Other keys, such as those of probes, go to any server.
    if (key.starts_with("part-")) return GetShardServer(ParseShardIndex(key, key.rfind('-')));
    return *servers_[XXH3_64bits(key.data(), key.size()) % servers_.size()];
  }

  const std::vector<std::shared_ptr<ObjectStore>> servers_;
};

}  // namespace

std::shared_ptr<ObjectStore> CreateShardedStore(std::vector<std::shared_ptr<ObjectStore>> servers) {
  return std::make_shared<ShardedStore>(std::move(servers));
}

}  // namespace lockstep
