#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "formats/format.h"

namespace lockstep {

// The records that an operator has told a table to pass over (docs/incidents.md).
class RecordSkips {
 public:
  static constexpr char kOptionKey[] = "scan.skip.records";

  // The first offset of each range, and the offset after its last. Ranges neither overlap nor touch.
  using OffsetRanges = std::map<int64_t, int64_t>;

  // Returns std::nullopt unless `text` has the form "bids-0:52;bids-1:100-199". A name has "\;" for ';'.
  static std::optional<RecordSkips> Parse(std::string_view text);
  // Throws PlanError.
  static RecordSkips ReadOption(OptionReader& options);

  // Whether a range has an offset from that of the first of `records` to that of the last.
  bool OverlapsRecords(const std::string& partition_name, std::span<const Record> records) const;

  // Returns the first offset at or after `offset` that is not skipped.
  int64_t FindNextOffset(const std::string& partition_name, int64_t offset) const;

  // Returns the skipped offsets below `end_offset`.
  OffsetRanges GetRangesBefore(const std::string& partition_name, int64_t end_offset) const;

  std::vector<std::string> ListPartitionNames(const std::string& prefix) const;

  // Also skips the offsets from `begin` to before `end`.
  void AddRange(const std::string& partition_name, int64_t begin, int64_t end);

  // Removes and returns the partition's ranges.
  OffsetRanges ExtractRanges(const std::string& partition_name);

  // Takes the partition's skipped offsets below `end_offset` from `other`.
  void ReplaceRangesBefore(const std::string& partition_name, int64_t end_offset, const RecordSkips& other);

  // Returns a text for Parse.
  std::string FormatOption() const;

  // Returns the elements of `records` that are not skipped, which may point into `storage`, and appends an audit entry
  // for each of the others to `skipped_records`.
  std::span<const Record> FilterRecords(const std::string& partition_name, std::span<const Record> records,
                                        std::vector<Record>& storage,
                                        std::vector<MalformedRecord>& skipped_records) const;

 private:
  std::map<std::string, OffsetRanges> ranges_by_partition_;
};

// Returns the sentence with which an error tells how to skip the offsets from `first_offset` to `last_offset`.
std::string DescribeSkipRemedy(std::string_view table_name, std::string_view partition_name, int64_t first_offset,
                               int64_t last_offset);

}  // namespace lockstep
