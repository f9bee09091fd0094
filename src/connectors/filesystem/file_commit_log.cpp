#include "connectors/filesystem/file_commit_log.h"

#include <nlohmann/json.hpp>

#include "common/error.h"

namespace lockstep {
namespace {

constexpr const char* kCommitPrefix = "_lockstep/commit-";
// A directory listing can miss entries that are created or deleted while it runs, so several are retained.
constexpr size_t kRetainedCommitCount = 4;

std::optional<FileCommit> ReadFileCommit(ObjectStore& store, const std::string& key) {
  const std::optional<std::string> text = store.Read(key);
  if (!text) return std::nullopt;
  try {
    const nlohmann::json entry = nlohmann::json::parse(*text);
    return FileCommit{entry.at("sequence"), {entry.at("checkpoint_id"), entry.at("branch_id")}};
  } catch (const nlohmann::json::exception& error) {
    throw JobError("the filesystem sink's file {} is malformed: {}", key, error.what());
  }
}

}  // namespace

std::optional<FileCommit> ReadLastFileCommit(ObjectStore& store) {
  while (true) {
    const std::vector<ObjectInfo> entries = store.List(kCommitPrefix, "");
    if (entries.empty()) return std::nullopt;
    if (const std::optional<FileCommit> commit = ReadFileCommit(store, entries.back().key)) return commit;
  }
}

FileCommit AppendFileCommit(ObjectStore& store, const std::optional<FileCommit>& last_commit,
                            CheckpointIdentity checkpoint) {
  const uint64_t sequence = last_commit ? last_commit->sequence + 1 : 1;
  const std::string key = fmt::format("{}{:012}.json", kCommitPrefix, sequence);
  const nlohmann::json entry = {
      {"sequence", sequence}, {"checkpoint_id", checkpoint.checkpoint_id}, {"branch_id", checkpoint.branch_id}};
  if (CreateObject(store, key, entry.dump() + '\n')) {
    const std::vector<ObjectInfo> entries = store.List(kCommitPrefix, "");
    for (size_t index = 0; index + kRetainedCommitCount < entries.size(); ++index) store.Delete(entries[index].key);
    // A writer that was paused can recreate a deleted entry.
    if (!entries.empty() && entries.back().key == key) return {sequence, checkpoint};
  }
  const std::optional<FileCommit> commit = ReadLastFileCommit(store);
  if (!commit) throw TransientError("the filesystem sink's file {} has disappeared", key);
  return *commit;
}

}  // namespace lockstep
