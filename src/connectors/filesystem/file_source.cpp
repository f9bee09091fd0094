#include "connectors/filesystem/file_source.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <mutex>
#include <set>
#include <sstream>

#include "connectors/filesystem/archive_session.h"
#include "connectors/filesystem/bulk_file_reader.h"
#include "connectors/filesystem/content_hasher.h"
#include "connectors/filesystem/file_content.h"
#include "connectors/filesystem/file_reader.h"
#include "connectors/filesystem/file_resume_token.h"
#include "connectors/filesystem/file_skips.h"
#include "connectors/filesystem/listed_records.h"
#include "connectors/filesystem/s3_input.h"
#include "connectors/format_chunk_decoder.h"
#include "connectors/pattern_option.h"
#include "expression/row_evaluator.h"
#include "expression/utf8.h"
#include "formats/text/prefix.h"
#include "store/object_store.h"
#include "types/order_key.h"

namespace lockstep {
namespace {

std::filesystem::path ReadRootPath(const ConnectorContext& context) {
  const std::string location = context.options.GetRequiredString("path");
  if (IsS3Location(location)) return location;
  std::string_view path = location;
  if (ConsumePrefix(path, "file:")) ConsumePrefix(path, "//");
  if (path.empty() || path.find("://") != std::string_view::npos) {
    context.options.RefuseOption("path", "a filesystem source reads a local file or directory, or s3://BUCKET/PREFIX");
  }
  return (context.working_directory / path).lexically_normal();
}

// The table's path is a directory or its only file. In S3, the name of that file is its whole location.
std::filesystem::path ResolveFileName(const std::filesystem::path& root, const std::string& name) {
  if (IsS3Location(root.native())) return name == root.native() ? root : (root / "").concat(name);
  std::error_code error;
  return std::filesystem::is_regular_file(root, error) ? root : root / name;
}

bool IsHiddenInputName(const std::filesystem::path& name) {
  return name.native().starts_with('.') || name.native().starts_with('_');
}

void ValidateMetadata(const TableDefinition& table) {
  static const std::map<std::string, DataType> kTypes = {{"file.path", {TypeKind::kString}},
                                                         {"file.name", {TypeKind::kString}},
                                                         {"file.size", {TypeKind::kBigInt}},
                                                         {"file.modification-time", {TypeKind::kTimestampLtz, 3}}};
  for (const MetadataColumn& column : table.metadata_columns) {
    const auto type = kTypes.find(column.key);
    if (type == kTypes.end()) {
      throw PlanError(table.location,
                      "table '{}' has no metadata '{}'; files have 'file.path', 'file.name', 'file.size' and "
                      "'file.modification-time'",
                      table.name, column.key);
    }
    if (column.type.kind != type->second.kind || column.type.precision < type->second.precision) {
      throw PlanError(table.location, "metadata column '{}' of table '{}' must have the type {}, but has {}",
                      column.name, table.name, type->second.ToString(), column.type.ToString());
    }
  }
}

Value GetFileMetadata(const InputFile& file, const std::string& key) {
  if (key == "file.path") return {file.path};
  if (key == "file.name") return {std::filesystem::path(file.path).filename().string()};
  if (key == "file.size") return {file.size};
  return {Timestamp{file.modification_time_ms}};
}

// A partition's name is its path below `root`, and its descriptor holds the size, the modification time and, after
// release 0.2.0, the RecordNumbering.
std::pair<InputFile, RecordNumbering> ParseFilePartition(const std::filesystem::path& root,
                                                         const PartitionInfo& partition) {
  InputFile file{.path = ResolveFileName(root, partition.name)};
  RecordNumbering numbering;
  std::istringstream(partition.descriptor) >> file.size >> file.modification_time_ms >>
      numbering.continues_after_syntax_error >> numbering.includes_blank_lines >> numbering.min_blank_line_offset;
  file.partition_name = FormatSkipName(partition.name, numbering);
  return {std::move(file), numbering};
}

std::string FormatDescriptor(const InputFile& file, const RecordNumbering& numbering) {
  return fmt::format("{} {} {:d} {:d} {}", file.size, file.modification_time_ms, numbering.continues_after_syntax_error,
                     numbering.includes_blank_lines, numbering.min_blank_line_offset);
}

// Opens its reader in the first read, which may block and throw.
class DeferredReader final : public PartitionReader {
 public:
  explicit DeferredReader(std::function<std::unique_ptr<PartitionReader>()> open_reader)
      : open_reader_(std::move(open_reader)) {}

  ReadResult Read(size_t max_bytes) override {
    if (!reader_) reader_ = open_reader_();
    return reader_->Read(max_bytes);
  }

 private:
  const std::function<std::unique_ptr<PartitionReader>()> open_reader_;
  std::unique_ptr<PartitionReader> reader_;
};

class FileChunkDecoder final : public FormatChunkDecoder {
 public:
  FileChunkDecoder(TablePtr table, std::shared_ptr<const Format> format, const std::vector<FieldPath>& fields,
                   const DecodeOptions& decode_options)
      : FormatChunkDecoder(std::move(table), *format, {}, fields, AddEventTimeCheck(decode_options, this)),
        format_(std::move(format)) {}

  DecodedRows Decode(const RecordChunk& chunk) override {
    static_cast<const FileChunk&>(chunk).PrepareDecoder(decoder());
    file_ = static_cast<const FileChunk&>(chunk).file.get();
    return FormatChunkDecoder::Decode(chunk);
  }

 private:
  static DecodeOptions AddEventTimeCheck(DecodeOptions options, FileChunkDecoder* decoder) {
    options.accepts_blank_line_row = [decoder](Row row) { return decoder->HasValidEventTime(std::move(row)); };
    return options;
  }

  // Flink fails on a row whose event time is NULL. `row` has the physical columns.
  bool HasValidEventTime(Row row) {
    if (!table().watermark) return true;
    if (!evaluate_event_time_) evaluate_event_time_ = CompileRowEvaluator(table().event_time);
    for (const MetadataColumn& column : table().metadata_columns) row.push_back(GetFileMetadata(*file_, column.key));
    try {
      return !evaluate_event_time_(row).IsNull();
    } catch (const JobError&) {
      return false;
    }
  }

  std::string GetPartitionName(const RecordChunk& chunk) const override {
    return static_cast<const FileChunk&>(chunk).file->partition_name;
  }

  const RecordSkips& GetSkips(const RecordChunk& chunk) const override {
    return *static_cast<const FileChunk&>(chunk).file->skips;
  }

  SkipEntry MakeSkipEntry(const RecordChunk& chunk, int64_t offset) const override {
    const Record& record = chunk.records.at(offset - chunk.records.front().offset);
    const std::string_view content = static_cast<const FileChunk&>(chunk).GetHashedContent(record);
    return {GetPartitionName(chunk), offset, offset, ContentHasher().AddRecord(content).GetHash()};
  }

  std::string DescribeRecord(const RecordChunk& chunk, int64_t offset) const override {
    const auto& file_chunk = static_cast<const FileChunk&>(chunk);
    const int64_t line = file_chunk.FindLine(offset);
    return "file " + file_chunk.file->path + (line == 0 ? "" : fmt::format(", line {}", line));
  }

  // Text after a record is ignored, so all such lines but the first would be lost.
  void CheckMalformedRecord(const RecordChunk& chunk, const MalformedRecord& record) const override {
    if (!format_->HasCarriageReturnLines(record.payload)) return;
    throw JobError("table '{}', partition {}, offset {} ({}): lines end in CR only; convert them to LF or CRLF",
                   table().name, chunk.partition_index, record.offset, DescribeRecord(chunk, record.offset));
  }

  void FillMetadata(const RecordChunk& chunk, const MetadataColumn& metadata,
                    std::span<const uint32_t> /*record_indexes*/, Column& column) const override {
    const Value value = GetFileMetadata(*static_cast<const FileChunk&>(chunk).file, metadata.key);
    for (size_t row = 0; row < column.size(); ++row) column.SetValue(row, value);
  }

  const std::shared_ptr<const Format> format_;
  const InputFile* file_ = nullptr;  // Of the chunk that is being decoded.
  RowEvaluator evaluate_event_time_;
};

class FileSource final : public Source {
 public:
  explicit FileSource(const ConnectorContext& context)
      : table_(context.table),
        root_(ReadRootPath(context)),
        used_columns_(context.used_columns),
        watermark_options_(ReadWatermarkOptions(context, ScanOrder::kInherited)) {
    OptionReader& options = context.options;
    const std::string format_name = options.GetRequiredString("format");
    format_ = CreateFormat(format_name, format_name + ".", table_->physical_columns, options);
    is_csv_ = format_name == "csv";
    has_optional_blank_lines_ = is_csv_ && !format_->CreateSplitter()->ReadsBlankLines();
    if (options.FindString("source.monitor-interval")) {
      options.RefuseOption("source.monitor-interval", "a filesystem table is bounded; use Kafka for continuous input");
    }
    options.GetChoice("source.report-statistics", {"ALL", "NONE"});
    path_pattern_ = FindPatternOption(options, "source.path.regex-pattern");
    skip_entries_ = std::make_shared<std::vector<SkipEntry>>(ReadSkipEntries(options));
    skips_ = std::make_shared<RecordSkips>(*skip_entries_);
    ValidateMetadata(*table_);
    if (watermark_options_.order == ScanOrder::kAppend) archive_fields_ = ReadArchiveFields(options);
  }

  bool IsBounded() const override { return true; }
  bool HasDeterministicOutliers() const override { return true; }
  WatermarkOptions GetWatermarkOptions() const override { return watermark_options_; }

  std::vector<PartitionInfo> ListPartitions(const std::vector<PartitionInfo>& known) const override {
    std::set<std::string> names = ListFileNames();
    if (known.empty()) {
      std::vector<PartitionInfo> partitions;
      partitions.reserve(names.size());
      // A suggested entry names the blank lines also if the format counts them, since its options may still change.
      const std::string numbering = fmt::format(" 1 {:d}", is_csv_ && !has_optional_blank_lines_);
      for (const std::string& name : names) {
        partitions.emplace_back(DescribeFile(name)).descriptor += numbering;
        UpdateRecordNumbering(0, partitions.back());
      }
      return partitions;
    }
    for (const PartitionInfo& partition : known) {
      if (names.erase(partition.name) == 0 && !MayHaveMatchedEarlier(GetPath(partition.name))) {
        throw JobError("file {} of table '{}' has disappeared; restore it or start a new job",
                       GetPath(partition.name).string(), table_->name);
      }
    }
    // A new file would change the indexes of other partitions, and with them the canonical order.
    if (!names.empty()) {
      spdlog::warn("table '{}' does not read {} file(s) that appeared after the job started, such as {}", table_->name,
                   names.size(), *names.begin());
    }
    return known;
  }

  void UpdateUnreadRecords(int64_t unread_offset, PartitionInfo& partition) const override {
    // The entries of 'scan.skip.records' with the file's plain name then need no conversion.
    const RecordSkips::OffsetRanges ranges = skips_->GetRangesBefore(partition.name, kMaxOffset);
    UpdateRecordNumbering(std::max(unread_offset, ranges.empty() ? 0 : ranges.rbegin()->second), partition);
  }

  int64_t CheckFinishedPartition(int partition_index, const PartitionInfo& partition,
                                 const ReadPosition& end) const override {
    const std::optional<PrefixChecksum> prefix = FileResumeToken::Parse(end.resume_token).prefix;
    if ((partition.descriptor + ' ').starts_with(DescribeFile(partition.name).descriptor + ' ') &&
        (!prefix || prefix->change_time_ns == ReadChangeTime(GetPath(partition.name)))) {
      return end.offset;
    }
    Session session(*this);
    const auto reader = session.OpenPartition(partition_index, partition, end, nullptr);
    int64_t end_offset = end.offset;
    while (const auto chunk = reader->Read(size_t{1} << 20).chunk) end_offset = chunk->next_offset;
    RecordSkips skips = SelectFileSkips(*skips_, partition.name);
    ConvertPartitionSkips(partition_index, partition, skips);
    const std::string skip_name = GetSkipName(*table_, partition);
    if (skips.FindNextOffset(skip_name, end.offset) >= end_offset) return end_offset;
    throw JobError(
        "table '{}', partition {}, offset {} (file {}): {} records were appended after the job had read the file to "
        "its end, and can no longer take effect. {}",
        table_->name, partition_index, end.offset, GetPath(partition.name).string(), end_offset - end.offset,
        DescribeSkipRemedy(table_->name,
                           CreateListedRecordReader(partition_index, partition).MakeEntry(end.offset, end_offset - 1)));
  }

  std::optional<std::string> MigrateEndToken(int partition_index, const PartitionInfo& partition,
                                             const ReadPosition& end) const override {
    if (end.offset == 0 || FileResumeToken::Parse(end.resume_token).prefix) return std::nullopt;
    Session session(*this);
    const auto reader = session.OpenPartition(partition_index, partition, {end.resume_token, end.offset - 1}, nullptr);
    const auto chunk = reader->Read(size_t{1} << 20).chunk;
    return chunk ? std::optional(chunk->resume_token) : std::nullopt;
  }

  std::unique_ptr<SourceSession> OpenSession(size_t /*max_buffered_bytes*/) const override {
    auto session = std::make_unique<Session>(*this);
    if (archive_fields_.empty()) return session;
    return OpenArchiveSession(std::move(session), [table = table_, format = format_, fields = archive_fields_] {
      const DecodeOptions options{DecodeMode::kFast};
      return TimestampDecoders{std::make_unique<FileChunkDecoder>(table, format, fields, options),
                               format->CreateDecoder(fields, options)};
    });
  }

  std::unique_ptr<ChunkDecoder> CreateDecoder(const std::vector<FieldPath>& fields,
                                              const DecodeOptions& decode_options) const override {
    DecodeOptions options = decode_options;
    options.used_columns = used_columns_;
    return std::make_unique<FileChunkDecoder>(table_, format_, fields, options);
  }

  void ConvertPartitionSkips(int partition_index, const PartitionInfo& partition, RecordSkips& skips) const {
    Session(*this).ConvertPartitionSkips(partition_index, partition, skips, /*is_for_reader=*/false);
  }

  ListedRecordReader CreateListedRecordReader(int partition_index, const PartitionInfo& partition) const {
    return Session(*this).CreateListedRecordReader(partition_index, partition);
  }

  std::vector<SkipEntry> ListAmbiguousSkipEntries(const PartitionInfo& partition) const {
    const auto numberings = ListNumberings(*skips_, partition.name);
    if (!is_csv_ || numberings.empty()) return {};
    std::vector<SkipEntry> entries;
    std::ranges::copy_if(*skip_entries_, std::back_inserter(entries), [&](const SkipEntry& entry) {
      return !entry.content_hash && numberings.contains(entry.partition_name);
    });
    return entries;
  }

 private:
  class Session final : public SourceSession {
   public:
    explicit Session(const FileSource& source)
        : table_name_(source.table_->name),
          root_(source.root_),
          format_(source.format_),
          skip_entries_(source.skip_entries_),
          skips_(source.skips_),
          read_columns_(source.used_columns_) {
      for (const FieldPath& field : source.archive_fields_) {
        if (std::ranges::count(read_columns_, field.front()) == 0) read_columns_.push_back(field.front());
      }
    }

    std::unique_ptr<PartitionReader> OpenPartition(int partition_index, const PartitionInfo& partition,
                                                   const ReadPosition& position, Task /*on_readable*/) override {
      if (ListNumberings(*skips_, partition.name).empty())
        return CreateReader(partition_index, partition, position, skips_);
      return std::make_unique<DeferredReader>([=, this] {
        VerifySkipHashes(partition_index, partition, position);
        if (!NeedsSkipConversion(*skips_, partition.name, ParseFilePartition({}, partition).second))
          return CreateReader(partition_index, partition, position, skips_);
        const auto skips = std::make_shared<RecordSkips>(SelectFileSkips(*skips_, partition.name));
        ConvertPartitionSkips(partition_index, partition, *skips, /*is_for_reader=*/true);
        return CreateReader(partition_index, partition, position, skips);
      });
    }

    void ConvertPartitionSkips(int partition_index, const PartitionInfo& partition, RecordSkips& skips,
                               bool is_for_reader) const {
      const auto [file, numbering] = ParseFilePartition(root_, partition);
      ConvertSkips(table_name_, partition_index, partition.name, file, *format_, numbering, skips, is_for_reader);
    }

    ListedRecordReader CreateListedRecordReader(int partition_index, const PartitionInfo& partition) const {
      auto [file, numbering] = ParseFilePartition(root_, partition);
      return {table_name_, partition_index, partition.name, std::move(file), format_, numbering};
    }

   private:
    // Each lookahead opens another reader, which must not repeat the scan.
    void VerifySkipHashes(int partition_index, const PartitionInfo& partition, const ReadPosition& position) {
      std::unique_lock lock(mutex_);
      if (verified_offsets_.contains(partition_index) && verified_offsets_[partition_index] <= position.offset) return;
      lock.unlock();
      CreateListedRecordReader(partition_index, partition).VerifyHashes(*skip_entries_, position);
      lock.lock();
      verified_offsets_[partition_index] = position.offset;
    }

    std::unique_ptr<PartitionReader> CreateReader(int partition_index, const PartitionInfo& partition,
                                                  const ReadPosition& position,
                                                  std::shared_ptr<const RecordSkips> skips) const {
      auto [file, numbering] = ParseFilePartition(root_, partition);
      file.skips = std::move(skips);
      if (const BulkFormat* format = format_->GetBulkFormat()) {
        return CreateBulkFileReader(table_name_, partition_index, std::move(file), *format, read_columns_, position);
      }
      std::unique_ptr<RecordSplitter> splitter = format_->CreateSplitter();
      splitter->SetRecordNumbering(numbering);
      return CreateFileReader(table_name_, partition_index, std::move(file), std::move(splitter), position);
    }

    std::string table_name_;
    std::filesystem::path root_;
    std::shared_ptr<const Format> format_;
    std::shared_ptr<const std::vector<SkipEntry>> skip_entries_;
    std::shared_ptr<const RecordSkips> skips_;
    std::vector<int> read_columns_;
    std::mutex mutex_;
    std::map<int, int64_t>
        verified_offsets_;  // By partition index: the hashes match from there on. Guarded by `mutex_`.
  };

  std::filesystem::path GetPath(const std::string& name) const { return ResolveFileName(root_, name); }

  // Gives the file's blank lines offsets from `min_offset` on, if they have none although the job makes rows of them.
  void UpdateRecordNumbering(int64_t min_offset, PartitionInfo& partition) const {
    const auto is_physical = [&](int index) { return index < std::ssize(table_->physical_columns); };
    if (!has_optional_blank_lines_ || std::ranges::count_if(used_columns_, is_physical) > 1) return;
    auto [file, numbering] = ParseFilePartition(root_, partition);
    if (numbering.includes_blank_lines) return;
    file.skips = std::make_shared<RecordSkips>();
    const std::string padding(Record::kPadding, '\0');
    FileChunk chunk;
    chunk.file = std::make_shared<InputFile>(file);
    chunk.records = {{.payload = std::string_view(padding).substr(0, 0)}};
    FileChunkDecoder decoder(table_, format_, {}, {.mode = DecodeMode::kPlain, .used_columns = used_columns_});
    if (decoder.Decode(chunk).rows.row_count == 0) return;
    partition.descriptor =
        FormatDescriptor(file, {numbering.continues_after_syntax_error, /*includes_blank_lines=*/true, min_offset});
  }

  bool MatchesPathPattern(const std::filesystem::path& path) const {
    return !path_pattern_ || path_pattern_->MatchesWhole(ConvertToValidUtf8(path.native()));
  }

  // Up to release 0.2.0, the pattern matched bytes, and did not apply to a table's only file.
  bool MayHaveMatchedEarlier(const std::filesystem::path& path) const {
    std::error_code error;
    return !MatchesPathPattern(path) && (path == root_ || !IsAscii(path.native())) && exists(path, error);
  }

  std::set<std::string> ListFileNames() const {
    std::set<std::string> names = IsS3Location(root_.native()) ? ListObjectNames() : ListLocalFileNames();
    if (names.size() > size_t{1} << kPartitionIndexBits) {
      throw JobError("table '{}' has {} files; the limit is {}", table_->name, names.size(), 1 << kPartitionIndexBits);
    }
    return names;
  }

  std::set<std::string> ListObjectNames() const {
    if (ReadFileStatus(root_)) return MatchesPathPattern(root_) ? std::set{root_.native()} : std::set<std::string>();
    std::set<std::string> names = ListS3Files(root_);
    if (names.empty()) throw JobError("the path {} of table '{}' has no objects", root_.string(), table_->name);
    std::erase_if(names, [&](const std::string& name) {
      return std::ranges::any_of(std::filesystem::path(name), IsHiddenInputName) || !MatchesPathPattern(GetPath(name));
    });
    return names;
  }

  std::set<std::string> ListLocalFileNames() const {
    std::set<std::string> names;
    try {
      if (std::filesystem::is_regular_file(root_)) {
        if (MatchesPathPattern(root_)) names.insert(root_.filename());
        return names;
      }
      std::filesystem::recursive_directory_iterator entry(root_,
                                                          std::filesystem::directory_options::follow_directory_symlink);
      for (; entry != end(entry); ++entry) {
        if (IsHiddenInputName(entry->path().filename())) {
          entry.disable_recursion_pending();
        } else if (!entry->is_directory() && MatchesPathPattern(entry->path())) {
          names.insert(entry->path().lexically_relative(root_));
        }
      }
    } catch (const std::filesystem::filesystem_error& error) {
      throw JobError("cannot list {} for table '{}': {}", root_.string(), table_->name, error.code().message());
    }
    return names;
  }

  PartitionInfo DescribeFile(const std::string& name) const {
    const std::optional<InputFileStatus> status = ReadFileStatus(GetPath(name));
    if (!status) {
      throw JobError("{} of table '{}' is not a regular file", GetPath(name).string(), table_->name);
    }
    return {name, fmt::format("{} {}", status->size, status->modification_time_ms),
            static_cast<double>(status->size + 1)};
  }

  const TablePtr table_;
  const std::filesystem::path root_;
  std::vector<int> used_columns_;
  const WatermarkOptions watermark_options_;
  std::shared_ptr<const Format> format_;
  bool is_csv_ = false;
  bool has_optional_blank_lines_ = false;  // The used columns decide whether blank lines are records.
  std::optional<JavaRegex> path_pattern_;
  std::shared_ptr<const std::vector<SkipEntry>> skip_entries_;
  std::shared_ptr<const RecordSkips> skips_;
  std::vector<FieldPath> archive_fields_;  // Empty unless the table is in append order.
};

}  // namespace

std::shared_ptr<const Source> CreateFileSource(const ConnectorContext& context) {
  return std::make_shared<FileSource>(context);
}

std::string GetSkipName(const TableDefinition& table, const PartitionInfo& partition) {
  if (OptionReader(table).FindString("connector") != "filesystem") return partition.name;
  return ParseFilePartition({}, partition).first.partition_name;
}

SkipEntry MakeSkipEntry(const Source& source, int partition_index, const PartitionInfo& partition, int64_t offset) {
  const auto* file_source = dynamic_cast<const FileSource*>(&source);
  if (file_source == nullptr) return {partition.name, offset};
  return file_source->CreateListedRecordReader(partition_index, partition).MakeEntry(offset, offset);
}

std::vector<SkipEntry> ListAmbiguousSkipEntries(const Source& source, const PartitionInfo& partition) {
  const auto* file_source = dynamic_cast<const FileSource*>(&source);
  return file_source != nullptr ? file_source->ListAmbiguousSkipEntries(partition) : std::vector<SkipEntry>{};
}

std::string DescribeSkipReplacements(const Source& source, int partition_index, const PartitionInfo& partition,
                                     std::vector<SkipEntry> entries) {
  const auto reader = dynamic_cast<const FileSource&>(source).CreateListedRecordReader(partition_index, partition);
  std::string text;
  for (const ListedRecords& records : reader.ReadRecords(std::move(entries))) {
    const std::string entry_text = records.given_entry.FormatForSql();
    text += records.actual_entry ? fmt::format(". Replace '{}' by '{}': {}", entry_text,
                                               records.actual_entry->FormatForSql(), records.DescribeContent())
                                 : fmt::format(". Remove '{}': {}", entry_text, records.DescribeContent());
  }
  return text;
}

void ConvertFileSkips(const Source& source, int partition_index, const PartitionInfo& partition, RecordSkips& skips) {
  if (const auto* file_source = dynamic_cast<const FileSource*>(&source))
    file_source->ConvertPartitionSkips(partition_index, partition, skips);
}

}  // namespace lockstep
