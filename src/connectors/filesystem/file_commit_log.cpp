#include "connectors/filesystem/file_commit_log.h"

#include "connectors/filesystem/numbered_log.h"
#include "connectors/sink_errors.h"

namespace lockstep {
namespace {

constexpr const char* kCommitPrefix = "_lockstep/commit-";

FileCommit DecodeFileCommit(const NumberedEntry& entry) {
  return {entry.sequence,
          {entry.value.at("checkpoint_id"), entry.value.at("branch_id")},
          entry.value.value("marker", nlohmann::json())};
}

}  // namespace

FileCommit ReadLastLogEntry(ObjectStore& store) {
  const std::optional<NumberedEntry> entry = NumberedLog(store, kCommitPrefix).ReadLastEntry();
  return entry ? DecodeFileCommit(*entry) : FileCommit();
}

std::optional<FileCommit> ReadLastFileCommit(ObjectStore& store) {
  FileCommit commit = ReadLastLogEntry(store);
  return commit.checkpoint.checkpoint_id != 0 ? std::optional(std::move(commit)) : std::nullopt;
}

void CheckFileCommit(const std::optional<FileCommit>& commit, std::string_view description,
                     const CheckpointHistory& history, const std::function<void()>& confirm_ownership) {
  if (!commit || commit->checkpoint.checkpoint_id == 0 || history.ContainsCheckpoint(commit->checkpoint)) return;
  confirm_ownership();  // A stale attempt does not know the branches of its successors.
  throw MakeDivergedHistoryError(description, commit->checkpoint);
}

FileCommit AppendFileCommit(ObjectStore& store, const std::optional<FileCommit>& last_commit,
                            CheckpointIdentity checkpoint, const nlohmann::json& marker) {
  nlohmann::json value = {{"checkpoint_id", checkpoint.checkpoint_id}, {"branch_id", checkpoint.branch_id}};
  if (!marker.is_null()) value["marker"] = marker;
  return DecodeFileCommit(
      NumberedLog(store, kCommitPrefix).AppendEntry(last_commit ? last_commit->sequence : 0, value));
}

}  // namespace lockstep
