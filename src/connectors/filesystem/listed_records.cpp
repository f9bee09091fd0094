#include "connectors/filesystem/listed_records.h"

#include <algorithm>

#include "connectors/filesystem/content_hasher.h"
#include "connectors/filesystem/file_skips.h"
#include "connectors/format_chunk_decoder.h"

namespace lockstep {
namespace {

constexpr size_t kReadSize = 256 << 10;

// `entries` have the numbering of `reader`, and ascending first offsets. They may overlap.
std::vector<ListedRecords> ScanEntries(PartitionReader& reader, std::span<const SkipEntry> entries) {
  std::vector<ListedRecords> results;
  for (const SkipEntry& entry : entries) results.push_back({entry});
  std::map<size_t, ContentHasher> hashers;  // By index, of the entries that list the current record.
  size_t next_index = 0;
  while (next_index < entries.size() || !hashers.empty()) {
    const std::unique_ptr<RecordChunk> chunk = reader.Read(kReadSize).chunk;
    if (!chunk) break;
    const auto& file_chunk = static_cast<const FileChunk&>(*chunk);
    for (const Record& record : chunk->records) {
      for (; next_index < entries.size() && entries[next_index].first_offset == record.offset; ++next_index) {
        hashers.try_emplace(next_index);
        results[next_index].quoted_payload = QuotePayload(record.payload);
      }
      for (auto& [index, hasher] : hashers) {
        results[index].actual_entry = {
            entries[index].partition_name, entries[index].first_offset, record.offset,
            hasher.AddRecord(file_chunk.GetHashedContent(record), file_chunk.is_truncated).GetHash()};
      }
      std::erase_if(hashers, [&](const auto& item) { return entries[item.first].last_offset == record.offset; });
    }
  }
  return results;
}

}  // namespace

std::string ListedRecords::DescribeContent() const {
  if (!actual_entry) return "it lists no record";
  const int64_t record_count = actual_entry->last_offset - actual_entry->first_offset + 1;
  if (record_count == 1) return fmt::format("it lists the record '{}'", quoted_payload);
  return fmt::format("it lists {} records from '{}' on", record_count, quoted_payload);
}

std::vector<ListedRecords> ListedRecordReader::ReadRecords(std::vector<SkipEntry> entries,
                                                           const ReadPosition& position) const {
  std::ranges::sort(entries, {}, [](const auto& entry) { return std::tie(entry.partition_name, entry.first_offset); });
  std::vector<ListedRecords> results;
  for (const auto& [name, min_blank_line_offset] : ListNumberings(RecordSkips(entries), file_name)) {
    const std::span<const SkipEntry> named_entries =
        std::ranges::equal_range(entries, name, {}, &SkipEntry::partition_name);
    const bool follows_position = name == file.partition_name && named_entries.front().first_offset >= position.offset;
    const RecordNumbering entry_numbering{numbering.continues_after_syntax_error, min_blank_line_offset.has_value(),
                                          min_blank_line_offset.value_or(0)};
    const std::unique_ptr<PartitionReader> reader = OpenFileScan(
        table_name, partition_index, file, *format, entry_numbering, follows_position ? position : ReadPosition{});
    std::ranges::move(ScanEntries(*reader, named_entries), std::back_inserter(results));
  }
  return results;
}

SkipEntry ListedRecordReader::MakeEntry(int64_t first_offset, int64_t last_offset) const {
  const std::optional<SkipEntry> entry =
      ReadRecords({{file.partition_name, first_offset, last_offset}}).at(0).actual_entry;
  if (!entry)
    throw JobError("file {} of table '{}' has lost its record at offset {}", file.path, table_name, first_offset);
  return *entry;
}

void ListedRecordReader::VerifyHashes(std::vector<SkipEntry> entries, const ReadPosition& position) const {
  std::erase_if(entries, [&](const SkipEntry& entry) {
    return !entry.content_hash || (entry.partition_name == file.partition_name && entry.last_offset < position.offset);
  });
  for (const ListedRecords& records : ReadRecords(std::move(entries), position)) {
    if (!records.actual_entry || records.actual_entry == records.given_entry) continue;
    throw JobError(
        "the entry '{}' in the option '{}' of table '{}' does not match file {}, where {}. The file or the options of "
        "its format have changed since the entry was suggested. Remove the entry, or only its hash if the job has "
        "already consumed those offsets",
        records.given_entry.FormatForSql(), RecordSkips::kOptionKey, table_name, file.path, records.DescribeContent());
  }
}

}  // namespace lockstep
