#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "store/object_store.h"

// The layout of a filesystem sink's directory. See docs/stores.md. Functions that take a store block.
namespace lockstep {

inline constexpr const char* kDirectoryIdentityKey = "_lockstep/id";

// Written by the directory's first claim, and never changed.
struct DirectoryIdentity {
  uint64_t id = 0;
  // Whether publishers write pending files for RollFiles. A change could publish one checkpoint in both ways.
  bool rolls_files = false;
};

std::optional<DirectoryIdentity> ReadDirectoryIdentity(ObjectStore& store);
DirectoryIdentity ReadOrCreateDirectoryIdentity(ObjectStore& store, DirectoryIdentity proposed_identity);

std::string GetPartFilePrefix(const std::string& job_id);
std::string GetPartFilePrefix(const std::string& job_id, uint64_t checkpoint_id);
uint64_t ParsePartFileCheckpointId(const std::string& job_id, const std::string& key);

// Returns `key` up to and including its last '/', or an empty string.
inline std::string GetKeyDirectory(const std::string& key) { return key.substr(0, key.rfind('/') + 1); }

// Throws JobError if the file exists with other content. `description` names the sink.
void CreateOrCompareFile(ObjectStore& store, std::string_view description, const std::string& key,
                         std::span<const std::string_view> parts);

}  // namespace lockstep
