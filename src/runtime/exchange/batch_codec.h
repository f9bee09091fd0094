#pragma once

#include <memory>
#include <string>

#include "common/bytes.h"
#include "types/batch.h"

// The binary form of a batch, for frames, spill files and checkpoints. docs/checkpoint-format.md describes it.
namespace lockstep {

void WriteBatch(const Batch& batch, std::string& output);
// Writes what TakeRows(batch, rows) would return.
void WriteBatch(const Batch& batch, std::span<const uint32_t> rows, std::string& output);
// The same, but rows that share a long string keep sharing it. Checkpoints do not have this form.
void WriteBatchWithSharedStrings(const Batch& batch, std::span<const uint32_t> rows, std::string& output);

// Returns how many rows from `begin` have at most `max_bytes` of strings, and at least 1. Up to `max_share_count`
// successive rows can share one, as in WriteBatchWithSharedStrings.
size_t CountRowsWithinStringBytes(const Batch& batch, size_t begin, size_t max_bytes, size_t max_share_count);

// Holds encoded bytes with the padding that the strings of a decoded batch need.
class EncodedBuffer {
 public:
  explicit EncodedBuffer(std::string bytes);

  std::string_view bytes() const { return std::string_view(*padded_bytes_).substr(0, size_); }

  // `reader` must read from bytes(). The batch's strings keep the bytes alive. Throws JobError for malformed bytes.
  Batch ReadBatch(ByteReader& reader) const;

  // Returns the row count of the batch at which `reader` stands.
  static size_t ReadRowCount(ByteReader reader) { return reader.ReadVarint(); }

 private:
  size_t size_;
  std::shared_ptr<const std::string> padded_bytes_;
};

}  // namespace lockstep
