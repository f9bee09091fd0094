#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "store/object_store.h"

// The layout of a filesystem sink's directory. See docs/stores.md. Functions that take a store block.
namespace lockstep {

inline constexpr const char* kClaimKey = "_lockstep/job";
inline constexpr const char* kDirectoryIdentityKey = "_lockstep/id";

// Written by the directory's first claim, and never changed.
struct DirectoryIdentity {
  uint64_t id = 0;
  // Whether publishers write pending files for RollFiles. A change could publish one checkpoint in both ways.
  bool rolls_files = false;
  // The directory is named like a partition, so a sink of a parent directory may write files into it too.
  bool tags_files = false;
};

std::optional<DirectoryIdentity> ReadDirectoryIdentity(ObjectStore& store);
DirectoryIdentity ReadOrCreateDirectoryIdentity(ObjectStore& store, DirectoryIdentity proposed_identity);

std::string GetPartFilePrefix(const std::string& job_id);
std::string GetPartFilePrefix(const std::string& job_id, uint64_t checkpoint_id);
uint64_t ParsePartFileCheckpointId(const std::string& job_id, const std::string& key);

// What precedes the extension in the names of a directory's visible part files. Most directories have none.
struct FileTag {
  std::string text;
  uint64_t first_checkpoint_id = 0;

  std::string GetText(uint64_t checkpoint_id) const { return checkpoint_id < first_checkpoint_id ? "" : text; }
};

FileTag ReadFileTag(ObjectStore& store, const DirectoryIdentity& directory);

// Gives a directory without `tags_files` a tag from `checkpoint_id` on, unless it has one. No file of that checkpoint
// or a later one may have been written.
void StartFileTag(ObjectStore& store, uint64_t checkpoint_id);

// Two nested sinks choose one `key` for a checkpoint that precedes the inner one's tag. Returns it for the first of
// them that asks with the content of the existing file, if any, and the tagged name for the other.
std::string ResolveSharedFileKey(ObjectStore& store, const std::string& key, uint64_t checkpoint_id,
                                 std::span<const std::string_view> parts);

// Whether `key` is a part file of `job_id` from a sink whose path contains the one with `own_tag`, or lies in it.
bool IsFileOfNestedSink(const FileTag& own_tag, const std::string& job_id, const std::string& key);

// Whether consumers skip a path component. They read a partition's directory, whatever the name of its column.
inline bool IsHiddenName(std::string_view name, bool is_directory) {
  return (name.starts_with('.') || name.starts_with('_')) &&
         !(is_directory && name.find('=') != std::string_view::npos);
}

// Returns `key` up to and including its last '/', or an empty string.
inline std::string GetKeyDirectory(const std::string& key) { return key.substr(0, key.rfind('/') + 1); }

// Throws JobError if the file, which exists or has been archived, has other content. `description` names the sink.
void CompareFile(ObjectStore& store, std::string_view description, const std::string& key,
                 std::span<const std::string_view> parts);

// Creates a visible file, in such a way that a replaced node cannot create it again. Throws as CompareFile does.
void CreateOrCompareFile(ObjectStore& store, std::string_view description, const std::string& key,
                         std::span<const std::string_view> parts, const std::function<void()>& confirm_ownership);

}  // namespace lockstep
