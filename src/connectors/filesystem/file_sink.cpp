#include "connectors/filesystem/file_sink.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <nlohmann/json.hpp>

#include <cstring>
#include <utility>

#include "connectors/filesystem/file_commit_log.h"
#include "connectors/line_staging.h"
#include "connectors/sink_errors.h"
#include "store/sharded_store.h"
#include "types/order_key.h"

namespace lockstep {
namespace {

// A file is built in memory, and ends with the first segment that takes it to this size. Changing it would change the
// content of the file names that a restored job publishes again.
constexpr size_t kTargetFileSize = size_t{8} << 20;
constexpr const char* kClaimKey = "_lockstep/job";
constexpr const char* kDestinationIdKey = "_lockstep/id";
constexpr const char* kCompletenessPrefix = "_lockstep/complete-";

std::string GetJobPrefix(const std::string& job_id) { return fmt::format("part-{}-", job_id); }

std::string GetCheckpointPrefix(const std::string& job_id, uint64_t checkpoint_id) {
  return fmt::format("{}{:012}-", GetJobPrefix(job_id), checkpoint_id);
}

bool IsHidden(const std::string& key) {
  const std::string path = '/' + key;
  return absl::StrContains(path, "/.") || absl::StrContains(path, "/_");
}

// Finds another job's files in a path whose claim is missing, as when it was on another S3 server. Flink's files have
// no checkpoint id.
std::optional<std::string> FindOtherWriter(ObjectStore& store, const std::string& job_id) {
  for (const ObjectInfo& file : store.List("part-", "")) {
    const std::vector<std::string> fields = absl::StrSplit(file.key, '-');
    if (fields.size() == 5 && fields[2].size() == 12 && fields[1] != job_id) return fields[1];
  }
  return std::nullopt;
}

// Returns the last checkpoint with a file in a path that was written before sinks had a commit log.
std::optional<CheckpointIdentity> FindUnloggedCheckpoint(ObjectStore& store, const std::string& job_id) {
  const std::string prefix = GetJobPrefix(job_id);
  const std::vector<ObjectInfo> files = store.List(prefix, "");
  if (files.empty()) return std::nullopt;
  return CheckpointIdentity{.checkpoint_id = std::stoull(files.back().key.substr(prefix.size()))};
}

// A file's name and content depend only on the unit, so a repeated or stale publisher finds that its files exist.
class FilePublisher final : public SinkPublisher {
 public:
  FilePublisher(std::shared_ptr<ObjectStore> store, std::string description, std::string extension, std::string header,
                PublisherOptions options)
      : store_(std::move(store)),
        description_(std::move(description)),
        extension_(std::move(extension)),
        header_(std::move(header)),
        options_(std::move(options)) {}

  void Publish(const OutputUnit& unit) override {
    const std::string writer_suffix = unit.writer_index == 0 ? "" : fmt::format("_{}", unit.writer_index);
    auto loader = unit.segment_loaders.begin();
    for (int file_index = 0; loader != unit.segment_loaders.end(); ++file_index) {
      std::vector<std::string> segments = {header_};
      size_t file_size = 0;
      for (; loader != unit.segment_loaders.end() && file_size < kTargetFileSize; ++loader) {
        file_size += segments.emplace_back((*loader)()).size();
      }
      if (file_size == 0) return;
      if (file_index == 0) RecordCheckpoint(unit.checkpoint_id);
      CreateFile(fmt::format("{}{}-{}{}.{}", GetCheckpointPrefix(options_.job_id, unit.checkpoint_id),
                             options_.shard_index, file_index, writer_suffix, extension_),
                 segments);
    }
  }

 private:
  // Returns once the commit log ends with the checkpoint or with a descendant of it.
  void RecordCheckpoint(uint64_t checkpoint_id) {
    std::optional<FileCommit> commit = ReadLastFileCommit(*store_);
    if (!commit || !is_destination_confirmed_) ConfirmDestination();
    while (true) {
      if (commit && !options_.history.ContainsCheckpoint(commit->checkpoint)) {
        options_.confirm_ownership();  // A stale attempt does not know the branches of its successors.
        throw MakeDivergedHistoryError(description_, commit->checkpoint);
      }
      if (commit && commit->checkpoint.checkpoint_id >= checkpoint_id) return;
      commit = AppendFileCommit(*store_, commit, options_.history.IdentifyCheckpoint(checkpoint_id));
    }
  }

  void ConfirmDestination() {
    if (options_.destination_id && store_->Read(kDestinationIdKey) != std::to_string(*options_.destination_id)) {
      throw JobError(
          "{} is not the directory that the leader claimed: on the node of shard {}, its file {} is missing or "
          "differs. Give all nodes the same directory at that path, and resume the job",
          description_, options_.shard_index, kDestinationIdKey);
    }
    is_destination_confirmed_ = true;
  }

  void CreateFile(const std::string& key, const std::vector<std::string>& segments) {
    if (store_->Create(key, std::vector<std::string_view>(segments.begin(), segments.end()))) return;
    // A consumer may have moved the file since.
    if (const std::optional<std::string> content = store_->Read(key);
        content && content != absl::StrJoin(segments, "")) {
      throw JobError(
          "{} already has the file {}, with other content than the checkpoint; move that file out of the path, and "
          "resume the job",
          description_, key);
    }
  }

  std::shared_ptr<ObjectStore> store_;
  std::string description_;
  std::string extension_;
  std::string header_;
  PublisherOptions options_;
  bool is_destination_confirmed_ = false;
};

class FileSink final : public Sink {
 public:
  FileSink(OptionReader& options, std::shared_ptr<ObjectStore> store)
      : table_name_(options.table().name),
        description_(fmt::format("the path '{}' of sink `{}`", options.GetRequiredString("path"), table_name_)),
        format_name_(options.GetRequiredString("format")),
        format_(CreateFormat(format_name_, format_name_ + '.', options.table().physical_columns, options)),
        store_(std::move(store)) {
    for (const MetadataColumn& column : options.table().metadata_columns) {
      if (column.is_virtual) continue;
      throw PlanError(options.table().location, "a filesystem sink cannot write the metadata column `{}`", column.name);
    }
    // These only shape Flink's files. Here every checkpoint ends a file.
    options.GetPrefixed("sink.rolling-policy.");
    options.GetInteger("sink.parallelism", 1);
  }

  std::unique_ptr<SinkEncoder> CreateEncoder() const override {
    return std::make_unique<LineSinkEncoder>(format_->CreateFileEncoder());
  }

  ClaimedDestination Claim(const SinkClaim& claim) const override {
    CheckStoreIsWhole(*store_);
    ClaimOwnership(claim);
    std::optional<FileCommit> commit = ReadLastFileCommit(*store_);
    if (!commit) {
      const std::optional<CheckpointIdentity> checkpoint = FindUnloggedCheckpoint(*store_, claim.job_id);
      if (checkpoint) commit = AppendFileCommit(*store_, commit, *checkpoint);
    }
    if (commit && !claim.history.ContainsCheckpoint(commit->checkpoint)) {
      throw MakeDivergedHistoryError(description_, commit->checkpoint);
    }
    const std::optional<std::string> id_text =
        ReadOrCreateObject(*store_, kDestinationIdKey, std::to_string(claim.proposed_id));
    uint64_t id = 0;
    if (!absl::SimpleAtoi(id_text.value_or(""), &id)) {
      throw JobError("{} has a malformed file {}", description_, kDestinationIdKey);
    }
    return {.id = id, .has_rows = commit.has_value()};
  }

  std::unique_ptr<SinkPublisher> CreatePublisher(PublisherOptions options) const override {
    return std::make_unique<FilePublisher>(store_, description_, format_name_, format_->GetFileHeader(),
                                           std::move(options));
  }

  // Objects are immutable, so each marker has a new name, and the greatest name is the current one. The number in it
  // exceeds the checkpoint id if the job was restored from a savepoint that is older than the last marker.
  void PublishCompleteness(const CompletenessMarker& marker) const override {
    while (true) {
      const MarkerFiles markers = ReadMarkers(marker.job_id);
      if (!markers.files.empty() && markers.watermark >= marker.watermark) return;
      const uint64_t next_number =
          markers.files.empty() ? 0
                                : std::stoull(markers.files.back().key.substr(std::strlen(kCompletenessPrefix))) + 1;
      const std::string key =
          fmt::format("{}{:012}.json", kCompletenessPrefix, std::max(marker.checkpoint_id, next_number));
      if (!CreateObject(*store_, key, EncodeCompletenessMarker(marker).dump() + '\n')) continue;
      for (const ObjectInfo& file : markers.files) store_->Delete(file.key);
      return;
    }
  }

  std::optional<int64_t> ReadCompleteness(const std::string& job_id) const override {
    return ReadMarkers(job_id).watermark;
  }

  void ReadCommitted(const std::function<void(std::string_view payload)>& consume) const override {
    for (const ObjectInfo& file : store_->List("", "")) {
      if (IsHidden(file.key)) continue;
      const std::optional<std::string> content = store_->Read(file.key);
      if (!content) throw JobError("the file {} of sink `{}` has disappeared", file.key, table_name_);
      ReadStaged(std::string_view(*content).substr(std::min(format_->GetFileHeader().size(), content->size())),
                 consume);
    }
  }

  void ReadStaged(std::string_view staged_bytes,
                  const std::function<void(std::string_view payload)>& consume) const override {
    const std::string header = format_->GetFileHeader();
    if (header.empty()) return ForEachStagedLine(staged_bytes, consume);
    const std::unique_ptr<RecordSplitter> splitter = format_->CreateSplitter();
    splitter->ReadHeader(header, false);
    const std::string padded_bytes = std::string(staged_bytes) + std::string(Record::kPadding, '\0');
    for (std::string_view rest(padded_bytes.data(), staged_bytes.size()); !rest.empty();) {
      std::vector<Record> records;
      std::string storage;
      rest.remove_prefix(splitter->Split(rest, true, records, storage).byte_count);
      for (const Record& record : records) consume(record.payload);
    }
  }

 private:
  struct MarkerFiles {
    std::vector<ObjectInfo> files;
    int64_t watermark = kMinWatermark;  // Of the last file.
  };

  void ClaimOwnership(const SinkClaim& claim) const {
    std::optional<std::string> owner = store_->Read(kClaimKey);
    if (!owner) owner = FindOtherWriter(*store_, claim.job_id);
    // A checkpoint without branches predates the commit log, so its part files are the only record.
    if (!owner && !claim.is_new && !claim.history.branch_ids.empty()) {
      throw MakeMissingClaimError(fmt::format("{} or its file {}", description_, kClaimKey));
    }
    if (!owner) owner = ReadOrCreateObject(*store_, kClaimKey, claim.job_id);
    if (owner != claim.job_id) {
      throw JobError(
          "{} belongs to another job ({}); resume that job with its store, choose another path, or delete the path",
          description_, owner.value_or("unknown"));
    }
  }

  MarkerFiles ReadMarkers(const std::string& job_id) const {
    while (true) {
      std::vector<ObjectInfo> files = store_->List(kCompletenessPrefix, "");
      if (files.empty()) return {};
      const std::optional<std::string> text = store_->Read(files.back().key);
      if (!text) continue;  // A later marker has replaced it.
      const nlohmann::json marker = nlohmann::json::parse(*text);
      return {std::move(files), marker.at("job_id") == job_id ? marker.at("watermark").get<int64_t>() : kMinWatermark};
    }
  }

  std::string table_name_;
  std::string description_;
  std::string format_name_;
  std::shared_ptr<const Format> format_;
  std::shared_ptr<ObjectStore> store_;
};

}  // namespace

std::shared_ptr<const Sink> CreateFileSink(const ConnectorContext& context) {
  OptionReader& options = context.options;
  const std::string path = options.GetRequiredString("path");
  if (path.empty()) options.RefuseOption("path", "it is empty");
  std::shared_ptr<ObjectStore> store;
  try {
    store = OpenObjectStore(path, context.working_directory);
  } catch (const PlanError& error) {
    options.RefuseOption("path", error.what());
  }
  return CreateFileSinkOnStore(options, std::move(store));
}

std::shared_ptr<const Sink> CreateFileSinkOnStore(OptionReader& options, std::shared_ptr<ObjectStore> store) {
  return std::make_shared<FileSink>(options, std::move(store));
}

}  // namespace lockstep
