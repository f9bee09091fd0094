#include "runtime/exchange/batch_codec.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <numeric>
#include <optional>
#include <ranges>

#include "common/simd.h"

namespace lockstep {
namespace {

constexpr uint64_t kMaxRowCount = uint64_t{1} << 28;
constexpr int kMaxTypeDepth = 256;
constexpr size_t kPrefetchDistance = 16;
constexpr size_t kWordSize = sizeof(uint64_t);

constexpr uint64_t GetByteMask(size_t byte_count) {
  return byte_count >= kWordSize ? ~uint64_t{0} : (uint64_t{1} << (8 * byte_count)) - 1;
}

// Appends `size` bytes for the caller to fill. It may also overwrite the 16 bytes after them, until it calls TrimSlack.
constexpr size_t kSlackSize = 16;
char* AppendWithSlack(std::string& output, size_t size) {
  const size_t old_size = output.size();
  output.resize(old_size + size + kSlackSize);
  return output.data() + old_size;
}
void TrimSlack(std::string& output) { output.resize(output.size() - kSlackSize); }

struct LaneSummary {
  int64_t min_value;
  int64_t max_value;
  uint64_t varying_bits;
};

// Writes a lane: a sequence of integers, stored as its minimum and each one's distance from it in the fewest whole
// bytes. Low bits that are equal in all of them, such as the row index in positions, are shifted out four at a time.
void WriteLane(std::span<const int64_t> values, std::string& output) {
  const auto [min_value, max_value, varying_bits] = RunVectorized([values]() LOCKSTEP_INLINE {
    const int64_t first = values.front();
    LaneSummary summary{first, first, 0};
    for (const int64_t value : values) {
      summary = {std::min(summary.min_value, value), std::max(summary.max_value, value),
                 summary.varying_bits | (value ^ first)};
    }
    return summary;
  });
  const auto base = static_cast<uint64_t>(min_value);
  const int shift = std::countr_zero(varying_bits) % 64 / 4 * 4;
  const size_t width = (std::bit_width((static_cast<uint64_t>(max_value) - base) >> shift) + 7) / 8;
  ByteWriter writer(output);
  writer.Write(static_cast<uint8_t>(shift / 4 << 4 | width));
  writer.Write(base);
  if (width == 0) return;
  char* cursor = AppendWithSlack(output, values.size() * width);
  for (const int64_t value : values) {
    const uint64_t distance = (static_cast<uint64_t>(value) - base) >> shift;
    std::memcpy(std::exchange(cursor, cursor + width), &distance, kWordSize);
  }
  TrimSlack(output);
}

template <typename SetValue>
void ReadLane(ByteReader& reader, size_t count, SetValue set_value) {
  const auto header = reader.Read<uint8_t>();
  const size_t width = header & 15;
  const int shift = (header >> 4) * 4;
  if (width > kWordSize) throw JobError("malformed data: a lane is {} bytes wide", width);
  const auto base = reader.Read<uint64_t>();
  const char* cursor = reader.ReadBytes(count * width).data();
  const uint64_t mask = GetByteMask(width);
  for (size_t index = 0; index < count; ++index, cursor += width) {
    set_value(index, static_cast<int64_t>(base + ((LoadUnaligned<uint64_t>(cursor) & mask) << shift)));
  }
}

// A DOUBLE that came from short decimal text is the quotient of a small integer and a power of ten. A lane of such
// integers is preceded by a byte with the exponent and this marker, which is no valid width.
constexpr uint8_t kDecimalMarker = 15;
constexpr std::array kPowersOfTen = {1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9};

// The result is meaningful only if IsDecimal.
LOCKSTEP_INLINE inline double ScaleToInteger(int64_t bits, double power) {
  const double scaled = std::nearbyint(std::bit_cast<double>(bits) * power);
  return std::abs(scaled) < 0x1p47 ? scaled + 0.0 : 0;  // The addition removes the sign of a zero.
}

LOCKSTEP_INLINE inline bool IsDecimal(int64_t bits, double power) {
  return std::bit_cast<int64_t>(ScaleToInteger(bits, power) / power) == bits;
}

// Replaces the bits of each DOUBLE in `values` with its integer and returns the exponent, if that loses nothing.
std::optional<size_t> ConvertToDecimals(std::span<int64_t> values) {
  constexpr size_t kSampleCount = 8;
  if (values.size() < kSampleCount) return std::nullopt;
  size_t exponent = 0;
  for (const int64_t bits : values.first(kSampleCount)) {
    while (!IsDecimal(bits, kPowersOfTen[exponent])) {
      if (++exponent == kPowersOfTen.size()) return std::nullopt;
    }
  }
  return RunVectorized([values, exponent, power = kPowersOfTen[exponent]]() LOCKSTEP_INLINE -> std::optional<size_t> {
    size_t decimal_count = 0;
    for (const int64_t bits : values) decimal_count += IsDecimal(bits, power);
    if (decimal_count != values.size()) return std::nullopt;
    for (int64_t& value : values) value = static_cast<int64_t>(ScaleToInteger(value, power));
    return exponent;
  });
}

void ReadDoubles(ByteReader& reader, std::span<double> values) {
  const auto header = ByteReader(reader.remaining()).Read<uint8_t>();
  if ((header & 15) != kDecimalMarker) {
    return ReadLane(reader, values.size(),
                    [values](size_t row, int64_t bits) { values[row] = std::bit_cast<double>(bits); });
  }
  const size_t exponent = reader.Read<uint8_t>() >> 4;
  if (exponent >= kPowersOfTen.size()) throw JobError("malformed data: a lane has the exponent {}", exponent);
  ReadLane(reader, values.size(), [values, power = kPowersOfTen[exponent]](size_t row, int64_t integer) {
    values[row] = static_cast<double>(integer) / power;
  });
}

void WriteType(const DataType& type, ByteWriter& writer) {
  writer.Write(std::array<uint8_t, 3>{static_cast<uint8_t>(type.kind), static_cast<uint8_t>(type.precision),
                                      static_cast<uint8_t>(type.scale)});
  if (!type.IsNested()) return;
  writer.WriteVarint(type.fields.size());
  for (const Field& field : type.fields) {
    writer.WriteString(field.name);
    WriteType(field.type, writer);
  }
}

DataType ReadType(ByteReader& reader, int depth = 0) {
  const auto [kind, precision, scale] = reader.Read<std::array<uint8_t, 3>>();
  if (kind > static_cast<uint8_t>(TypeKind::kMap) || depth > kMaxTypeDepth) {
    throw JobError("malformed data: type kind {} at depth {}", kind, depth);
  }
  DataType type{.kind = static_cast<TypeKind>(kind), .precision = precision, .scale = scale};
  for (uint64_t count = type.IsNested() ? reader.ReadVarint() : 0; count > 0; --count) {
    std::string name(reader.ReadString());
    type.fields.push_back({std::move(name), ReadType(reader, depth + 1)});
  }
  return type;
}

void ReadStrings(ByteReader& reader, std::span<StringRef> strings) {
  std::vector<uint32_t> sizes(strings.size());
  size_t total_size = 0;
  ReadLane(reader, strings.size(), [&](size_t row, int64_t size) { total_size += sizes[row] = size; });
  const char* cursor = reader.ReadBytes(total_size).data();
  for (size_t row = 0; row < strings.size(); ++row) {
    strings[row] = StringRef::FromPaddedText({cursor, sizes[row]});
    cursor += sizes[row];
  }
}

// Encodes the `Rows`, a range of indexes, of each column of a batch.
template <typename Rows>
class BatchWriter {
 public:
  BatchWriter(Rows rows, std::string& output)
      : rows_(rows), count_(rows.size()), values_(std::make_unique_for_overwrite<int64_t[]>(count_)), output_(output) {}

  void WriteBatch(const Batch& batch) {
    ByteWriter writer(output_);
    writer.WriteVarint(count_);
    if (count_ == 0) return;
    writer.WriteVarint(batch.columns.size());
    for (const ColumnPtr& column : batch.columns) WriteColumn(*column);
    for (const auto member : kOrderColumns) {
      const ColumnPtr& column = batch.order.*member;
      writer.Write<uint8_t>(column != nullptr);
      if (column) WriteColumn(*column);
    }
  }

 private:
  void WriteColumn(const Column& column) {
    ByteWriter writer(output_);
    WriteType(column.type(), writer);
    writer.Write<uint8_t>(column.nulls() != nullptr);
    if (column.nulls() != nullptr) GatherLane([nulls = column.nulls()](size_t row) { return nulls[row]; });
    VisitStorage(column.storage(), [&]<typename T>() { WriteElements(column.data<T>()); });
  }

  void WriteElements(const uint8_t* flags) {
    GatherLane([flags](size_t row) { return flags[row]; });
  }

  template <typename T>
  void WriteElements(const T* elements) {
    for (size_t offset = 0; offset < sizeof(T); offset += kWordSize) {
      const char* words = reinterpret_cast<const char*>(elements) + offset;
      GatherLane([words](size_t row) { return LoadUnaligned<int64_t>(words + row * sizeof(T)); });
    }
  }

  void WriteElements(const double* numbers) {
    const std::span values(values_.get(), count_);
    std::ranges::transform(rows_, values.begin(),
                           [numbers](size_t row) { return std::bit_cast<int64_t>(numbers[row]); });
    if (const std::optional<size_t> exponent = ConvertToDecimals(values)) {
      ByteWriter(output_).Write(static_cast<uint8_t>(*exponent << 4 | kDecimalMarker));
    }
    WriteLane(values, output_);
  }

  void WriteElements(const StringRef* strings) {
    GatherLane([strings](size_t row) { return static_cast<int64_t>(strings[row].size()); });
    char* cursor = AppendWithSlack(output_, std::reduce(values_.get(), values_.get() + count_));
    const Rows rows = rows_;
    for (size_t index = 0; index < rows.size(); ++index) {
      strings[rows[std::min<size_t>(index + kPrefetchDistance, rows.size() - 1)]].Prefetch();
      // Fixed-size copies avoid a call for each string; columns are padded.
      const std::string_view text = strings[rows[index]].view();
      size_t offset = 0;
      do {
        std::memcpy(cursor + offset, text.data() + offset, kSlackSize);
        offset += kSlackSize;
      } while (offset < text.size());
      cursor += text.size();
    }
    TrimSlack(output_);
  }

  // A lane takes two passes, so the column is read once into memory that stays in the cache.
  template <typename GetValue>
  void GatherLane(GetValue get_value) {
    std::ranges::transform(rows_, values_.get(), get_value);
    WriteLane({values_.get(), count_}, output_);
  }

  const Rows rows_;
  const size_t count_;
  const std::unique_ptr<int64_t[]> values_;
  std::string& output_;
};

ColumnPtr ReadColumn(ByteReader& reader, size_t count, const std::shared_ptr<const std::string>& buffer) {
  auto column = std::make_shared<Column>(ReadType(reader), count);
  const auto read_flags = [&](uint8_t* flags) {
    ReadLane(reader, count, [flags](size_t row, int64_t flag) { flags[row] = flag & 1; });
  };
  if (reader.Read<uint8_t>() != 0) read_flags(column->GetMutableNulls());
  VisitStorage(column->storage(), [&]<typename T>() {
    T* elements = column->mutable_data<T>();
    if constexpr (std::is_same_v<T, StringRef>) {
      ReadStrings(reader, {elements, count});
      column->RetainBuffer(buffer);
    } else if constexpr (std::is_same_v<T, double>) {
      ReadDoubles(reader, {elements, count});
    } else if constexpr (sizeof(T) == 1) {
      read_flags(elements);
    } else {
      for (size_t offset = 0; offset < sizeof(T); offset += kWordSize) {
        char* words = reinterpret_cast<char*>(elements) + offset;
        ReadLane(reader, count,
                 [words](size_t row, int64_t word) { std::memcpy(words + row * sizeof(T), &word, kWordSize); });
      }
    }
  });
  return column;
}

}  // namespace

void WriteBatch(const Batch& batch, std::string& output) {
  BatchWriter(std::views::iota(uint32_t{0}, static_cast<uint32_t>(batch.row_count)), output).WriteBatch(batch);
}

void WriteBatch(const Batch& batch, std::span<const uint32_t> rows, std::string& output) {
  BatchWriter(rows, output).WriteBatch(batch);
}

EncodedBuffer::EncodedBuffer(std::string bytes) : size_(bytes.size()) {
  bytes.append(Column::kPadding, '\0');
  padded_bytes_ = std::make_shared<const std::string>(std::move(bytes));
}

Batch EncodedBuffer::ReadBatch(ByteReader& reader) const {
  Batch batch{.row_count = reader.ReadVarint()};
  if (batch.row_count == 0) return batch;
  if (batch.row_count > kMaxRowCount) throw JobError("malformed data: a batch has {} rows", batch.row_count);
  for (uint64_t count = reader.ReadVarint(); count > 0; --count) {
    batch.columns.push_back(ReadColumn(reader, batch.row_count, padded_bytes_));
  }
  for (const auto member : kOrderColumns) {
    if (reader.Read<uint8_t>() != 0) batch.order.*member = ReadColumn(reader, batch.row_count, padded_bytes_);
  }
  return batch;
}

}  // namespace lockstep
