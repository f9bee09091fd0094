#include "parquet_plugin/run_decoder.h"

#include <algorithm>
#include <array>
#include <utility>

namespace lockstep {
namespace {

constexpr size_t kGroupSize = 8;
constexpr size_t kMaxBitWidth = 32;

uint32_t ExtractBits(const char* bytes, size_t position, size_t width) {
  return LoadUnaligned<uint64_t>(bytes + position / 8) >> position % 8 & ((uint64_t{1} << width) - 1);
}

// A constant width makes every shift a constant.
template <size_t kWidth>
void UnpackGroups(const char* __restrict bytes, size_t group_count, uint32_t* __restrict values) {
  for (; group_count > 0; --group_count, bytes += kWidth, values += kGroupSize) {
#pragma unroll
    for (size_t index = 0; index < kGroupSize; ++index) values[index] = ExtractBits(bytes, index * kWidth, kWidth);
  }
}

constexpr auto kGroupUnpackers = []<size_t... kWidths>(std::index_sequence<kWidths...>) {
  return std::array{&UnpackGroups<kWidths>...};
}(std::make_index_sequence<kMaxBitWidth + 1>());

}  // namespace

RunDecoder::RunDecoder(std::string_view input, size_t bit_width) : input_(input), bit_width_(bit_width) {
  if (bit_width > kMaxBitWidth) throw JobError("a Parquet page has the bit width {}", bit_width);
}

void RunDecoder::ReadValues(std::span<uint32_t> values) {
  while (!values.empty()) {
    while (unread_count_ == 0) StartRun();
    size_t count = std::min(values.size(), unread_count_);
    if (packed_bytes_ == nullptr) {
      std::fill_n(values.begin(), count, repeated_value_);
    } else if (bit_position_ % 8 == 0 && count >= kGroupSize) {
      count -= count % kGroupSize;
      kGroupUnpackers[bit_width_](packed_bytes_ + bit_position_ / 8, count / kGroupSize, values.data());
    } else {
      count = 1;
      values.front() = ExtractBits(packed_bytes_, bit_position_, bit_width_);
    }
    bit_position_ += count * bit_width_;
    unread_count_ -= count;
    values = values.subspan(count);
  }
}

bool RunDecoder::SkipRepetitions(uint32_t value, size_t count) {
  while (unread_count_ == 0) StartRun();
  if (packed_bytes_ != nullptr || repeated_value_ != value || unread_count_ < count) return false;
  unread_count_ -= count;
  return true;
}

void RunDecoder::StartRun() {
  const auto header = static_cast<uint32_t>(input_.ReadVarint());
  const size_t length = header >> 1;
  if (header % 2 == 0) {
    repeated_value_ = ExtractBits(input_.ReadBytes((bit_width_ + 7) / 8).begin(), 0, bit_width_);
    packed_bytes_ = nullptr;
    unread_count_ = length;
    return;
  }
  // Some writers omit the padding of the last group.
  const size_t size = std::min(length * bit_width_, input_.remaining().size());
  packed_bytes_ = input_.ReadBytes(size).data();
  bit_position_ = 0;
  unread_count_ = bit_width_ == 0 ? length * kGroupSize : size * 8 / bit_width_;
}

}  // namespace lockstep
