#include "runtime/exchange/lane_codec.h"

#include <gtest/gtest.h>

#include <random>
#include <vector>

#include "common/simd.h"

namespace lockstep {
namespace {

constexpr size_t kLaneHeaderSize = 9;

// Nodes with different processors read each other's frames and checkpoints.
TEST(LaneCodecTest, WritesLittleEndianDistancesWithEveryInstructionSet) {
  std::mt19937_64 random(1);
  for (const InstructionSet set : {InstructionSet::kBaseline, InstructionSet::kAvx2, InstructionSet::kAvx512}) {
    LimitInstructionSet(set);
    for (size_t width = 1; width <= 8; ++width) {
      for (size_t count = 2; count < 40; ++count) {
        const uint64_t base = width == 8 ? uint64_t{1} << 63 : -(random() >> 8);
        std::vector<int64_t> values;
        std::string expected_bytes;
        for (size_t index = 0; index < count; ++index) {
          const uint64_t distance = (index < 2 ? -index : random()) & MakeLowMask(8 * width);
          values.push_back(static_cast<int64_t>(base + distance));
          expected_bytes.append(reinterpret_cast<const char*>(&distance), width);
        }
        std::string bytes;
        WriteLane(values, bytes);
        ASSERT_EQ(bytes.substr(kLaneHeaderSize), expected_bytes) << "width " << width << ", count " << count;

        bytes.append(kLanePadding, '\xff');
        ByteReader reader(bytes);
        std::vector<int64_t> decoded_values(count);
        const Lane lane = Lane::Parse(reader, decoded_values.size());
        const size_t middle = decoded_values.size() / 2;
        lane.Decode(middle, decoded_values.size() - middle, &decoded_values[middle]);
        lane.Decode(0, middle, decoded_values.data());
        EXPECT_EQ(decoded_values, values);
        EXPECT_EQ(reader.remaining().size(), kLanePadding);
      }
    }
  }
}

}  // namespace
}  // namespace lockstep
