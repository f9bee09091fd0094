#include "connectors/filesystem/file_skips.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "connectors/filesystem/bulk_file_reader.h"
#include "types/order_key.h"

namespace lockstep {
namespace {

constexpr const char* kNumberingInfix = "/blank-lines-from-";
constexpr size_t kReadSize = 256 << 10;

// Gives offsets to a file's records in turn.
struct OffsetCounter {
  std::optional<int64_t> AddRecord(bool is_blank) {
    if (is_blank && next_offset < min_blank_line_offset) return std::nullopt;
    return next_offset++;
  }

  int64_t min_blank_line_offset = 0;
  int64_t next_offset = 0;
};

}  // namespace

std::string FormatSkipName(const std::string& file_name, const RecordNumbering& numbering) {
  if (!numbering.includes_blank_lines) return file_name;
  return fmt::format("{}{}{}", file_name, kNumberingInfix, numbering.min_blank_line_offset);
}

std::map<std::string, std::optional<int64_t>> ListNumberings(const RecordSkips& skips, const std::string& file_name) {
  std::map<std::string, std::optional<int64_t>> numberings;
  if (!skips.GetRangesBefore(file_name, kMaxOffset).empty()) numberings[file_name] = std::nullopt;
  const std::string prefix = file_name + kNumberingInfix;
  for (const std::string& name : skips.ListPartitionNames(prefix)) {
    if (int64_t offset = 0; absl::SimpleAtoi(name.substr(prefix.size()), &offset)) numberings[name] = offset;
  }
  return numberings;
}

std::unique_ptr<PartitionReader> OpenFileScan(const std::string& table_name, int partition_index, InputFile file,
                                              const Format& format, const RecordNumbering& numbering,
                                              const ReadPosition& position) {
  const auto all_offsets = std::make_shared<RecordSkips>();
  all_offsets->AddRange(file.partition_name, 0, kMaxOffset);
  file.skips = all_offsets;
  if (const BulkFormat* bulk_format = format.GetBulkFormat()) {
    return CreateBulkFileReader(table_name, partition_index, std::move(file), *bulk_format, {}, position);
  }
  std::unique_ptr<RecordSplitter> splitter = format.CreateSplitter();
  splitter->SetRecordNumbering(numbering);
  return CreateFileReader(table_name, partition_index, std::move(file), std::move(splitter), position);
}

RecordSkips SelectFileSkips(const RecordSkips& skips, const std::string& file_name) {
  RecordSkips file_skips;
  for (const auto& [name, min_offset] : ListNumberings(skips, file_name))
    file_skips.ReplaceRangesBefore(name, kMaxOffset, skips);
  return file_skips;
}

bool NeedsSkipConversion(const RecordSkips& skips, const std::string& file_name, const RecordNumbering& numbering) {
  const auto numberings = ListNumberings(skips, file_name);
  return numberings.size() > numberings.count(FormatSkipName(file_name, numbering));
}

void ConvertSkips(const std::string& table_name, int partition_index, const std::string& file_name,
                  const InputFile& file, const Format& format, const RecordNumbering& numbering, RecordSkips& skips,
                  bool is_for_reader) {
  const std::unique_ptr<RecordSplitter> classifier = format.CreateSplitter();
  const int64_t default_min_offset = classifier->ReadsBlankLines() ? 0 : kMaxOffset;
  const std::string target_name = FormatSkipName(file_name, numbering);
  const std::string nonblank_name = FormatNonblankSkipName(target_name);
  for (const auto& [name, min_offset] : ListNumberings(skips, file_name)) {
    if (name == target_name) continue;
    const RecordSkips::OffsetRanges ranges = skips.ExtractRanges(name);
    if (ranges.empty()) continue;
    OffsetCounter source{min_offset.value_or(default_min_offset)};
    OffsetCounter target{numbering.includes_blank_lines ? numbering.min_blank_line_offset : default_min_offset};
    const bool may_differ =
        source.min_blank_line_offset != target.min_blank_line_offset &&
        ranges.rbegin()->second > std::min(source.min_blank_line_offset, target.min_blank_line_offset);
    const std::unique_ptr<PartitionReader> reader =
        OpenFileScan(table_name, partition_index, file, format,
                     {numbering.continues_after_syntax_error, /*includes_blank_lines=*/true});
    auto range = ranges.begin();
    int64_t last_listed_offset = 0;  // In `numbering`.
    while (may_differ && range != ranges.end()) {
      const auto chunk = reader->Read(kReadSize).chunk;
      if (!chunk) break;
      const bool is_truncated = static_cast<const FileChunk&>(*chunk).is_truncated;
      for (const Record& record : chunk->records) {
        const bool is_blank = !is_truncated && classifier->IsBlankLine(record.payload);
        const std::optional<int64_t> source_offset = source.AddRecord(is_blank);
        const std::optional<int64_t> target_offset = target.AddRecord(is_blank);
        if (source_offset >= range->first && target_offset) {
          if (is_for_reader && source_offset < source.min_blank_line_offset && !is_truncated) {
            skips.AddRange(nonblank_name, source_offset == range->first ? *target_offset : last_listed_offset,
                           *target_offset + 1);
          } else {
            skips.AddRange(target_name, *target_offset, *target_offset + 1);
          }
          last_listed_offset = *target_offset;
        }
        if (source.next_offset == range->second) ++range;
        if (range == ranges.end()) break;
      }
    }
    // No blank line lies between the records that were counted and the remaining offsets.
    const auto convert_offset = [&](int64_t offset) {
      return std::min(target.next_offset + std::max<int64_t>(offset - source.next_offset, 0), kMaxOffset);
    };
    for (; range != ranges.end(); ++range)
      skips.AddRange(target_name, convert_offset(range->first), convert_offset(range->second));
  }
}

}  // namespace lockstep
