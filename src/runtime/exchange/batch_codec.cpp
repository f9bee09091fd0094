#include "runtime/exchange/batch_codec.h"

#include <algorithm>
#include <array>
#include <bit>

namespace lockstep {
namespace {

constexpr uint64_t kMaxRowCount = uint64_t{1} << 28;
constexpr int kMaxTypeDepth = 256;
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

// A lane is a sequence of integers, stored as its minimum and each one's distance from it in the fewest whole bytes.
template <typename GetValue>
void WriteLane(size_t count, GetValue get_value, std::string& output) {
  int64_t min_value = get_value(0);
  int64_t max_value = min_value;
  for (size_t index = 0; index < count; ++index) {
    min_value = std::min<int64_t>(min_value, get_value(index));
    max_value = std::max<int64_t>(max_value, get_value(index));
  }
  const auto base = static_cast<uint64_t>(min_value);
  const size_t width = (std::bit_width(static_cast<uint64_t>(max_value) - base) + 7) / 8;
  ByteWriter writer(output);
  writer.Write(static_cast<uint8_t>(width));
  writer.Write(base);
  if (width == 0) return;
  char* cursor = AppendWithSlack(output, count * width);
  for (size_t index = 0; index < count; ++index, cursor += width) {
    const uint64_t distance = static_cast<uint64_t>(get_value(index)) - base;
    std::memcpy(cursor, &distance, kWordSize);
  }
  TrimSlack(output);
}

template <typename SetValue>
void ReadLane(ByteReader& reader, size_t count, SetValue set_value) {
  const size_t width = reader.Read<uint8_t>();
  if (width > kWordSize) throw JobError("malformed data: a lane is {} bytes wide", width);
  const auto base = reader.Read<uint64_t>();
  const char* cursor = reader.ReadBytes(count * width).data();
  const uint64_t mask = GetByteMask(width);
  for (size_t index = 0; index < count; ++index, cursor += width) {
    set_value(index, static_cast<int64_t>(base + (LoadUnaligned<uint64_t>(cursor) & mask)));
  }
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

void WriteStrings(std::span<const StringRef> strings, std::string& output) {
  WriteLane(strings.size(), [strings](size_t row) { return static_cast<int64_t>(strings[row].size()); }, output);
  size_t total_size = 0;
  for (const StringRef& text : strings) total_size += text.size();
  char* cursor = AppendWithSlack(output, total_size);
  for (const StringRef& text : strings) {
    // Fixed-size copies avoid a call for each string; columns are padded.
    const char* source = text.data();
    size_t offset = 0;
    do {
      std::memcpy(cursor + offset, source + offset, kSlackSize);
      offset += kSlackSize;
    } while (offset < text.size());
    cursor += text.size();
  }
  TrimSlack(output);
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

void WriteColumn(const Column& column, std::string& output) {
  const size_t count = column.size();
  ByteWriter writer(output);
  WriteType(column.type(), writer);
  writer.Write<uint8_t>(column.nulls() != nullptr);
  if (column.nulls() != nullptr) WriteLane(count, [nulls = column.nulls()](size_t row) { return nulls[row]; }, output);
  VisitStorage(column.storage(), [&]<typename T>() {
    const T* elements = column.data<T>();
    if constexpr (std::is_same_v<T, StringRef>) {
      WriteStrings({elements, count}, output);
    } else if constexpr (sizeof(T) == 1) {
      WriteLane(count, [elements](size_t row) { return elements[row]; }, output);
    } else {
      for (size_t offset = 0; offset < sizeof(T); offset += kWordSize) {
        const char* words = reinterpret_cast<const char*>(elements) + offset;
        WriteLane(count, [words](size_t row) { return LoadUnaligned<int64_t>(words + row * sizeof(T)); }, output);
      }
    }
  });
}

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
  ByteWriter writer(output);
  writer.WriteVarint(batch.row_count);
  if (batch.row_count == 0) return;
  writer.WriteVarint(batch.columns.size());
  for (const ColumnPtr& column : batch.columns) WriteColumn(*column, output);
  for (const auto member : kOrderColumns) {
    const ColumnPtr& column = batch.order.*member;
    writer.Write<uint8_t>(column != nullptr);
    if (column) WriteColumn(*column, output);
  }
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
