#pragma once

#include <atomic>
#include <memory>
#include <set>
#include <vector>

#include "store/object_store.h"

namespace lockstep {

// On each of several servers: its position in the list. The keys of the list's other records start with it.
inline constexpr const char* kServerPositionKey = "_lockstep/server";

// The servers of one location. Another list than the one that wrote the location would look for each object on another
// server, so the first write records the list on all of them. Thread-safe. The calls block, and throw JobError for
// another list before they write anything.
class ServerList {
 public:
  explicit ServerList(std::vector<std::shared_ptr<ObjectStore>> servers)
      : servers_(std::move(servers)), is_verified_(servers_.size()), has_list_id_(servers_.size()) {}

  size_t size() const { return servers_.size(); }

  // Returns the server for reading. It writes nothing, and of a recorded list needs only this server and the first.
  ObjectStore& VerifyServer(size_t index);

  // Verifies all servers, and records the list unless it has been. It must precede each write.
  void RecordList();

  // Calls RecordList, and also records this server if it is unconfirmed. It must precede each lasting write to it.
  void RecordServer(size_t index);

  // Returns the indexes of the servers that release 0.2.0 has never accessed, if only that release has written the
  // location. Until RecordServer, any empty server can take their positions.
  std::set<size_t> ListUnconfirmedServers() const;

  [[noreturn]] void RefuseUnconfirmedServer(size_t index, const std::string& key) const;

 private:
  std::string FormatPosition(size_t index) const;
  bool HasPosition(size_t index) const;
  void VerifyRecordedServer(size_t index, const std::string& list_id);
  void VerifyUnrecordedServers();
  bool IsUnused(size_t index) const;
  std::string WriteListId(size_t index, const std::string& list_id);

  const std::vector<std::shared_ptr<ObjectStore>> servers_;
  std::vector<std::atomic<bool>> is_verified_;  // By server index.
  std::vector<std::atomic<bool>> has_list_id_;  // Likewise.
  std::atomic<bool> is_recorded_ = false;
};

}  // namespace lockstep
