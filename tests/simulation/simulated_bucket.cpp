#include <map>

#include "common/error.h"
#include "simulation/simulated_storage.h"

namespace lockstep {
namespace {

class BucketStore final : public ObjectStore {
 public:
  explicit BucketStore(RemoteService& service) : service_(service) {}

  bool Create(const std::string& key, std::span<const std::string_view> parts) override {
    auto is_created = std::make_shared<bool>();
    std::string content;
    for (const std::string_view part : parts) content += part;
    service_.Request([=, objects = objects_] { *is_created = objects->emplace(key, content).second; }, true);
    return *is_created;
  }

  std::optional<std::string> Read(const std::string& key) override { return ReadRange(key, 0, std::string::npos); }

  std::optional<std::string> ReadRange(const std::string& key, uint64_t offset, uint64_t size) override {
    std::optional<std::string> content;
    service_.Request([&] {
      if (const auto object = objects_->find(key); object != objects_->end())
        content = object->second.substr(offset, size);
    });
    return content;
  }

  std::vector<ObjectInfo> List(const std::string& prefix, const std::string& start_after) override {
    std::vector<ObjectInfo> listing;
    service_.Request([&] {
      auto object = start_after < prefix ? objects_->lower_bound(prefix) : objects_->upper_bound(start_after);
      for (; object != objects_->end() && object->first.starts_with(prefix); ++object) {
        listing.push_back({object->first, object->second.size()});
      }
    });
    return listing;
  }

  void Delete(const std::string& key) override {
    service_.Request([key, objects = objects_] { objects->erase(key); }, true);
  }

 private:
  using Objects = std::map<std::string, std::string>;

  RemoteService& service_;
  std::shared_ptr<Objects> objects_ = std::make_shared<Objects>();
};

class SimulatedBucket final : public SimulatedStorage {
 public:
  explicit SimulatedBucket(RemoteService& service) : service_(service) {}

  std::shared_ptr<ObjectStore> OpenStore(const std::string& name) override {
    std::shared_ptr<ObjectStore>& store = stores_[name];
    if (store == nullptr) store = std::make_shared<BucketStore>(service_);
    return store;
  }

  void CutPower() override {}

 private:
  RemoteService& service_;
  std::map<std::string, std::shared_ptr<ObjectStore>> stores_;
};

}  // namespace

std::unique_ptr<SimulatedStorage> CreateSimulatedBucket(RemoteService& service) {
  return std::make_unique<SimulatedBucket>(service);
}

}  // namespace lockstep
