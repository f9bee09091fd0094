#include "connectors/generator/datagen_fields.h"

#include <xxhash.h>

#include <cfloat>
#include <cmath>

#include "formats/text/scalar_text.h"
#include "types/calendar.h"
#include "types/decimal.h"
#include "types/number_text.h"

namespace lockstep {
namespace {

using enum TypeKind;

// Of the characters and elements in one value.
constexpr int64_t kMaxValueSize = 1 << 20;

// Returns a value from `min` to `max`, which differ by less than 2^128 - 1.
Int128 DrawInteger(GeneratedRow& row, Int128 min, Int128 max) {
  const UInt128 high_bits = UInt128{row.DrawBits()} << 64;
  return static_cast<Int128>((high_bits | row.DrawBits()) % (static_cast<UInt128>(max) - min + 1) + min);
}

double DrawFraction(GeneratedRow& row) { return static_cast<double>(row.DrawBits() >> 11) * 0x1p-53; }

template <typename T>
T ReadNumber(OptionReader& options, const std::string& key, const DataType& type, T default_value) {
  const std::optional<std::string> text = options.FindString(key);
  if (!text) return default_value;
  const std::optional<Value> value = ParseScalarText(*text, type);
  if (!value || value->IsNull())
    options.RefuseOption(key, fmt::format("it must be a value of the type {}", type.ToString()));
  return value->Get<T>();
}

template <typename T>
std::pair<T, T> ReadRange(OptionReader& options, const std::string& prefix, const DataType& type, T min, T max) {
  min = ReadNumber(options, prefix + ".min", type, min);
  max = ReadNumber(options, prefix + ".max", type, max);
  if (!(min <= max)) options.RefuseOption(prefix + ".max", fmt::format("it must be at least '{}.min'", prefix));
  return {min, max};
}

int64_t ReadLength(OptionReader& options, const std::string& prefix, int64_t default_length, int64_t max_length) {
  const int64_t length = options.GetInteger(prefix + ".length", std::min(default_length, max_length));
  if (length < 1 || length > max_length)
    options.RefuseOption(prefix + ".length", fmt::format("it must be from 1 to {}", max_length));
  return length;
}

FieldGenerator CreateSequence(const std::string& prefix, const DataType& type, OptionReader& options,
                              int64_t& row_count) {
  if (!type.IsNumeric() && type.kind != kString)
    options.RefuseOption(prefix + ".kind", "a sequence must be a number or a STRING");
  const auto read_bound = [&](const std::string& key) {
    options.GetRequiredString(key);
    if (type.kind == kDecimal) ReadNumber<Int128>(options, key, type, 0);
    return ReadNumber<int64_t>(options, key, {type.IsInteger() ? type.kind : kBigInt}, 0);
  };
  const int64_t start = read_bound(prefix + ".start");
  const int64_t end = read_bound(prefix + ".end");
  if (end < start) options.RefuseOption(prefix + ".end", fmt::format("it must be at least '{}.start'", prefix));
  row_count = static_cast<int64_t>(std::min<Int128>(row_count, Int128{end} - start + 1));
  return [start, type](GeneratedRow& row) {
    std::string text = std::to_string(start + row.offset);
    return type.kind == kString ? Value{std::move(text)} : ParseScalarText(text, type).value();
  };
}

FieldGenerator CreateRandomScalar(const std::string& prefix, const DataType& type, OptionReader& options,
                                  int64_t max_size) {
  if (type.kind == kBoolean) return [](GeneratedRow& row) { return Value{row.DrawBits() % 2 == 1}; };
  if (type.kind == kDate) return [](GeneratedRow& row) { return Value{FloorDivide(row.time_ms, kMillisPerDay)}; };
  if (type.kind == kTime) {
    return
        [](GeneratedRow& row) { return Value{row.time_ms - FloorDivide(row.time_ms, kMillisPerDay) * kMillisPerDay}; };
  }
  if (type.IsTimestamp()) {
    return [max_past_ms = options.GetDurationMs(prefix + ".max-past", 0)](GeneratedRow& row) {
      return Value{Timestamp{row.time_ms - static_cast<int64_t>(DrawInteger(row, 0, max_past_ms))}};
    };
  }
  if (type.kind == kDecimal) {
    const auto [min, max] = ReadRange<Int128>(options, prefix, type, 0, GetPowerOfTen(type.precision) - 1);
    return [min, max](GeneratedRow& row) { return Value{DrawInteger(row, min, max)}; };
  }
  if (type.IsFloatingPoint()) {
    const auto [min, max] = ReadRange<double>(options, prefix, type, 0, type.kind == kFloat ? FLT_MAX : DBL_MAX);
    return [min, max, is_float = type.kind == kFloat](GeneratedRow& row) {
      const double number = std::lerp(min, max, DrawFraction(row));
      return Value{is_float ? double{static_cast<float>(number)} : number};
    };
  }
  if (type.kind == kString || type.kind == kBytes) {
    const int64_t length = ReadLength(options, prefix, 100, max_size);
    const int64_t min_length = options.GetBool(prefix + ".var-len", false) ? 1 : length;
    return [min_length, length, is_text = type.kind == kString](GeneratedRow& row) {
      std::string text(static_cast<size_t>(DrawInteger(row, min_length, length)), '\0');
      for (char& character : text)
        character = is_text ? "0123456789abcdef"[row.DrawBits() % 16] : static_cast<char>(row.DrawBits());
      return Value{std::move(text)};
    };
  }
  const auto [min, max] = ReadRange<int64_t>(
      options, prefix, type, type.IsInteger() ? -GetMaxInteger(type.kind) - 1 : 0, GetMaxInteger(type.kind));
  return [min, max](GeneratedRow& row) { return Value{static_cast<int64_t>(DrawInteger(row, min, max))}; };
}

FieldGenerator CreateRandomField(const std::string& prefix, const DataType& type, OptionReader& options,
                                 int64_t max_size);

FieldGenerator CreateRandomContainer(const std::string& prefix, const DataType& type, OptionReader& options,
                                     int64_t max_size) {
  const int64_t length = type.kind == kRow ? 1 : ReadLength(options, prefix, 3, max_size);
  std::vector<FieldGenerator> children;
  for (const Field& field : type.fields) {
    const std::string name = type.kind == kRow     ? field.name
                             : type.kind == kArray ? "element"
                             : children.empty()    ? "key"
                                                   : "value";
    children.push_back(CreateRandomField(fmt::format("{}.{}", prefix, name), field.type, options, max_size / length));
  }
  return [children, length, is_map = type.kind == kMap](GeneratedRow& row) {
    Row values;
    std::set<Value, KeyLess> keys;
    for (int64_t index = 0; index < length; ++index) {
      for (const FieldGenerator& generate : children) values.push_back(generate(row));
      if (is_map && !keys.insert(values[values.size() - 2]).second) values.resize(values.size() - 2);
    }
    return Value{std::move(values)};
  };
}

FieldGenerator CreateRandomField(const std::string& prefix, const DataType& type, OptionReader& options,
                                 int64_t max_size) {
  FieldGenerator generate = type.IsNested() ? CreateRandomContainer(prefix, type, options, max_size)
                                            : CreateRandomScalar(prefix, type, options, max_size);
  const double null_rate = type.kind == kNull ? 1 : ReadNumber(options, prefix + ".null-rate", {kDouble}, 0.0);
  if (!(null_rate >= 0 && null_rate <= 1)) options.RefuseOption(prefix + ".null-rate", "it must be from 0 to 1");
  return [generate = std::move(generate), null_rate](GeneratedRow& row) {
    return DrawFraction(row) < null_rate ? Value{} : generate(row);
  };
}

}  // namespace

uint64_t GeneratedRow::DrawBits() { return random_state = XXH3_64bits_withSeed(&offset, sizeof(offset), random_state); }

FieldGenerator CreateFieldGenerator(const std::string& prefix, const DataType& type, OptionReader& options,
                                    int64_t& row_count) {
  return options.GetChoice(prefix + ".kind", {"random", "sequence"}) == "sequence"
             ? CreateSequence(prefix, type, options, row_count)
             : CreateRandomField(prefix, type, options, kMaxValueSize);
}

}  // namespace lockstep
