#include "connectors/filesystem/file_sink.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <nlohmann/json.hpp>

#include <utility>

#include "connectors/line_staging.h"
#include "store/sharded_store.h"
#include "types/order_key.h"

namespace lockstep {
namespace {

// A file is built in memory, and ends with the first segment that takes it to this size. Changing it would change the
// content of the file names that a restored job publishes again.
constexpr size_t kTargetFileSize = size_t{8} << 20;
constexpr const char* kClaimKey = "_lockstep/job";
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

// A file's name and content depend only on the unit, so a repeated or stale publisher finds that its files exist.
class FilePublisher final : public SinkPublisher {
 public:
  FilePublisher(std::shared_ptr<ObjectStore> store, std::string extension, std::string header, PublisherOptions options)
      : store_(std::move(store)),
        extension_(std::move(extension)),
        header_(std::move(header)),
        options_(std::move(options)) {}

  void Publish(const OutputUnit& unit) override {
    auto loader = unit.segment_loaders.begin();
    for (int file_index = 0; loader != unit.segment_loaders.end(); ++file_index) {
      std::vector<std::string> segments = {header_};
      size_t file_size = 0;
      for (; loader != unit.segment_loaders.end() && file_size < kTargetFileSize; ++loader) {
        file_size += segments.emplace_back((*loader)()).size();
      }
      if (file_size == 0) return;
      const std::string key = fmt::format("{}{}-{}.{}", GetCheckpointPrefix(options_.job_id, unit.checkpoint_id),
                                          options_.shard_index, file_index, extension_);
      store_->Create(key, std::vector<std::string_view>(segments.begin(), segments.end()));
    }
  }

 private:
  std::shared_ptr<ObjectStore> store_;
  std::string extension_;
  std::string header_;
  PublisherOptions options_;
};

class FileSink final : public Sink {
 public:
  FileSink(OptionReader& options, std::shared_ptr<ObjectStore> store)
      : table_name_(options.table().name),
        path_(options.GetRequiredString("path")),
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

  void Claim(const std::string& job_id, uint64_t checkpoint_id) const override {
    CheckStoreIsWhole(*store_);
    std::optional<std::string> owner = store_->Read(kClaimKey);
    if (!owner) owner = FindOtherWriter(*store_, job_id);
    if (!owner) owner = ReadOrCreateObject(*store_, kClaimKey, job_id);
    if (owner != job_id) {
      throw JobError(
          "the path '{}' of sink `{}` belongs to another job ({}); resume that job with its store, choose another "
          "path, or delete the path",
          path_, table_name_, owner.value_or("unknown"));
    }
    const std::vector<ObjectInfo> later_files =
        store_->List(GetJobPrefix(job_id), GetCheckpointPrefix(job_id, checkpoint_id + 1));
    if (!later_files.empty()) {
      throw JobError("the path '{}' of sink `{}` has the file {}, so resuming from checkpoint {} would repeat rows",
                     path_, table_name_, later_files.back().key, checkpoint_id);
    }
  }

  std::unique_ptr<SinkPublisher> CreatePublisher(PublisherOptions options) const override {
    return std::make_unique<FilePublisher>(store_, format_name_, format_->GetFileHeader(), std::move(options));
  }

  // Objects are immutable, so each marker has a new name, and the greatest name is the current one.
  void PublishCompleteness(const std::string& job_id, uint64_t checkpoint_id, int64_t watermark) const override {
    const nlohmann::json marker = {{"job_id", job_id}, {"checkpoint_id", checkpoint_id}, {"watermark", watermark}};
    CreateObject(*store_, fmt::format("{}{:012}.json", kCompletenessPrefix, checkpoint_id), marker.dump() + '\n');
    const std::vector<ObjectInfo> markers = store_->List(kCompletenessPrefix, "");
    for (size_t index = 0; index + 1 < markers.size(); ++index) store_->Delete(markers[index].key);
  }

  std::optional<int64_t> ReadCompleteness(const std::string& job_id) const override {
    while (true) {
      const std::vector<ObjectInfo> markers = store_->List(kCompletenessPrefix, "");
      if (markers.empty()) return kMinWatermark;
      const std::optional<std::string> text = store_->Read(markers.back().key);
      if (!text) continue;  // A later marker has replaced it.
      const nlohmann::json marker = nlohmann::json::parse(*text);
      return marker.at("job_id") == job_id ? marker.at("watermark").get<int64_t>() : kMinWatermark;
    }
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
  std::string table_name_;
  std::string path_;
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
