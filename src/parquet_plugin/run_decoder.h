#pragma once

#include <cstdint>
#include <span>

#include "common/bytes.h"

namespace lockstep {

// Decodes Parquet's hybrid of repeated and bit-packed runs. Throws JobError if the input is malformed.
class RunDecoder {
 public:
  RunDecoder() = default;
  // The 8 bytes after `input` must be readable.
  RunDecoder(std::string_view input, size_t bit_width);

  void ReadValues(std::span<uint32_t> values);

  // Consumes the next `count` values and returns true, if they are in one run that repeats `value`.
  bool SkipRepetitions(uint32_t value, size_t count);

 private:
  void StartRun();

  ByteReader input_{""};
  size_t bit_width_ = 0;
  size_t unread_count_ = 0;  // This and the rest describe the current run.
  uint32_t repeated_value_ = 0;
  const char* packed_bytes_ = nullptr;  // nullptr in a repeated run.
  size_t bit_position_ = 0;
};

}  // namespace lockstep
