#include "connectors/filesystem/sink_directory.h"

#include <absl/strings/numbers.h>
#include <re2/re2.h>
#include <xxhash.h>

#include <algorithm>

#include "common/error.h"
#include "store/sharded_store.h"

namespace lockstep {
namespace {

constexpr std::string_view kRollingSuffix = " rolling";
constexpr std::string_view kTaggedSuffix = " tagged";
constexpr const char* kTagStartKey = "_lockstep/tagged-from";
// Followed by a hash of a file's key and server index. The content is the directory's path below that of the sink that
// has the file.
constexpr const char* kFileWriterPrefix = "_lockstep/writer-";

DirectoryIdentity ParseDirectoryIdentity(const std::string& text) {
  DirectoryIdentity identity{.rolls_files = text.ends_with(kRollingSuffix),
                             .tags_files = text.find(kTaggedSuffix) != std::string::npos};
  if (!absl::SimpleAtoi(text.substr(0, text.find(' ')), &identity.id)) {
    throw JobError("the filesystem sink's file {} is malformed", kDirectoryIdentityKey);
  }
  return identity;
}

// False for a missing file, which a consumer may have moved.
bool HasOtherContent(ObjectStore& store, const std::string& key, std::span<const std::string_view> parts) {
  const std::optional<std::string> content = store.Read(key);
  if (!content) return false;
  std::string_view rest = *content;
  const auto consume_part = [&](std::string_view part) {
    if (!rest.starts_with(part)) return false;
    rest.remove_prefix(part.size());
    return true;
  };
  return !std::ranges::all_of(parts, consume_part) || !rest.empty();
}

std::string FormatFileTag(const DirectoryIdentity& directory) {
  return fmt::format("_d{:08x}", static_cast<uint32_t>(directory.id));
}

}  // namespace

std::optional<DirectoryIdentity> ReadDirectoryIdentity(ObjectStore& store) {
  const std::optional<std::string> text = store.Read(kDirectoryIdentityKey);
  return text ? std::optional(ParseDirectoryIdentity(*text)) : std::nullopt;
}

DirectoryIdentity ReadOrCreateDirectoryIdentity(ObjectStore& store, DirectoryIdentity proposed_identity) {
  const std::string text =
      fmt::format("{}{}{}", proposed_identity.id, proposed_identity.tags_files ? kTaggedSuffix : "",
                  proposed_identity.rolls_files ? kRollingSuffix : "");
  return ParseDirectoryIdentity(ReadOrCreateObject(store, kDirectoryIdentityKey, text).value_or(""));
}

std::string GetPartFilePrefix(const std::string& job_id) { return fmt::format("part-{}-", job_id); }

std::string GetPartFilePrefix(const std::string& job_id, uint64_t checkpoint_id) {
  return fmt::format("{}{:012}-", GetPartFilePrefix(job_id), checkpoint_id);
}

uint64_t ParsePartFileCheckpointId(const std::string& job_id, const std::string& key) {
  return std::stoull(key.substr(GetKeyDirectory(key).size() + GetPartFilePrefix(job_id).size()));
}

FileTag ReadFileTag(ObjectStore& store, const DirectoryIdentity& directory) {
  const std::optional<std::string> start = directory.tags_files ? "0" : store.Read(kTagStartKey);
  if (!start) return {};
  return {FormatFileTag(directory), std::stoull(*start)};
}

void StartFileTag(ObjectStore& store, uint64_t checkpoint_id) {
  CreateObject(store, kTagStartKey, std::to_string(checkpoint_id));
}

std::string ResolveSharedFileKey(ObjectStore& store, const std::string& key, uint64_t checkpoint_id,
                                 std::span<const std::string_view> parts) {
  const size_t name_index = GetKeyDirectory(key).size();
  for (std::string path = key; !path.empty();) {
    path = GetKeyDirectory(path.substr(0, path.size() - 1));
    const std::optional<std::string> tag_start = store.Read(path + kTagStartKey);
    if (!tag_start || checkpoint_id >= std::stoull(*tag_start)) continue;
    const std::string inner_key = key.substr(path.size());
    // The sinks may choose different servers, where their files do not collide and neither sees the other's.
    const uint64_t file_hash = XXH3_64bits_withSeed(inner_key.data(), inner_key.size(), GetKeyServerIndex(store, key));
    const std::string writer_key = fmt::format("{}{}{:016x}", path, kFileWriterPrefix, file_hash);
    if (!HasOtherContent(store, key, parts) && ReadOrCreateObject(store, writer_key, "/" + path) == "/" + path) break;
    const DirectoryIdentity directory = ParseDirectoryIdentity(store.Read(path + kDirectoryIdentityKey).value_or(""));
    return std::string(key).insert(key.find('.', name_index), FormatFileTag(directory));
  }
  return key;
}

bool IsFileOfNestedSink(const FileTag& own_tag, const std::string& job_id, const std::string& key) {
  static const RE2 kTag(R"((_d[0-9a-f]{8})\.)");
  const std::string name = key.substr(GetKeyDirectory(key).size());
  std::string tag;
  RE2::PartialMatch(name, kTag, &tag);
  return name.starts_with(GetPartFilePrefix(job_id)) && tag != own_tag.GetText(ParsePartFileCheckpointId(job_id, key));
}

void CreateOrCompareFile(ObjectStore& store, std::string_view description, const std::string& key,
                         std::span<const std::string_view> parts, const std::function<void()>& confirm_ownership) {
  if (!store.CreateFenced(key, parts, confirm_ownership)) CompareFile(store, description, key, parts);
}

void CompareFile(ObjectStore& store, std::string_view description, const std::string& key,
                 std::span<const std::string_view> parts) {
  if (!HasOtherContent(store, key, parts)) return;
  throw JobError(
      "{} already has the file {}, with other content than the checkpoint; move that file out of the path, and resume "
      "the job",
      description, key);
}

}  // namespace lockstep
