// Compares the LZ4 decoder with liblz4 on seeded random frames. LOCKSTEP_FUZZ_SEED_COUNT lengthens the run.
#include "formats/lz4_decoder.h"

#include <gtest/gtest.h>
#include <lz4frame.h>

#include <memory>
#include <random>

#include "common/error.h"
#include "common/simd.h"
#include "formats/seed_count.h"

namespace lockstep {
namespace {

// Alternates random bytes with copies of earlier ones, whose lengths and distances lie around the decoder's limits.
std::string DrawContent(std::mt19937_64& random) {
  const auto draw_limit = [&](int max_exponent) { return size_t{2} << random() % max_exponent; };
  const size_t size = random() % draw_limit(18);
  const size_t max_literal_size = draw_limit(9);
  const size_t max_match_size = draw_limit(10);
  std::string content;
  while (content.size() < size) {
    for (size_t count = random() % max_literal_size; count > 0; --count) content += static_cast<char>(random());
    if (content.empty()) continue;
    const size_t offset = 1 + random() % std::min(draw_limit(17), content.size());
    for (size_t count = random() % max_match_size; count > 0; --count) content += content[content.size() - offset];
  }
  return content;
}

std::string CompressFrame(const std::string& content, std::mt19937_64& random) {
  LZ4F_preferences_t preferences{};
  preferences.frameInfo.blockSizeID = random() % 4 == 0 ? LZ4F_max4MB : LZ4F_max64KB;
  preferences.frameInfo.blockMode = random() % 2 == 0 ? LZ4F_blockLinked : LZ4F_blockIndependent;
  if (random() % 8 == 0) preferences.frameInfo.contentChecksumFlag = LZ4F_contentChecksumEnabled;
  if (random() % 8 == 0) preferences.frameInfo.blockChecksumFlag = LZ4F_blockChecksumEnabled;
  if (random() % 8 == 0) preferences.frameInfo.contentSize = content.size();
  if (random() % 8 == 0) preferences.frameInfo.dictID = 7;
  if (random() % 8 == 0) preferences.compressionLevel = 4;
  std::string frame(LZ4F_compressFrameBound(content.size(), &preferences), '\0');
  frame.resize(LZ4F_compressFrame(frame.data(), frame.size(), content.data(), content.size(), &preferences));
  return frame;
}

// Both buffers have exactly the promised size, so that a sanitizer reports any access beyond it.
std::optional<std::string> Decompress(const std::string& frames, size_t capacity) {
  std::vector<char> input(frames.size() + kLz4InputPadding, '\xff');
  std::ranges::copy(frames, input.begin());
  const auto output = std::make_unique<char[]>(capacity);
  const std::optional<size_t> size = DecompressLz4Frames({input.data(), frames.size()}, {output.get(), capacity});
  return size ? std::optional(std::string(output.get(), *size)) : std::nullopt;
}

// Returns std::nullopt unless `frames` are valid and fit.
std::optional<std::string> DecompressWithLibrary(std::string_view frames, size_t capacity) {
  LZ4F_dctx* context = nullptr;
  LZ4F_createDecompressionContext(&context, LZ4F_VERSION);
  const std::unique_ptr<LZ4F_dctx, decltype(&LZ4F_freeDecompressionContext)> owner(context,
                                                                                   LZ4F_freeDecompressionContext);
  std::string content(capacity, '\0');
  size_t size = 0;
  do {
    size_t input_size = frames.size();
    size_t output_size = capacity - size;
    if (LZ4F_decompress(context, content.data() + size, &output_size, frames.data(), &input_size, nullptr) != 0)
      return std::nullopt;
    frames.remove_prefix(input_size);
    size += output_size;
  } while (!frames.empty());
  return content.substr(0, size);
}

class Lz4DecoderTest : public testing::Test {
 protected:
  void TearDown() override { LimitInstructionSet(InstructionSet::kAvx512); }

  static std::mt19937_64 StartSeed(uint64_t seed) {
    LimitInstructionSet(static_cast<InstructionSet>(seed % 3));
    return std::mt19937_64(seed);
  }
};

TEST_F(Lz4DecoderTest, RestoresTheContentIfAndOnlyIfItFits) {
  const std::string skippable_frame("\x53\x2a\x4d\x18\x02\0\0\0xy", 10);
  for (uint64_t seed = 0; seed < GetSeedCount() * 30; ++seed) {
    std::mt19937_64 random = StartSeed(seed);
    std::string content;
    std::string frames;
    do {
      const std::string part = DrawContent(random);
      content += part;
      frames += CompressFrame(part, random) + (random() % 8 == 0 ? skippable_frame : "");
    } while (random() % 4 == 0);
    ASSERT_TRUE(Decompress(frames, content.size()) == content) << seed;
    ASSERT_TRUE(Decompress(frames, content.size() + random() % 400) == content) << seed;
    if (content.empty()) continue;
    ASSERT_FALSE(Decompress(frames, content.size() - 1)) << seed;
    ASSERT_FALSE(Decompress(frames, random() % content.size())) << seed;
  }
}

TEST_F(Lz4DecoderTest, AgreesWithTheLibraryOnDamagedFrames) {
  size_t accepted_count = 0;
  size_t rejected_count = 0;
  size_t tolerated_count = 0;
  for (uint64_t seed = 0; seed < GetSeedCount() * 20; ++seed) {
    std::mt19937_64 random = StartSeed(seed);
    const std::string content = DrawContent(random).substr(0, 20'000);
    const std::string intact_frame = CompressFrame(content, random);
    for (int attempt = 0; attempt < 30; ++attempt) {
      std::string frame = intact_frame;
      do {
        const size_t distance = random() % (random() % 2 == 0 ? frame.size() : std::min<size_t>(frame.size(), 100));
        frame.rbegin()[distance] =
            static_cast<char>(std::array<uint64_t, 4>{0, 0xff, 0xf0 | random(), random()}[random() % 4]);
      } while (random() % 3 == 0);
      if (random() % 16 == 0) frame.resize(random() % frame.size());
      const size_t capacity = content.size() + random() % 400;
      std::optional<std::string> actual;
      try {
        actual = Decompress(frame, capacity);
      } catch (const JobError& error) {
        // The format forbids the offset 0, for which the library writes zeros.
        if (std::string_view(error.what()).ends_with("the offset 0")) continue;
      }
      const std::optional<std::string> expected = DecompressWithLibrary(frame, capacity);
      if (actual && !expected) {
        ++tolerated_count;
        continue;
      }
      ASSERT_TRUE(actual == expected) << "seed " << seed << ", attempt " << attempt;
      ++(actual ? accepted_count : rejected_count);
    }
  }
  EXPECT_GT(std::min(accepted_count, rejected_count), GetSeedCount() * 50);
  // A decoder may reject a block that ends with fewer than 5 literals. The library mostly does, and this one never.
  EXPECT_LE(tolerated_count, accepted_count / 2000);
}

}  // namespace
}  // namespace lockstep
