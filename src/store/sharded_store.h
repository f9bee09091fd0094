#pragma once

#include <memory>
#include <vector>

#include "common/server_monitor.h"
#include "store/object_store.h"

namespace lockstep {

// Divides objects among two or more independent `servers`, by key alone (docs/stores.md). What a node writes goes to
// one server, and the first server is kept free of it, so that bulk writes never delay the leader. Each key has one
// server, so calls remain linearizable, except for a listing that spans servers. Calls throw JobError if another list
// has written the location (store/server_list.h).
std::shared_ptr<ObjectStore> CreateShardedStore(std::vector<std::shared_ptr<ObjectStore>> servers);

// Returns nullptr unless `store` is a sharded store.
std::shared_ptr<const ServerMonitor> GetStoreMonitor(const ObjectStore& store);

// Returns 0 unless `store` is a sharded store.
size_t GetKeyServerIndex(const ObjectStore& store, std::string_view key);

// Returns the object with `key` of each server that has one. A store whose location contains or lies in that of `store`
// has another key for the same path, and so can choose another server. A listing has the key once for each object.
std::vector<std::string> ReadFromEveryServer(ObjectStore& store, const std::string& key);

// Call it before the first write. Release 0.2.0 recorded only the servers that it accessed, so only the objects that
// must exist tell an unused server from a replaced one. If `store` has such a server, it calls `list_required_keys`,
// and throws JobError if one belongs there.
void CheckUnconfirmedServers(ObjectStore& store, const std::function<std::vector<std::string>()>& list_required_keys);

// Throws JobError if `store` is only one of the servers of a sharded store.
void CheckStoreIsWhole(ObjectStore& store);

}  // namespace lockstep
