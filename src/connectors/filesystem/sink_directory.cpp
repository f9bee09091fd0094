#include "connectors/filesystem/sink_directory.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "common/error.h"

namespace lockstep {
namespace {

constexpr std::string_view kRollingSuffix = " rolling";

DirectoryIdentity ParseDirectoryIdentity(const std::string& text) {
  DirectoryIdentity identity{.rolls_files = text.ends_with(kRollingSuffix)};
  if (!absl::SimpleAtoi(text.substr(0, text.find(kRollingSuffix)), &identity.id)) {
    throw JobError("the filesystem sink's file {} is malformed", kDirectoryIdentityKey);
  }
  return identity;
}

}  // namespace

std::optional<DirectoryIdentity> ReadDirectoryIdentity(ObjectStore& store) {
  const std::optional<std::string> text = store.Read(kDirectoryIdentityKey);
  return text ? std::optional(ParseDirectoryIdentity(*text)) : std::nullopt;
}

DirectoryIdentity ReadOrCreateDirectoryIdentity(ObjectStore& store, DirectoryIdentity proposed_identity) {
  const std::string text =
      fmt::format("{}{}", proposed_identity.id, proposed_identity.rolls_files ? kRollingSuffix : "");
  return ParseDirectoryIdentity(ReadOrCreateObject(store, kDirectoryIdentityKey, text).value_or(""));
}

std::string GetPartFilePrefix(const std::string& job_id) { return fmt::format("part-{}-", job_id); }

std::string GetPartFilePrefix(const std::string& job_id, uint64_t checkpoint_id) {
  return fmt::format("{}{:012}-", GetPartFilePrefix(job_id), checkpoint_id);
}

uint64_t ParsePartFileCheckpointId(const std::string& job_id, const std::string& key) {
  return std::stoull(key.substr(GetKeyDirectory(key).size() + GetPartFilePrefix(job_id).size()));
}

void CreateOrCompareFile(ObjectStore& store, std::string_view description, const std::string& key,
                         std::span<const std::string_view> parts) {
  if (store.Create(key, parts)) return;
  const std::optional<std::string> content = store.Read(key);
  if (!content) return;  // A consumer has moved the file since.
  std::string_view rest = *content;
  const auto consume_part = [&](std::string_view part) {
    if (!rest.starts_with(part)) return false;
    rest.remove_prefix(part.size());
    return true;
  };
  if (std::ranges::all_of(parts, consume_part) && rest.empty()) return;
  throw JobError(
      "{} already has the file {}, with other content than the checkpoint; move that file out of the path, and resume "
      "the job",
      description, key);
}

}  // namespace lockstep
