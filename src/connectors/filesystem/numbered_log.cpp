#include "connectors/filesystem/numbered_log.h"

#include "common/error.h"

namespace lockstep {
namespace {

// A directory listing can miss entries that are created or deleted while it runs, so several are retained.
constexpr size_t kRetainedSequenceCount = 4;

}  // namespace

std::optional<NumberedEntry> NumberedLog::ReadLastEntry() const {
  while (true) {
    const std::vector<ObjectInfo> objects = store_.List(key_prefix_, "");
    if (objects.empty()) return std::nullopt;
    const std::string& key = objects.back().key;
    const std::optional<std::string> text = store_.Read(key);
    if (!text) continue;  // Later entries have replaced it.
    nlohmann::json value = nlohmann::json::parse(*text, nullptr, /*allow_exceptions=*/false);
    if (!value.is_object()) throw JobError("the filesystem sink's file {} is not a JSON object", key);
    return NumberedEntry{std::stoull(key.substr(key_prefix_.size())), std::move(value)};
  }
}

NumberedEntry NumberedLog::AppendEntry(uint64_t last_sequence, const nlohmann::json& value) const {
  const std::string key = fmt::format("{}{:012}.json", key_prefix_, last_sequence + 1);
  if (CreateObject(store_, key, value.dump() + '\n')) {
    const std::vector<ObjectInfo> objects = store_.List(key_prefix_, "");
    for (size_t index = 0; index + kRetainedSequenceCount < objects.size(); ++index) store_.Delete(objects[index].key);
    // A writer that was paused can recreate a deleted entry.
    if (!objects.empty() && objects.back().key == key) return {last_sequence + 1, value};
  }
  std::optional<NumberedEntry> entry = ReadLastEntry();
  if (!entry) throw TransientError("the filesystem sink's file {} has disappeared", key);
  return *std::move(entry);
}

}  // namespace lockstep
