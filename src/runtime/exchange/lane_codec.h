#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "common/bytes.h"

// A lane is a sequence of one or more integers, stored as its minimum and each one's distance from it in the fewest
// whole bytes. Low bits that are equal in all of them, such as the row index in positions, are shifted out four at a
// time.
namespace lockstep {

// This many bytes after the end of a reader's input must be readable.
inline constexpr size_t kLanePadding = 64;

void WriteLane(std::span<const int64_t> values, std::string& output);
void ReadLane(ByteReader& reader, std::span<int64_t> values);  // Throws JobError for malformed bytes.

// `bits` are those of DOUBLE values, and are overwritten.
void WriteDoubleLane(std::span<int64_t> bits, std::string& output);
void ReadDoubleLane(ByteReader& reader, std::span<double> values);

}  // namespace lockstep
