#include "connectors/filesystem/file_markers.h"

#include <nlohmann/json.hpp>

#include <algorithm>

#include "connectors/filesystem/file_commit_log.h"
#include "connectors/sink_errors.h"

namespace lockstep {
namespace {

constexpr const char* kCompletenessPrefix = "_lockstep/complete-";
constexpr const char* kPublishedPrefix = "_lockstep/published-";

struct MarkerFiles {
  std::vector<ObjectInfo> files;
  PublishedMarker marker;  // Of the last file.
};

uint64_t ParseKeyNumber(const ObjectInfo& file) { return std::stoull(file.key.substr(file.key.rfind('-') + 1)); }

MarkerFiles ReadMarkers(ObjectStore& store, const std::string& job_id) {
  while (true) {
    std::vector<ObjectInfo> files = store.List(kCompletenessPrefix, "");
    if (files.empty()) return {};
    const std::optional<std::string> text = store.Read(files.back().key);
    if (!text) continue;  // A later marker has replaced it.
    return {std::move(files), DecodeMarker(nlohmann::json::parse(*text), job_id)};
  }
}

// `writer` is a PublisherOptions or a CompletenessMarker.
void CheckConflict(const FileSinkOptions& sink, const PublishedMarker& marker, const auto& writer) {
  if (!marker.ConflictsWith(writer.history, writer.baseline)) return;
  writer.confirm_ownership();  // A stale attempt does not know the branches of its successors.
  throw MakeConflictingMarkerError(sink.description, marker);
}

void CheckLogEntry(const FileSinkOptions& sink, const FileCommit& entry, const auto& writer) {
  CheckFileCommit(entry, sink.description, writer.history, writer.confirm_ownership);
  if (!entry.marker.is_null()) CheckConflict(sink, DecodeMarker(entry.marker, writer.job_id), writer);
}

}  // namespace

PublishedMarker ReadFileMarker(ObjectStore& store, const std::string& job_id) {
  return ReadMarkers(store, job_id).marker;
}

void CheckFileMarker(const FileSinkOptions& sink, const PublisherOptions& publisher) {
  CheckConflict(sink, ReadFileMarker(*sink.store, publisher.job_id), publisher);
}

void CheckFileLogEntry(const FileSinkOptions& sink, const FileCommit& entry, const PublisherOptions& publisher) {
  CheckLogEntry(sink, entry, publisher);
}

// Objects are immutable, so each marker has a new name, and the greatest name is the current one. The number in it
// exceeds the checkpoint id if the job was restored from a savepoint that is older than the last marker.
void WriteFileMarker(const FileSinkOptions& sink, const CompletenessMarker& marker) {
  ObjectStore& store = *sink.store;
  while (true) {
    const FileCommit entry = ReadLastLogEntry(store);
    const auto [files, published] = ReadMarkers(store, marker.job_id);
    const std::optional<nlohmann::json> object = EncodeNextMarker(marker, published);
    if (!object) return;
    CheckLogEntry(sink, entry, marker);
    CheckConflict(sink, published, marker);
    // Every copy that may publish after an entry of this or a later checkpoint descends from the marker.
    const bool needs_entry = entry.checkpoint.checkpoint_id < marker.checkpoint_id && entry.marker != *object;
    if (needs_entry && AppendFileCommit(store, entry, entry.checkpoint, *object).marker != *object) continue;
    const uint64_t next_number = files.empty() ? 0 : ParseKeyNumber(files.back()) + 1;
    const std::string key =
        fmt::format("{}{:012}.json", kCompletenessPrefix, std::max(marker.checkpoint_id, next_number));
    if (!CreateObject(store, key, object->dump() + '\n')) continue;
    for (const ObjectInfo& file : files) store.Delete(file.key);
    return;
  }
}

uint64_t ReadPublishedCheckpointId(ObjectStore& store) {
  const std::vector<ObjectInfo> files = store.List(kPublishedPrefix, "");
  return files.empty() ? 0 : ParseKeyNumber(files.back());
}

void RecordPublishedCheckpoint(ObjectStore& store, const PublishedOutput& output) {
  const std::optional<FileCommit> commit = ReadLastFileCommit(store);
  if (!commit || !output.history.ContainsCheckpoint(commit->checkpoint)) return;
  const uint64_t checkpoint_id =
      std::min({output.checkpoint_id, output.nested_checkpoint_id, commit->checkpoint.checkpoint_id});
  if (output.nested_checkpoint_id == 0) return;
  const std::vector<ObjectInfo> files = store.List(kPublishedPrefix, "");
  if (!files.empty() && ParseKeyNumber(files.back()) >= checkpoint_id) return;
  CreateObject(store, fmt::format("{}{:012}", kPublishedPrefix, checkpoint_id), "");
  for (const ObjectInfo& file : files) store.Delete(file.key);
}

}  // namespace lockstep
