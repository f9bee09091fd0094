#include "connectors/kafka/protocol/compression.h"

#define ZLIB_CONST
#include <lz4frame.h>
#include <snappy.h>
#include <zlib.h>
#include <zstd.h>

#include <memory>

#include "common/error.h"
#include "connectors/kafka/protocol/wire.h"
#include "formats/compression.h"
#include "formats/format.h"
#include "formats/lz4_decoder.h"

namespace lockstep {
namespace {

static_assert(Record::kPadding >= kLz4InputPadding);

constexpr int kGzipWindowBits = 15 + 16;
// The Java client frames Snappy blocks as snappy-java does: this magic and two versions, then sized blocks.
constexpr std::string_view kSnappyJavaHeader("\x82SNAPPY\0\0\0\0\1\0\0\0\1", 16);

std::optional<size_t> DecompressSnappy(std::string_view input, std::span<char> output) {
  thread_local std::string content;
  content.clear();
  AppendDecompressed(Codec::kSnappy, input, kMaxBatchContentSize, content);
  if (content.size() > output.size()) return std::nullopt;
  return content.copy(output.data(), output.size());
}

template <Codec kCodec>
std::optional<size_t> DecompressStream(std::string_view input, std::span<char> output) {
  thread_local const std::unique_ptr<StreamDecompressor> decompressor = CreateStreamDecompressor(kCodec);
  decompressor->Reset();
  size_t size = 0;
  while (true) {
    const size_t input_size = input.size();
    const size_t written_size = decompressor->Decompress(input, output.subspan(size));
    size += written_size;
    if (input.empty() && decompressor->IsAtFrameEnd()) return size;
    if (size == output.size()) return std::nullopt;
    if (written_size == 0 && input.size() == input_size) throw JobError("the compressed records are truncated");
  }
}

size_t CompressGzip(std::string_view input, std::span<char> output) {
  z_stream stream{.next_in = reinterpret_cast<const Bytef*>(input.data()),
                  .avail_in = static_cast<uInt>(input.size()),
                  .next_out = reinterpret_cast<Bytef*>(output.data()),
                  .avail_out = static_cast<uInt>(output.size())};
  if (deflateInit2(&stream, Z_BEST_SPEED, Z_DEFLATED, kGzipWindowBits, 8, Z_DEFAULT_STRATEGY) != Z_OK) {
    throw std::bad_alloc();
  }
  const int status = deflate(&stream, Z_FINISH);
  deflateEnd(&stream);
  LOCKSTEP_CHECK(status == Z_STREAM_END, "deflate returned {}", status);
  return stream.total_out;
}

size_t CompressSnappy(std::string_view input, std::span<char> output) {
  char* const size_address = std::ranges::copy(kSnappyJavaHeader, output.data()).out;
  size_t block_size = 0;
  snappy::RawCompress(input.data(), input.size(), size_address + sizeof(int32_t), &block_size);
  StoreBigEndian(static_cast<int32_t>(block_size), size_address);
  return kSnappyJavaHeader.size() + sizeof(int32_t) + block_size;
}

size_t CompressLz4(std::string_view input, std::span<char> output) {
  LZ4F_preferences_t preferences{};
  preferences.frameInfo.blockMode = LZ4F_blockIndependent;  // Kafka's reader supports no other.
  const size_t result = LZ4F_compressFrame(output.data(), output.size(), input.data(), input.size(), &preferences);
  LOCKSTEP_CHECK(LZ4F_isError(result) == 0, "{}", LZ4F_getErrorName(result));
  return result;
}

size_t CompressZstd(std::string_view input, std::span<char> output) {
  const size_t result = ZSTD_compress(output.data(), output.size(), input.data(), input.size(), 1);
  LOCKSTEP_CHECK(ZSTD_isError(result) == 0, "{}", ZSTD_getErrorName(result));
  return result;
}

}  // namespace

std::optional<size_t> DecompressRecords(KafkaCodec codec, std::string_view input, std::span<char> output) {
  switch (codec) {
    case KafkaCodec::kGzip:
      return DecompressStream<Codec::kGzip>(input, output);
    case KafkaCodec::kSnappy:
      return DecompressSnappy(input, output);
    case KafkaCodec::kLz4:
      return DecompressLz4Frames(input, output);
    case KafkaCodec::kZstd:
      return DecompressStream<Codec::kZstd>(input, output);
    default:
      throw JobError("unknown compression codec {}", static_cast<int>(codec));
  }
}

void CompressRecords(KafkaCodec codec, std::string_view input, std::string& output) {
  constexpr std::array kCompressors = {CompressGzip, CompressSnappy, CompressLz4, CompressZstd};
  const size_t start = output.size();
  // Snappy's worst case, 7/6 of the input, exceeds those of the others.
  output.resize(start + snappy::MaxCompressedLength(input.size()) + 1024);
  output.resize(start + kCompressors.at(static_cast<size_t>(codec) - 1)(input, std::span(output).subspan(start)));
}

}  // namespace lockstep
