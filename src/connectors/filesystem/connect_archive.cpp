#include "connectors/filesystem/connect_archive.h"

#include <re2/re2.h>
#include <xxhash.h>

#include <algorithm>
#include <mutex>
#include <sstream>

#include "connectors/filesystem/archive_session.h"
#include "connectors/filesystem/connect_reader.h"
#include "types/order_key.h"

namespace lockstep {
namespace {

constexpr char kLayoutKey[] = "scan.archive.layout";

// By topic and partition. The files are sorted by start offset and name.
using ArchiveFiles = std::map<std::pair<std::string, int>, std::vector<ArchiveFile>>;

std::string FormatPartitionName(const ArchiveFiles::key_type& key) {
  return fmt::format("{}-{}", key.first, key.second);
}

ArchiveFiles ListArchiveFiles(const FileTable& table, ObjectPathStyle path_style) {
  // The HDFS connector adds the end offset.
  static const RE2 kNamePattern(R"((?:.*/)?([^/+]+)\+(\d{1,6})\+(\d+)(?:\+\d+)?(?:\.[^/]*)?)");
  static const RE2 kKeyOrHeaderPattern(R"(\+\d+\.(?:keys|headers)\.[^/+]*$)");
  ArchiveFiles partitions;
  for (const auto& [name, status] : table.listing().ListFiles(path_style)) {
    ArchiveFiles::key_type key;
    int64_t start_offset = 0;
    if (!RE2::FullMatch(name, kNamePattern, &key.first, &key.second, &start_offset) || start_offset > kMaxOffset / 2) {
      throw JobError(
          "file {} of table '{}' is not named TOPIC+PARTITION+START_OFFSET; exclude it with "
          "'source.path.regex-pattern'",
          name, table.name());
    }
    table.CheckPartitionValues(name);
    partitions[key].push_back({name, status, start_offset, !RE2::PartialMatch(name, kKeyOrHeaderPattern), path_style});
    // A partition without records has no file, but it has an index.
    while (--key.second >= 0 && !partitions.contains(key)) partitions[key];
    if (partitions.size() > size_t{1} << kPartitionIndexBits) {
      throw JobError("table '{}' exceeds the limit of {} partitions", table.name(), 1 << kPartitionIndexBits);
    }
  }
  for (auto& [key, files] : partitions) std::ranges::stable_sort(files, {}, &ArchiveFile::start_offset);
  return partitions;
}

uint64_t HashFileNames(std::span<const ArchiveFile> files) {
  uint64_t hash = 0;
  for (const ArchiveFile& file : files) hash = XXH3_64bits_withSeed(file.name.data(), file.name.size(), hash);
  return hash;
}

// Returns the files that `partition` had in the job's first listing. The archive may have grown since.
std::span<const ArchiveFile> SelectListedFiles(const FileTable& table, const ArchiveFiles& partitions,
                                               const PartitionInfo& partition) {
  const ArchiveDescriptor descriptor = ArchiveDescriptor::Parse(partition.descriptor);
  if (descriptor.file_count == 0) return {};
  const size_t separator = partition.name.rfind('-');
  const auto entry =
      partitions.find({partition.name.substr(0, separator), std::stoi(partition.name.substr(separator + 1))});
  if (entry == partitions.end() || entry->second.size() < descriptor.file_count ||
      HashFileNames(std::span(entry->second).first(descriptor.file_count)) != descriptor.name_hash) {
    throw JobError(
        "table '{}', partition {}: one of the {} files with which the job started has disappeared, or another has "
        "appeared among them; "
        "restore those files or start a new job",
        table.name(), partition.name, descriptor.file_count);
  }
  return std::span(entry->second).first(descriptor.file_count);
}

class ConnectSession final : public SourceSession {
 public:
  explicit ConnectSession(ArchiveOptions options) : options_(std::move(options)) {}

  std::unique_ptr<PartitionReader> OpenPartition(int partition_index, const PartitionInfo& partition,
                                                 const ReadPosition& position, Task /*on_readable*/) override {
    const ArchiveDescriptor descriptor = ArchiveDescriptor::Parse(partition.descriptor);
    const auto list_files = [this, partition, descriptor] {
      if (descriptor.file_count == 0) return std::span<const ArchiveFile>();
      const std::scoped_lock lock(mutex_);
      if (!partitions_) partitions_ = ListArchiveFiles(*options_.table, descriptor.path_style);
      return SelectListedFiles(*options_.table, *partitions_, partition);
    };
    const int64_t offset = std::max(position.offset, descriptor.start_offset);
    return CreateConnectReader(options_, partition_index, partition.name, list_files, {position.resume_token, offset});
  }

 private:
  const ArchiveOptions options_;
  std::mutex mutex_;
  std::optional<ArchiveFiles> partitions_;  // Set once, under `mutex_`.
};

class ConnectArchiveSource final : public Source {
 public:
  explicit ConnectArchiveSource(const ConnectorContext& context)
      : options_{std::make_shared<FileTable>(context),
                 std::make_shared<RecordSkips>(RecordSkips::ReadOption(context.options))},
        watermark_options_(ReadWatermarkOptions(context, ScanOrder::kAppend)) {
    OptionReader& options = context.options;
    options.GetChoice(kLayoutKey, {"kafka-connect"});
    if (watermark_options_.order != ScanOrder::kAppend)
      options.RefuseOption("scan.order", "an archive of Kafka Connect is read in append order");
    options_.timestamp_field = ReadTimestampField(*options_.table, options);
    options_.allows_gaps = options.GetChoice(kOffsetGapsKey, {"fail", "allow"}) == "allow";
    if (options.FindString(kOffsetColumnKey)) {
      options_.offset_field = options_.table->ReadFieldOption(options, kOffsetColumnKey, {TypeKind::kBigInt}, "BIGINT");
    }
  }

  bool IsBounded() const override { return true; }
  bool HasDeterministicOutliers() const override { return true; }
  WatermarkOptions GetWatermarkOptions() const override { return watermark_options_; }

  std::vector<PartitionInfo> ListPartitions(const std::vector<PartitionInfo>& known) const override {
    ObjectPathStyle path_style = ObjectPathStyle::kKey;
    for (const PartitionInfo& partition : known) {
      const ArchiveDescriptor descriptor = ArchiveDescriptor::Parse(partition.descriptor);
      if (descriptor.file_count > 0) path_style = descriptor.path_style;
    }
    const ArchiveFiles archive = ListArchiveFiles(*options_.table, path_style);
    for (const PartitionInfo& partition : known) SelectListedFiles(*options_.table, archive, partition);
    if (!known.empty()) return known;
    std::vector<PartitionInfo> partitions;
    for (const auto& [key, files] : archive) {
      const ArchiveDescriptor descriptor{files.size(), HashFileNames(files),
                                         files.empty() ? 0 : files.front().start_offset, path_style};
      partitions.push_back({FormatPartitionName(key), descriptor.ToString()});
      for (const ArchiveFile& file : files) partitions.back().weight += static_cast<double>(file.status.size);
    }
    return partitions;
  }

  std::unique_ptr<SourceSession> OpenSession(size_t /*max_buffered_bytes*/) const override {
    return OpenArchiveSession(std::make_unique<ConnectSession>(options_), options_.table, options_.timestamp_field);
  }

  std::unique_ptr<ChunkDecoder> CreateDecoder(const std::vector<FieldPath>& fields,
                                              const DecodeOptions& decode_options) const override {
    return options_.table->CreateDecoder(fields, decode_options);
  }

 private:
  ArchiveOptions options_;
  const WatermarkOptions watermark_options_;
};

}  // namespace

bool IsConnectArchive(const TableDefinition& table) { return table.options.contains(kLayoutKey); }

std::shared_ptr<const Source> CreateConnectArchiveSource(const ConnectorContext& context) {
  return std::make_shared<ConnectArchiveSource>(context);
}

ArchiveDescriptor ArchiveDescriptor::Parse(const std::string& text) {
  ArchiveDescriptor descriptor;
  char separator = 0;
  bool has_key_style = false;
  std::istringstream(text) >> descriptor.file_count >> separator >> descriptor.name_hash >> separator >>
      descriptor.start_offset >> separator >> has_key_style;
  descriptor.path_style = has_key_style ? ObjectPathStyle::kKey : ObjectPathStyle::kLocation;
  return descriptor;
}

std::string ArchiveDescriptor::ToString() const {
  return fmt::format("{},{},{},{:d}", file_count, name_hash, start_offset, path_style == ObjectPathStyle::kKey);
}

}  // namespace lockstep
