#include "runtime/exchange/batch_codec.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>
#include <ranges>

#include "runtime/exchange/lane_codec.h"

namespace lockstep {
namespace {

// Checkpoints store batches with one flag byte for each of these. Step numbers follow the watermarks, under their flag.
constexpr std::array kFlaggedOrderColumns = {&RowOrder::watermarks, &RowOrder::partition_ids, &RowOrder::positions,
                                             &RowOrder::sort_keys};
constexpr uint8_t kHasStepNumbers = 2;

constexpr uint64_t kMaxRowCount = uint64_t{1} << 28;
constexpr int kMaxTypeDepth = 256;
constexpr size_t kPrefetchDistance = 16;
constexpr size_t kWordSize = sizeof(uint64_t);
constexpr size_t kStringCopySize = 48;
// A column whose mean size is greater is searched for shared strings.
constexpr size_t kMaxCopiedStringSize = 256;

static_assert(kLanePadding <= Column::kPadding && kStringCopySize <= Column::kPadding);

bool ShareBytes(const StringRef& left, const StringRef& right) {
  return !left.IsInline() && left.head() == right.head() && left.tail() == right.tail();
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

std::unique_ptr<int64_t[]> ReadLaneValues(ByteReader& reader, size_t count) {
  auto values = std::make_unique_for_overwrite<int64_t[]>(count);
  ReadLane(reader, {values.get(), count});
  return values;
}

void ReadStrings(ByteReader& reader, std::span<StringRef> strings) {
  const auto sizes = ReadLaneValues(reader, strings.size());
  size_t total_size = 0;
  const auto is_shared = [&](size_t row) { return sizes[row] < 0 && sizes[row] >= -static_cast<int64_t>(row); };
  for (size_t row = 0; row < strings.size(); ++row) {
    if (!is_shared(row)) total_size += sizes[row] = static_cast<uint32_t>(sizes[row]);
  }
  const char* cursor = reader.ReadBytes(total_size).data();
  for (size_t row = 0; row < strings.size(); ++row) {
    if (is_shared(row)) [[unlikely]] {
      strings[row] = strings[row - static_cast<size_t>(-sizes[row])];
      continue;
    }
    strings[row] = StringRef::FromPaddedText({cursor, static_cast<size_t>(sizes[row])});
    cursor += sizes[row];
  }
}

// Encodes the `Rows`, a range of indexes, of each column of a batch.
template <typename Rows>
class BatchWriter {
 public:
  BatchWriter(Rows rows, std::string& output, bool shares_strings = false)
      : rows_(rows),
        count_(rows.size()),
        values_(std::make_unique_for_overwrite<int64_t[]>(count_)),
        output_(output),
        shares_strings_(shares_strings) {}

  void WriteBatch(const Batch& batch) {
    ByteWriter writer(output_);
    writer.WriteVarint(count_);
    if (count_ == 0) return;
    writer.WriteVarint(batch.columns.size());
    for (const ColumnPtr& column : batch.columns) WriteColumn(*column);
    for (const auto member : kFlaggedOrderColumns) {
      const ColumnPtr& column = batch.order.*member;
      const bool has_step_numbers = member == &RowOrder::watermarks && column && batch.order.step_numbers;
      writer.Write<uint8_t>(has_step_numbers ? kHasStepNumbers : column != nullptr);
      if (column) WriteColumn(*column);
      if (has_step_numbers) WriteColumn(*batch.order.step_numbers);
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
    WriteDoubleLane(values, output_);
  }

  void WriteElements(const StringRef* strings) {
    const std::span sizes(values_.get(), count_);
    std::ranges::transform(rows_, sizes.begin(),
                           [strings](size_t row) { return static_cast<int64_t>(strings[row].size()); });
    const auto total_size = static_cast<size_t>(std::reduce(sizes.begin(), sizes.end()));
    if (shares_strings_ && total_size > count_ * kMaxCopiedStringSize) return WriteSharedStrings(strings, sizes);
    WriteLane(sizes, output_);
    const size_t start = output_.size();
    output_.resize(start + total_size + kStringCopySize);
    char* cursor = &output_[start];
    const Rows rows = rows_;
    for (size_t index = 0; index < rows.size(); ++index) {
      strings[rows[std::min<size_t>(index + kPrefetchDistance, rows.size() - 1)]].Prefetch();
      // A fixed-size copy avoids a call; columns are padded. A long string can be a ValueSet that is still growing.
      const std::string_view text = strings[rows[index]].view();
      if (text.size() <= kStringCopySize) {
        std::memcpy(cursor, text.data(), kStringCopySize);
      } else {
        std::memcpy(cursor, text.data(), text.size());
      }
      cursor += text.size();
    }
    output_.resize(output_.size() - kStringCopySize);
  }

  // A size of -n means that the row has the string of the row n before it.
  void WriteSharedStrings(const StringRef* strings, std::span<int64_t> sizes) {
    absl::flat_hash_map<std::pair<const void*, size_t>, size_t> last_indexes;  // By address and size.
    int64_t total_size = 0;
    for (size_t index = 0; index < count_; ++index) {
      if (const StringRef& text = strings[rows_[index]]; !text.IsInline()) {
        const auto [entry, is_new] = last_indexes.try_emplace({text.view().data(), text.size()}, index);
        if (!is_new) sizes[index] = -static_cast<int64_t>(index - std::exchange(entry->second, index));
      }
      total_size += std::max<int64_t>(sizes[index], 0);
    }
    WriteLane(sizes, output_);
    output_.reserve(output_.size() + total_size + Column::kPadding);
    for (size_t index = 0; index < count_; ++index) {
      if (sizes[index] > 0) output_ += strings[rows_[index]].view();
    }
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
  const bool shares_strings_;
};

ColumnPtr ReadColumn(ByteReader& reader, size_t count, const std::shared_ptr<const std::string>& buffer) {
  auto column = std::make_shared<Column>(ReadType(reader), count);
  const auto read_flags = [&](uint8_t* flags) {
    const auto values = ReadLaneValues(reader, count);
    std::transform(values.get(), values.get() + count, flags, [](int64_t flag) { return flag & 1; });
  };
  if (reader.Read<uint8_t>() != 0) read_flags(column->GetMutableNulls());
  VisitStorage(column->storage(), [&]<typename T>() {
    T* elements = column->mutable_data<T>();
    if constexpr (std::is_same_v<T, StringRef>) {
      ReadStrings(reader, {elements, count});
      column->RetainBuffer(buffer);
    } else if constexpr (std::is_same_v<T, double>) {
      ReadDoubleLane(reader, {elements, count});
    } else if constexpr (std::is_same_v<T, int64_t>) {
      ReadLane(reader, {elements, count});
    } else if constexpr (sizeof(T) == 1) {
      read_flags(elements);
    } else {
      for (size_t offset = 0; offset < sizeof(T); offset += kWordSize) {
        char* words = reinterpret_cast<char*>(elements) + offset;
        const auto values = ReadLaneValues(reader, count);
        for (size_t row = 0; row < count; ++row) std::memcpy(words + row * sizeof(T), &values[row], kWordSize);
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

void WriteBatchWithSharedStrings(const Batch& batch, std::span<const uint32_t> rows, std::string& output) {
  BatchWriter(rows, output, /*shares_strings=*/true).WriteBatch(batch);
}

size_t CountRowsWithinStringBytes(const Batch& batch, size_t begin, size_t max_bytes, size_t max_share_count) {
  std::vector<const StringRef*> columns;
  for (const ColumnPtr& column : batch.columns) {
    if (column->storage() == Storage::kString) columns.push_back(column->data<StringRef>());
  }
  if (batch.order.sort_keys) columns.push_back(batch.order.sort_keys->data<StringRef>());
  size_t byte_count = 0;
  for (size_t row = begin; row < batch.row_count && !columns.empty(); ++row) {
    for (const StringRef* strings : columns) {
      const bool is_shared = strings[row].size() > kMaxCopiedStringSize && (row - begin) % max_share_count != 0 &&
                             ShareBytes(strings[row], strings[row - 1]);
      byte_count += is_shared ? kMaxCopiedStringSize : strings[row].size();
    }
    if (byte_count > max_bytes) return std::max<size_t>(row - begin, 1);
  }
  return batch.row_count - begin;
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
  for (const auto member : kFlaggedOrderColumns) {
    const auto flag = reader.Read<uint8_t>();
    if (flag != 0) batch.order.*member = ReadColumn(reader, batch.row_count, padded_bytes_);
    if (flag == kHasStepNumbers) batch.order.step_numbers = ReadColumn(reader, batch.row_count, padded_bytes_);
  }
  return batch;
}

}  // namespace lockstep
