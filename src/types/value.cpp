#include "types/value.h"

#include <algorithm>
#include <cmath>

#include "types/packed_value.h"

namespace lockstep {
namespace {

constexpr int kMaxNestingDepth = 256;

Value ReadNestedValue(ByteReader& reader, int depth) {
  switch (const auto tag = reader.Read<ValueTag>()) {
    case ValueTag::kNull:
      return {};
    case ValueTag::kBool:
      return {reader.Read<uint8_t>() != 0};
    case ValueTag::kInt64:
      return {reader.Read<int64_t>()};
    case ValueTag::kDouble:
      return {reader.Read<double>()};
    case ValueTag::kInt128:
      return {reader.Read<Int128>()};
    case ValueTag::kTimestamp:
      return {reader.Read<Timestamp>()};
    case ValueTag::kString:
      return {std::string(reader.ReadString())};
    case ValueTag::kContainer: {
      if (depth == kMaxNestingDepth) throw JobError("malformed data: a value nests deeper than {}", kMaxNestingDepth);
      Row elements;
      for (uint64_t count = reader.ReadVarint(); count > 0; --count) {
        elements.push_back(ReadNestedValue(reader, depth + 1));
      }
      return {std::move(elements)};
    }
    default:
      throw JobError("malformed data: unknown value tag {}", static_cast<int>(tag));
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
  std::visit(
      [&]<typename T>(const T& content) {
        if constexpr (std::is_same_v<T, std::string>) {
          writer.Write(ValueTag::kString);
          writer.WriteString(content);
        } else if constexpr (std::is_same_v<T, Row>) {
          writer.Write(ValueTag::kContainer);
          writer.WriteVarint(content.size());
          for (const Value& element : content) WriteValue(element, writer);
        } else if constexpr (std::is_same_v<T, std::monostate>) {
          writer.Write(ValueTag::kNull);
        } else {
          std::array<char, 1 + sizeof(T)> bytes;
          PackScalar(content, bytes.data());
          writer.Write(bytes);
        }
      },
      value.data);
}

Value ReadValue(ByteReader& reader) { return ReadNestedValue(reader, 0); }

}  // namespace lockstep
