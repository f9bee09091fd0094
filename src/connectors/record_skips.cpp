#include "connectors/record_skips.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <re2/re2.h>

#include <algorithm>

#include "formats/utf8_validation.h"
#include "types/order_key.h"

namespace lockstep {
namespace {

// Whitespace before an entry is ignored. So an entry has one more backslash before a name's leading whitespace.
bool NeedsLeadingEscape(std::string_view name) {
  const size_t index = name.find_first_not_of('\\');
  return index != std::string_view::npos && absl::ascii_isspace(name[index]);
}

// The name of a table's only object is its location, whose scheme is not escaped.
std::string_view GetScheme(std::string_view name) {
  constexpr std::string_view kScheme = "s3://";
  return name.starts_with(kScheme) ? kScheme : "";
}

bool StartsLikeEscape(std::string_view text) {
  return text.size() >= 4 && text.starts_with("//") && absl::ascii_isxdigit(text[2]) && absl::ascii_isxdigit(text[3]);
}

// "//" and two hexadecimal digits stand for a byte that an option value cannot have, or that would start an escape.
std::string EscapeBytes(std::string_view name) {
  const bool is_utf8 = IsUtf8(name);
  std::string text(GetScheme(name));
  for (size_t index = text.size(); index < name.size(); ++index) {
    const auto byte = static_cast<uint8_t>(name[index]);
    const bool needs_escape = byte == '\n' || (!is_utf8 && !absl::ascii_isascii(byte)) ||
                              name.substr(index).starts_with("${") || StartsLikeEscape(name.substr(index));
    text += needs_escape ? fmt::format("//{:02x}", byte) : std::string(1, name[index]);
  }
  return text;
}

std::string EscapePartitionName(std::string_view partition_name) {
  const std::string name = EscapeBytes(partition_name);
  return (NeedsLeadingEscape(name) ? "\\" : "") + absl::StrReplaceAll(name, {{";", "\\;"}});
}

std::string UnescapeBytes(const std::string& text) {
  static const RE2 kEscape("(.*?)//([0-9a-f]{2})");
  re2::StringPiece rest(text);
  std::string name(GetScheme(text));
  rest.remove_prefix(name.size());
  std::string prefix;
  for (int byte = 0; RE2::Consume(&rest, kEscape, &prefix, RE2::Hex(&byte));) name += prefix + static_cast<char>(byte);
  return name + std::string(rest);
}

// No element of `ranges` may start after `begin`.
void AppendRange(int64_t begin, int64_t end, RecordSkips::OffsetRanges& ranges) {
  int64_t& range_end = !ranges.empty() && begin <= ranges.rbegin()->second ? ranges.rbegin()->second : ranges[begin];
  range_end = std::max(range_end, end);
}

}  // namespace

std::string SkipEntry::FormatForSql() const {
  return fmt::format("{}:{}{}{}", absl::StrReplaceAll(EscapePartitionName(partition_name), {{"'", "''"}}), first_offset,
                     last_offset > first_offset ? fmt::format("-{}", last_offset) : "",
                     content_hash ? fmt::format("@{:08x}", *content_hash) : "");
}

std::optional<std::vector<SkipEntry>> ParseSkipEntries(std::string_view text) {
  static const RE2 kEntryPattern(R"(\s*(.+):(\d+)(?:-(\d+))?(?:@([0-9a-f]{8}))?\s*)");
  std::vector<SkipEntry> entries;
  // No file name has a NUL, so that stands for an escaped ';' during the split.
  const std::string masked_text = absl::StrReplaceAll(std::string(text), {{"\\;", std::string(1, '\0')}});
  for (std::string& entry_text : std::vector<std::string>(absl::StrSplit(masked_text, ';', absl::SkipWhitespace()))) {
    std::ranges::replace(entry_text, '\0', ';');
    std::string name;
    std::string last_offset_text;
    std::string hash_text;
    SkipEntry& entry = entries.emplace_back();
    if (!RE2::FullMatch(entry_text, kEntryPattern, &name, &entry.first_offset, &last_offset_text, &hash_text))
      return std::nullopt;
    entry.last_offset = entry.first_offset;
    if (!last_offset_text.empty() && !absl::SimpleAtoi(last_offset_text, &entry.last_offset)) return std::nullopt;
    if (entry.last_offset < entry.first_offset || entry.last_offset >= kMaxOffset) return std::nullopt;
    if (!hash_text.empty()) entry.content_hash = std::stoul(hash_text, nullptr, 16);
    if (name.starts_with('\\') && NeedsLeadingEscape(name)) name.erase(0, 1);
    entry.partition_name = UnescapeBytes(name);
  }
  return entries;
}

std::vector<SkipEntry> ReadSkipEntries(OptionReader& options) {
  auto entries = ParseSkipEntries(options.FindString(RecordSkips::kOptionKey).value_or(""));
  if (!entries) {
    options.RefuseOption(RecordSkips::kOptionKey,
                         "it must list partition names with an offset or a range, as in 'bids-0:52;bids-1:100-199'");
  }
  return *std::move(entries);
}

RecordSkips::RecordSkips(std::span<const SkipEntry> entries) {
  for (const SkipEntry& entry : entries) AddRange(entry.partition_name, entry.first_offset, entry.last_offset + 1);
}

std::optional<RecordSkips> RecordSkips::Parse(std::string_view text) {
  const std::optional<std::vector<SkipEntry>> entries = ParseSkipEntries(text);
  return entries ? std::optional(RecordSkips(*entries)) : std::nullopt;
}

RecordSkips RecordSkips::ReadOption(OptionReader& options) {
  const std::vector<SkipEntry> entries = ReadSkipEntries(options);
  if (std::ranges::any_of(entries, [](const SkipEntry& entry) { return entry.content_hash.has_value(); }))
    options.RefuseOption(kOptionKey, "only an entry for a file has a content hash after '@'");
  return RecordSkips(entries);
}

int64_t RecordSkips::FindNextOffset(const std::string& partition_name, int64_t offset) const {
  const auto ranges = ranges_by_partition_.find(partition_name);
  if (ranges == ranges_by_partition_.end()) return offset;
  const auto next_range = ranges->second.upper_bound(offset);
  return next_range == ranges->second.begin() ? offset : std::max(offset, std::prev(next_range)->second);
}

RecordSkips::OffsetRanges RecordSkips::GetRangesBefore(const std::string& partition_name, int64_t end_offset) const {
  OffsetRanges result;
  if (!ranges_by_partition_.contains(partition_name)) return result;
  for (const auto& [begin, end] : ranges_by_partition_.at(partition_name)) {
    if (begin < end_offset) result[begin] = std::min(end, end_offset);
  }
  return result;
}

std::vector<std::string> RecordSkips::ListPartitionNames(const std::string& prefix) const {
  std::vector<std::string> names;
  for (auto entry = ranges_by_partition_.lower_bound(prefix);
       entry != ranges_by_partition_.end() && entry->first.starts_with(prefix); ++entry)
    names.push_back(entry->first);
  return names;
}

void RecordSkips::AddRange(const std::string& partition_name, int64_t begin, int64_t end) {
  if (begin >= end) return;
  OffsetRanges& ranges = ranges_by_partition_[partition_name];
  auto range = ranges.upper_bound(begin);
  if (range != ranges.begin() && std::prev(range)->second >= begin) --range;
  for (; range != ranges.end() && range->first <= end; range = ranges.erase(range)) {
    begin = std::min(begin, range->first);
    end = std::max(end, range->second);
  }
  ranges[begin] = end;
}

RecordSkips::OffsetRanges RecordSkips::ExtractRanges(const std::string& partition_name) {
  auto entry = ranges_by_partition_.extract(partition_name);
  return entry ? std::move(entry.mapped()) : OffsetRanges{};
}

void RecordSkips::ReplaceRangesBefore(const std::string& partition_name, int64_t end_offset, const RecordSkips& other) {
  OffsetRanges ranges = other.GetRangesBefore(partition_name, end_offset);
  for (const auto& [begin, end] : ranges_by_partition_[partition_name]) {
    if (end > end_offset) AppendRange(std::max(begin, end_offset), end, ranges);
  }
  ranges_by_partition_[partition_name] = std::move(ranges);
}

std::string RecordSkips::FormatOption() const {
  std::string text;
  for (const auto& [name, ranges] : ranges_by_partition_) {
    for (const auto& [begin, end] : ranges) text += fmt::format("{}:{}-{};", EscapePartitionName(name), begin, end - 1);
  }
  return text;
}

bool RecordSkips::OverlapsRecords(const std::string& partition_name, std::span<const Record> records) const {
  const auto ranges = ranges_by_partition_.find(partition_name);
  if (records.empty() || ranges == ranges_by_partition_.end()) return false;
  const auto next_range = ranges->second.upper_bound(records.back().offset);
  return next_range != ranges->second.begin() && std::prev(next_range)->second > records.front().offset;
}

std::span<const Record> RecordSkips::FilterRecords(const std::string& partition_name, std::span<const Record> records,
                                                   std::vector<Record>& storage,
                                                   std::vector<MalformedRecord>& skipped_records) const {
  if (!OverlapsRecords(partition_name, records)) return records;
  storage.clear();
  for (const Record& record : records) {
    if (FindNextOffset(partition_name, record.offset) == record.offset) {
      storage.push_back(record);
    } else {
      skipped_records.push_back({record.offset, fmt::format("it is listed in '{}'", kOptionKey),
                                 std::string(record.payload), MalformedRecord::Kind::kSkipped});
    }
  }
  return storage;
}

std::string DescribeSkipRemedy(std::string_view table_name, const SkipEntry& entry) {
  return fmt::format("To skip {} and keep the job's state, add '{}' to the option '{}' of table '{}'",
                     entry.last_offset > entry.first_offset ? "them" : "it", entry.FormatForSql(),
                     RecordSkips::kOptionKey, table_name);
}

}  // namespace lockstep
