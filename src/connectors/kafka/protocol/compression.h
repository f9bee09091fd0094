#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

namespace lockstep {

// The values are those of a record batch's attributes.
enum class KafkaCodec { kNone = 0, kGzip = 1, kSnappy = 2, kLz4 = 3, kZstd = 4 };

// The most bytes of records in one batch, after decompression.
inline constexpr size_t kMaxBatchContentSize = size_t{256} << 20;

// Returns the decompressed size, or std::nullopt if `output` is too small. `input` has Record::kPadding. Throws
// JobError if it is malformed.
std::optional<size_t> DecompressRecords(KafkaCodec codec, std::string_view input, std::span<char> output);

// Appends `input` to `output` in the framing that Kafka's Java client reads. `codec` is not kNone.
void CompressRecords(KafkaCodec codec, std::string_view input, std::string& output);

}  // namespace lockstep
