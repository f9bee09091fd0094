#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "connectors/filesystem/file_reader.h"

// The offsets of a file's records depend on the format's options and on the bytes before them. So an entry of
// 'scan.skip.records' has a hash of its records, which is verified before it skips any of them.
namespace lockstep {

// What a file has at the offsets of one entry.
struct ListedRecords {
  // Returns a clause for an error message, such as "it lists the record: 1,x".
  std::string DescribeContent() const;

  SkipEntry given_entry;
  // With the actual hash, and without the offsets after the end of the file. Empty if none remains.
  std::optional<SkipEntry> actual_entry;
  std::string quoted_payload;  // Of the first record.
};

// Reads the records that entries list in one file. Its methods block, and throw as the file's reader does.
struct ListedRecordReader {
  // Ignores the `entries` of other files. `position` is in `numbering`; reading starts there if no entry precedes it.
  std::vector<ListedRecords> ReadRecords(std::vector<SkipEntry> entries, const ReadPosition& position = {}) const;

  // Returns the entry for these offsets of `numbering`.
  SkipEntry MakeEntry(int64_t first_offset, int64_t last_offset) const;

  // Throws JobError if one of `entries` lists other records than its hash says. The resume token covers those before
  // `position`.
  void VerifyHashes(std::vector<SkipEntry> entries, const ReadPosition& position) const;

  std::string table_name;
  int partition_index = 0;
  std::string file_name;
  InputFile file;
  std::shared_ptr<const Format> format;
  RecordNumbering numbering;  // The job's.
};

}  // namespace lockstep
