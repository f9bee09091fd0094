#include "formats/avro/avro_block_splitter.h"

#include <algorithm>
#include <array>

#include "formats/avro/avro_binary.h"

namespace lockstep {
namespace {

// Each field starts where the last one ends, so one block leaves the processor idle. This many are read in turns.
constexpr size_t kMaxLaneCount = 4;
constexpr size_t kUnknownSize = size_t{1} << 48;

LOCKSTEP_INLINE inline size_t MeasureVarint(uint64_t word) {
  const size_t size = MeasureShortAvroLong(word);
  return size > sizeof(word) ? kUnknownSize : size;
}

// Measures a string or bytes with a length of one or two bytes.
LOCKSTEP_INLINE inline size_t MeasureSizedBytes(uint64_t word) {
  if ((word & 0x81) == 0) [[likely]] {
    return 1 + (word & 0x7f) / 2;
  }
  return (word & 0x8081) == 0x80 ? 2 + (word & 0x7f) / 2 + (word >> 8 & 0x7f) * 64 : kUnknownSize;
}

}  // namespace

// The unread part of one block.
struct AvroBlockSplitter::Lane {
  // Skips any value with all checks, and returns its end.
  const char* SkipValue(const Step& step, const char* position) {
    if (const char* end = step.packer.Skip(position, input.remaining().end())) return end;
    input.ReadFixed(position - input.position());
    SkipAvroValue(*step.type, input);
    return input.position();
  }

  AvroInput input;
  Record* records;
  int64_t record_count;
};

AvroBlockSplitter::AvroBlockSplitter(const AvroType& root) {
  if (root.kind != AvroKind::kRecord) {
    steps_.push_back(CreateStep(root));
    return;
  }
  for (const AvroType* field : root.children) steps_.push_back(CreateStep(*field));
}

AvroBlockSplitter::Step AvroBlockSplitter::CreateStep(const AvroType& type) {
  Step step{&type, AvroPacker(type)};
  const AvroType* value_type = &type;
  if (const std::optional<int> value_index = FindNullableBranch(type)) {
    step.is_nullable = true;
    step.value_branch = static_cast<char>(2 * *value_index);
    value_type = type.children[*value_index];
  }
  const AvroKind kind = value_type->kind;
  if (kind == AvroKind::kInt || kind == AvroKind::kLong || kind == AvroKind::kEnum) {
    step.encoding = Encoding::kVarint;
  } else if (kind == AvroKind::kBytes || kind == AvroKind::kString) {
    step.encoding = Encoding::kSizedBytes;
  } else if (kind <= AvroKind::kDouble || kind == AvroKind::kFixed) {
    step.encoding = Encoding::kFixedSize;
    step.fixed_size = value_type->fixed_size;
  }
  return step;
}

void AvroBlockSplitter::Split(std::span<const AvroBlock> blocks, std::vector<Record>& records) const {
  size_t record_count = 0;
  for (const AvroBlock& block : blocks) {
    AvroInput(block.content).CountValues(block.record_count);
    record_count += block.record_count;
  }
  records.resize(records.size() + record_count);
  Record* next_record = records.data() + records.size() - record_count;
  // Five blocks are read as three and two, rather than as four and one.
  const size_t round_count = std::max<size_t>((blocks.size() + kMaxLaneCount - 1) / kMaxLaneCount, 1);
  const size_t lane_count = (blocks.size() + round_count - 1) / round_count;
  std::vector<Lane> lanes;
  while (!blocks.empty() || !lanes.empty()) {
    for (; !blocks.empty() && lanes.size() < lane_count; blocks = blocks.subspan(1)) {
      lanes.push_back({AvroInput(blocks[0].content), next_record, blocks[0].record_count});
      next_record += blocks[0].record_count;
    }
    constexpr std::array kFunctions = {&AvroBlockSplitter::SplitLanes<1>, &AvroBlockSplitter::SplitLanes<2>,
                                       &AvroBlockSplitter::SplitLanes<3>,
                                       &AvroBlockSplitter::SplitLanes<kMaxLaneCount>};
    (this->*kFunctions[lanes.size() - 1])(lanes.data());
    std::erase_if(lanes, [](const Lane& lane) {
      const size_t byte_count = lane.input.remaining().size();
      if (lane.record_count == 0 && byte_count > 0) throw MalformedError("{} bytes follow its records", byte_count);
      return lane.record_count == 0;
    });
  }
}

// Splits until one lane has no record left.
template <size_t LaneCount>
void AvroBlockSplitter::SplitLanes(Lane* lanes) const {
  const int64_t record_count =
      std::ranges::min_element(lanes, lanes + LaneCount, {}, &Lane::record_count)->record_count;
  RunVectorized([&]() LOCKSTEP_INLINE {
    std::array<const char*, LaneCount> positions;
    for (size_t lane = 0; lane < LaneCount; ++lane) positions[lane] = lanes[lane].input.position();

    // `measure(word)` returns the size of a value that starts with those bytes, or kUnknownSize.
    const auto skip_values = [&](const Step& step, const auto& measure) LOCKSTEP_INLINE {
#pragma clang loop unroll(full)
      for (size_t lane = 0; lane < LaneCount; ++lane) {
        const char* position = positions[lane];
        size_t size = measure(LoadUnaligned<uint64_t>(position + step.is_nullable));
        if (step.is_nullable)
          size = (*position & ~2) != 0 ? kUnknownSize : 1 + (size & -size_t{*position == step.value_branch});
        const bool is_valid = size <= static_cast<size_t>(lanes[lane].input.remaining().end() - position);
        positions[lane] = __builtin_expect(is_valid, 1) ? position + size : lanes[lane].SkipValue(step, position);
      }
    };
    for (int64_t index = 0; index < record_count; ++index) {
      const std::array starts = positions;
      for (const Step& step : steps_) {
        if (step.encoding == Encoding::kVarint) {
          skip_values(step, MeasureVarint);
        } else if (step.encoding == Encoding::kSizedBytes) {
          skip_values(step, MeasureSizedBytes);
        } else {
          skip_values(step, [&](uint64_t /*word*/) {
            return step.encoding == Encoding::kFixedSize ? step.fixed_size : kUnknownSize;
          });
        }
      }
      for (size_t lane = 0; lane < LaneCount; ++lane)
        lanes[lane].records[index].payload = {starts[lane], positions[lane]};
    }
    for (size_t lane = 0; lane < LaneCount; ++lane) {
      lanes[lane].input.ReadFixed(positions[lane] - lanes[lane].input.position());
      lanes[lane].records += record_count;
      lanes[lane].record_count -= record_count;
    }
  });
}

}  // namespace lockstep
