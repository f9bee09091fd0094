#pragma once

#include <optional>
#include <span>
#include <string_view>

namespace lockstep {

inline constexpr size_t kLz4InputPadding = 64;

// Decompresses one or more whole LZ4 frames. Returns the size of their content, or std::nullopt if `output` is too
// small. It may read kLz4InputPadding bytes after `input`, and overwrite all of `output`. Throws JobError if `input` is
// corrupt.
//
// It replaces liblz4 on the main job's critical path, because that mispredicts a branch for each length of 15 or more,
// which field names and identifiers have (journal/lz4-decoding.md).
std::optional<size_t> DecompressLz4Frames(std::string_view input, std::span<char> output);

}  // namespace lockstep
