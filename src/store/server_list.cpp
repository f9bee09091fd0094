#include "store/server_list.h"

#include <algorithm>
#include <array>

#include "common/error.h"
#include "store/unique_name.h"

namespace lockstep {
namespace {

// On each server: a random id that all servers of the list share.
constexpr const char* kListIdKey = "_lockstep/server-list-id";
// On the first server: that id again, once every server has its position and the id.
constexpr const char* kCompleteListKey = "_lockstep/server-list-complete";

// On the first server, while the position `index` of an upgraded location has no recorded server.
std::string GetUnusedPositionKey(size_t index) { return fmt::format("_lockstep/server-unused-{}", index + 1); }

[[noreturn]] void ThrowListChanged(std::string_view position, std::string_view cause) {
  throw JobError("the list of S3 endpoints has changed: {} {}", position, cause);
}

// A sink's path may also hold the files of other programs.
bool HasLockstepObjects(ObjectStore& server) {
  return std::ranges::any_of(std::array{"log/", "manifests/", "_lockstep/"},
                             [&](const char* prefix) { return !server.List(prefix, "").empty(); });
}

}  // namespace

ObjectStore& ServerList::VerifyServer(size_t index) {
  if (is_verified_[index]) return *servers_[index];
  if (const std::optional<std::string> list_id = servers_[0]->Read(kCompleteListKey)) {
    VerifyRecordedServer(index, *list_id);
  } else {
    VerifyUnrecordedServers();
  }
  return *servers_[index];
}

void ServerList::RecordList() {
  if (is_recorded_) return;
  if (const std::optional<std::string> recorded_id = servers_[0]->Read(kCompleteListKey)) {
    for (size_t index = 0; index < size(); ++index) VerifyRecordedServer(index, *recorded_id);
    for (size_t index = 0; index < size(); ++index) {
      if (!has_list_id_[index] && HasPosition(index)) WriteListId(index, *recorded_id);
    }
  } else {
    VerifyUnrecordedServers();
    for (const size_t index : ListUnconfirmedServers()) CreateObject(*servers_[0], GetUnusedPositionKey(index), "");
    std::string list_id = GenerateUniqueName();
    for (size_t index = 0; index < size(); ++index) {
      if (!IsUnused(index) || HasPosition(index)) list_id = WriteListId(index, list_id);
    }
    CreateObject(*servers_[0], kCompleteListKey, list_id);
  }
  is_recorded_ = true;
}

void ServerList::RecordServer(size_t index) {
  RecordList();
  if (has_list_id_[index]) return;
  const std::string list_id = servers_[0]->Read(kListIdKey).value_or("");
  VerifyRecordedServer(index, list_id);
  WriteListId(index, list_id);
}

// Returns the id of the list, which the first server decides.
std::string ServerList::WriteListId(size_t index, const std::string& list_id) {
  CreateObject(*servers_[index], kServerPositionKey, FormatPosition(index));
  const std::optional<std::string> server_list_id = ReadOrCreateObject(*servers_[index], kListIdKey, list_id);
  std::string decided_id = index == 0 ? server_list_id.value_or(list_id) : list_id;
  if (server_list_id == decided_id && IsUnused(index)) servers_[0]->Delete(GetUnusedPositionKey(index));
  VerifyRecordedServer(index, decided_id);
  return decided_id;
}

bool ServerList::IsUnused(size_t index) const { return servers_[0]->Read(GetUnusedPositionKey(index)).has_value(); }

std::set<size_t> ServerList::ListUnconfirmedServers() const {
  std::set<size_t> indexes;
  if (servers_[0]->Read(kListIdKey) || !HasPosition(0)) return indexes;
  for (size_t index = 1; index < size(); ++index) {
    if (!HasPosition(index)) indexes.insert(index);
  }
  return indexes;
}

void ServerList::RefuseUnconfirmedServer(size_t index, const std::string& key) const {
  ThrowListChanged(FormatPosition(index),
                   fmt::format("lacks the data of that position, such as '{}'. Use the earlier list, or restore the "
                               "server. To accept the loss of its objects, create '{}' below the store's path on it, "
                               "with the content '{}'",
                               key, kServerPositionKey, FormatPosition(index)));
}

std::string ServerList::FormatPosition(size_t index) const { return fmt::format("server {} of {}", index + 1, size()); }

// Throws if the server has another position.
bool ServerList::HasPosition(size_t index) const {
  const std::optional<std::string> position = servers_[index]->Read(kServerPositionKey);
  if (position && position != FormatPosition(index)) {
    ThrowListChanged(FormatPosition(index), "holds the data of " + *position);
  }
  return position.has_value();
}

void ServerList::VerifyRecordedServer(size_t index, const std::string& list_id) {
  const bool is_unused = IsUnused(index);
  if (!HasPosition(index) && (!is_unused || (HasLockstepObjects(*servers_[index]) && !HasPosition(index)))) {
    ThrowListChanged(FormatPosition(index),
                     fmt::format("lacks the data of that position. Use the earlier list, or restore the server. To "
                                 "accept the loss of its objects, delete '{}' below the paths of the store and of "
                                 "each sink on the first server",
                                 kCompleteListKey));
  }
  const std::optional<std::string> server_list_id = servers_[index]->Read(kListIdKey);
  if (!server_list_id && !is_unused) {
    ThrowListChanged(FormatPosition(index),
                     fmt::format("was replaced at an upgrade. To return to it, stop the jobs and copy the objects of "
                                 "its replacement to it, including each '{}'",
                                 kListIdKey));
  }
  if (server_list_id.value_or(list_id) != list_id) ThrowListChanged(FormatPosition(index), "belongs to another list");
  is_verified_[index] = true;
  if (!is_unused) has_list_id_[index] = true;
}

// The location is new, has only the positions of release 0.2.0, or is being recorded by another process. So each check
// reads its objects in the reverse order of their creation.
void ServerList::VerifyUnrecordedServers() {
  for (size_t index = 0; index < size(); ++index) {
    const std::optional<std::string> list_id = servers_[index]->Read(kListIdKey);
    if (HasPosition(index)) {
      if (!HasPosition(0)) ThrowListChanged(FormatPosition(0), "lacks the data of that position");
    } else if (HasLockstepObjects(*servers_[index]) && !HasPosition(index)) {
      ThrowListChanged(FormatPosition(index), "holds the data of a single server");
    }
    if (list_id && servers_[0]->Read(kListIdKey) != list_id) {
      ThrowListChanged(FormatPosition(index), "belongs to another list");
    }
  }
  for (std::atomic<bool>& is_verified : is_verified_) is_verified = true;
}

}  // namespace lockstep
