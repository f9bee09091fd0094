#include "types/value.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>

namespace lockstep {
namespace {

constexpr int kMaxNestingDepth = 256;
constexpr uint8_t kStringTag = 6;
constexpr uint8_t kRowTag = 7;

Value ReadNestedValue(ByteReader& reader, int depth) {
  switch (const auto index = reader.Read<uint8_t>()) {
    case 0:
      return {};
    case 1:
      return {reader.Read<uint8_t>() != 0};
    case 2:
      return {reader.Read<int64_t>()};
    case 3:
      return {reader.Read<double>()};
    case 4:
      return {reader.Read<Int128>()};
    case 5:
      return {reader.Read<Timestamp>()};
    case kStringTag:
      return {std::string(reader.ReadString())};
    case kRowTag: {
      if (depth == kMaxNestingDepth) throw JobError("malformed data: a value nests deeper than {}", kMaxNestingDepth);
      Row elements;
      for (uint64_t count = reader.ReadVarint(); count > 0; --count) {
        elements.push_back(ReadNestedValue(reader, depth + 1));
      }
      return {std::move(elements)};
    }
    default:
      throw JobError("malformed data: unknown value tag {}", index);
  }
}

}  // namespace

std::strong_ordering CompareKeys(const Value& left, const Value& right) {
  if (left.data.index() != right.data.index()) return left.data.index() <=> right.data.index();
  return std::visit(
      [&]<typename T>(const T& left_value) -> std::strong_ordering {
        const T& right_value = right.Get<T>();
        if constexpr (std::is_same_v<T, double>) {
          if (std::isnan(left_value) || std::isnan(right_value)) {
            return std::isnan(left_value) <=> std::isnan(right_value);
          }
          if (left_value == right_value) return std::signbit(right_value) <=> std::signbit(left_value);
          return left_value < right_value ? std::strong_ordering::less : std::strong_ordering::greater;
        } else if constexpr (std::is_same_v<T, Row>) {
          return CompareKeys(left_value, right_value);
        } else {
          return left_value <=> right_value;
        }
      },
      left.data);
}

std::strong_ordering CompareKeys(const Row& left, const Row& right) {
  return std::lexicographical_compare_three_way(
      left.begin(), left.end(), right.begin(), right.end(),
      [](const Value& left_value, const Value& right_value) { return CompareKeys(left_value, right_value); });
}

void WriteValue(const Value& value, ByteWriter& writer) {
  writer.Write(static_cast<uint8_t>(value.data.index()));
  std::visit(
      [&]<typename T>(const T& content) {
        if constexpr (std::is_same_v<T, std::string>) {
          writer.WriteString(content);
        } else if constexpr (std::is_same_v<T, Row>) {
          writer.WriteVarint(content.size());
          for (const Value& element : content) WriteValue(element, writer);
        } else if constexpr (std::is_same_v<T, double>) {
          writer.Write(std::isnan(content) ? std::numeric_limits<double>::quiet_NaN() : content);
        } else if constexpr (!std::is_same_v<T, std::monostate>) {
          writer.Write(content);
        }
      },
      value.data);
}

Value ReadValue(ByteReader& reader) { return ReadNestedValue(reader, 0); }

std::string_view SkipValue(ByteReader& reader) {
  static constexpr std::array<size_t, kStringTag> kFixedSizes = {
      0, 1, sizeof(int64_t), sizeof(double), sizeof(Int128), sizeof(Timestamp)};
  const std::string_view start = reader.remaining();
  for (uint64_t pending_count = 1; pending_count > 0; --pending_count) {
    const auto tag = reader.Read<uint8_t>();
    if (tag == kRowTag) {
      pending_count += reader.ReadVarint();
    } else {
      reader.ReadBytes(tag == kStringTag ? reader.ReadVarint() : kFixedSizes.at(tag));
    }
  }
  return start.substr(0, start.size() - reader.remaining().size());
}

uint64_t ReadElementCount(ByteReader& reader) {
  const auto tag = reader.Read<uint8_t>();
  LOCKSTEP_CHECK(tag == kRowTag, "the value has the tag {}", tag);
  return reader.ReadVarint();
}

std::optional<std::string_view> ViewStringValue(std::string_view bytes) {
  ByteReader reader(bytes);
  if (reader.Read<uint8_t>() != kStringTag) return std::nullopt;
  return reader.ReadString();
}

}  // namespace lockstep
