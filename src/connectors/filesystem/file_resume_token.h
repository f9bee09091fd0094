#pragma once

#include <xxhash.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "formats/format.h"

namespace lockstep {

// Identifies a few bytes of the content.
struct ByteFingerprint {
  uint64_t size = 0;
  uint64_t hash = 0;

  bool Matches(std::string_view bytes) const {
    return size == 0 || (bytes.size() >= size && XXH3_64bits(bytes.data(), size) == hash);
  }
};

inline ByteFingerprint ComputeByteFingerprint(std::string_view bytes) {
  return {bytes.size(), XXH3_64bits(bytes.data(), bytes.size())};
}

// The start of a chunk.
struct FileCursor {
  uint64_t position = 0;
  int64_t offset = 0;
  int64_t line_count = 0;
  ByteFingerprint head;  // Of the start of the file.
  ByteFingerprint tail;  // Of the bytes just before `position`.
};

// Identifies all content before a cursor.
struct PrefixChecksum {
  void AddBytes(std::string_view bytes);

  uint64_t crc = 0;
  int64_t change_time_ns = 0;  // Of the file, before that content was read. While it is the same, so is the content.
};

// Returns the time of the last change of the file's inode, which no writer can set back, or -1 if it has none.
int64_t ReadChangeTime(const std::string& path);

// The content of ReadPosition::resume_token for a file.
struct FileResumeToken {
  // An empty token is the start of the file.
  static FileResumeToken Parse(std::string_view bytes);
  std::string Serialize() const;

  // Returns false if the token has another check value for `record`.
  bool MatchesRecord(const Record& record, uint16_t check_value) const;

  FileCursor cursor;
  std::optional<PrefixChecksum> prefix;  // Absent up to release 0.2.0, whose check values only sample their record.
  // One value for each record of the chunk: a checkpoint can fall between any two of them, and only those before it
  // must stay unchanged.
  int64_t first_checked_offset = 0;
  std::vector<uint16_t> check_values;
  // Of a file with a BulkFormat: the columns whose values `cursor.tail` covers. Empty up to release 0.4.0.
  Schema hashed_columns;
};

// Computes the check values of the records after a cursor. Each depends on all bytes of its record and of the earlier
// ones.
class RecordHasher {
 public:
  uint16_t AddRecord(const Record& record) {
    hash_ = (hash_ + XXH3_64bits(record.payload.data(), record.payload.size())) * 0x9e3779b97f4a7c15;
    return hash_ >> 48;
  }

 private:
  uint64_t hash_ = 0;
};

}  // namespace lockstep
