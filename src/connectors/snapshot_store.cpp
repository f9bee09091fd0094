#include "connectors/snapshot_store.h"

#include <cstdlib>

#include "common/error.h"
#include "store/object_store.h"

namespace lockstep {
namespace {

std::shared_ptr<ObjectStore> OpenTemporaryStore() {
  std::string path = std::filesystem::temp_directory_path() / "lockstep-snapshots-XXXXXX";
  if (mkdtemp(path.data()) == nullptr) {
    throw JobError("cannot create the directory {}: {}", path, std::system_category().message(errno));
  }
  const std::shared_ptr<ObjectStore> store = OpenObjectStore(path);
  return {store.get(), [store, path](ObjectStore* /*store*/) {
            std::error_code error;
            std::filesystem::remove_all(path, error);
          }};
}

}  // namespace

void SnapshotStore::AttachJobStore(std::shared_ptr<ObjectStore> store) {
  const std::scoped_lock lock(mutex_);
  store_ = std::move(store);
}

void SnapshotStore::RaiseKeyPrefix(const std::string& key_prefix) {
  const std::scoped_lock lock(mutex_);
  if (key_prefix > key_prefix_) key_prefix_ = key_prefix;
}

std::string SnapshotStore::GetKeyPrefix() {
  const std::scoped_lock lock(mutex_);
  return key_prefix_;
}

std::shared_ptr<ObjectStore> SnapshotStore::GetStore() {
  const std::scoped_lock lock(mutex_);
  if (!store_) store_ = OpenTemporaryStore();
  return store_;
}

}  // namespace lockstep
