#pragma once

#include <nlohmann/json.hpp>

#include <functional>
#include <optional>
#include <string_view>

#include "connectors/checkpoint_history.h"
#include "store/object_store.h"

// The commit log of a filesystem sink names the last checkpoint that has begun to publish there. Its entries are
// numbered and written by conditional create, so only one of two diverged copies of a job can extend it. A
// completeness marker of a later checkpoint is entered too, so no copy can pass it between a check and a write. Calls
// block.
namespace lockstep {

struct FileCommit {
  uint64_t sequence = 0;
  CheckpointIdentity checkpoint;  // Its id is 0 until there is output.
  nlohmann::json marker;          // Null, or one that is being written or has been.
};

// Returns the default value for an empty log.
FileCommit ReadLastLogEntry(ObjectStore& store);

// Returns std::nullopt if no checkpoint has begun to publish.
std::optional<FileCommit> ReadLastFileCommit(ObjectStore& store);

// Whether all output in `store` is of checkpoints in `history`.
inline bool ContainsLastFileCommit(ObjectStore& store, const CheckpointHistory& history) {
  const std::optional<FileCommit> commit = ReadLastFileCommit(store);
  return !commit || history.ContainsCheckpoint(commit->checkpoint);
}

// Throws JobError, after calling `confirm_ownership`, if `commit` is outside `history`. `description` names the sink.
void CheckFileCommit(const std::optional<FileCommit>& commit, std::string_view description,
                     const CheckpointHistory& history, const std::function<void()>& confirm_ownership);

// Tries to append `checkpoint` after `last_commit`, and returns the log's last entry, which may be another writer's.
FileCommit AppendFileCommit(ObjectStore& store, const std::optional<FileCommit>& last_commit,
                            CheckpointIdentity checkpoint, const nlohmann::json& marker = {});

}  // namespace lockstep
