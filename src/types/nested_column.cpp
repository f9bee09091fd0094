#include "types/nested_column.h"

#include <algorithm>
#include <numeric>

#include "types/packed_value.h"

namespace lockstep {
namespace {

// Fills one child column from packed values.
class ValueUnpacker {
 public:
  ValueUnpacker(const DataType& type, size_t row_count)
      : column_(std::make_shared<Column>(type, row_count)),
        elements_(column_->mutable_data<char>()),
        is_narrow_(column_->storage() == Storage::kInt64) {}

  // Stores the value at `position` in `row`, and returns its end.
  [[gnu::always_inline]] const char* Unpack(const char* position, size_t row) {
    const ValueTag tag = GetValueTag(position);
    if (tag == ValueTag::kNull) {
      SetNull(row);
      ++position;
    } else if (tag == ValueTag::kInt64) {
      Store(row, ConsumePackedScalar<int64_t>(position));
    } else if (tag == ValueTag::kString) {
      StoreBytes(row, ConsumePackedString(position));
    } else if (tag == ValueTag::kDouble) {
      Store(row, ConsumePackedScalar<double>(position));
    } else if (tag == ValueTag::kBool) {
      Store(row, ConsumePackedScalar<uint8_t>(position));
    } else if (tag == ValueTag::kTimestamp) {
      Store(row, ConsumePackedScalar<Timestamp>(position));
    } else if (tag == ValueTag::kInt128) {
      const auto value = ConsumePackedScalar<Int128>(position);
      is_narrow_ ? Store(row, static_cast<int64_t>(value)) : Store(row, value);
    } else {
      const char* begin = std::exchange(position, SkipPackedValue(position));
      StoreBytes(row, {begin, position});
    }
    return position;
  }

  [[gnu::always_inline]] void StoreBytes(size_t row, std::string_view bytes) {
    Store(row, StringRef::FromPaddedText(bytes));
  }

  // Finish zeroes the element.
  [[gnu::always_inline]] void SetNull(size_t row) {
    if (nulls_ == nullptr) [[unlikely]] {
      nulls_ = column_->GetMutableNulls();
    }
    nulls_[row] = 1;
  }

  std::shared_ptr<Column> Finish(const Column& containers) {
    if (nulls_ != nullptr) {
      VisitStorage(column_->storage(), [&, nulls = nulls_, row_count = column_->size()]<typename T>() {
        T* elements = static_cast<T*>(elements_);
        if (std::memchr(nulls, 0, row_count) == nullptr) return std::fill(elements, elements + row_count, T{});
        T unused_element;
        for (size_t row = 0; row < row_count; ++row) *(nulls[row] != 0 ? elements + row : &unused_element) = T{};
      });
    }
    if (column_->storage() == Storage::kString) column_->ShareStrings(containers);
    return column_;
  }

 private:
  template <typename T>
  void Store(size_t row, const T& element) {
    static_cast<T*>(elements_)[row] = element;
  }

  std::shared_ptr<Column> column_;
  void* elements_;
  uint8_t* nulls_ = nullptr;
  bool is_narrow_;  // The column holds a DECIMAL in 64 bits.
};

// Fills the columns of a ROW's fields, of an ARRAY's elements, or of a MAP's keys and values.
class EntryUnpacker {
 public:
  EntryUnpacker(const DataType& container_type, size_t row_count) {
    for (const Field& field : container_type.fields) unpackers_.emplace_back(field.type, row_count);
  }

  // Reads one value for each column.
  [[gnu::always_inline]] const char* UnpackEntry(const char* position, size_t row) {
    for (ValueUnpacker& unpacker : unpackers_) position = unpacker.Unpack(position, row);
    return position;
  }

  [[gnu::always_inline]] const char* UnpackRow(const char* position, size_t row) {
    ConsumePackedHead(position);
    return UnpackEntry(position, row);
  }

  void SetNull(size_t row) {
    for (ValueUnpacker& unpacker : unpackers_) unpacker.SetNull(row);
  }

  std::vector<ColumnPtr> Finish(const Column& containers) {
    std::vector<ColumnPtr> columns;
    columns.reserve(unpackers_.size());
    for (ValueUnpacker& unpacker : unpackers_) columns.push_back(unpacker.Finish(containers));
    return columns;
  }

 private:
  std::vector<ValueUnpacker> unpackers_;
};

// Starts to load a value a few rows after `row`. For an inline value it prefetches an arbitrary address.
void PrefetchValue(const Column& containers, size_t row) {
  constexpr size_t kDistance = 16;
  if (row + kDistance < containers.size())
    __builtin_prefetch(std::bit_cast<const char*>(containers.data<StringRef>()[row + kDistance].tail()));
}

// Calls `unpack(position, row)`, which returns the value's end, for each value of `containers` that is not NULL.
template <typename Unpack>
void UnpackValues(const Column& containers, const Unpack& unpack) {
  const std::span values(containers.data<StringRef>(), containers.size());
  for (size_t row = 0; row < values.size(); ++row) {
    PrefetchValue(containers, row);
    const std::string_view bytes = values[row].view();
    const size_t size = bytes.empty() ? 0 : unpack(bytes.begin(), row) - bytes.begin();
    LOCKSTEP_CHECK(size == bytes.size(), "a {} of {} bytes ends after {}", containers.type().ToString(), bytes.size(),
                   size);
  }
}

std::vector<uint32_t> ComputeOffsets(const Column& collections) {
  const int entry_shift = collections.type().kind == TypeKind::kMap ? 1 : 0;
  std::vector<uint32_t> offsets(collections.size() + 1);
  uint64_t entry_count = 0;
  for (size_t row = 0; row < collections.size(); ++row) {
    PrefetchValue(collections, row);
    // The zero bytes of a NULL row read as the length 0.
    const char* position = collections.data<StringRef>()[row].data();
    entry_count += ConsumePackedHead(position) >> entry_shift;
    offsets[row + 1] = static_cast<uint32_t>(entry_count);
  }
  LOCKSTEP_CHECK(entry_count < kMissingRow, "{} rows have {} elements", collections.size(), entry_count);
  return offsets;
}

// Calls `unpack(position, index)` for each element or entry of `collections`.
template <typename Unpack>
void UnpackEntries(const Column& collections, std::span<const uint32_t> offsets, const Unpack& unpack) {
  UnpackValues(collections, [&](const char* position, size_t row) {
    ConsumePackedHead(position);
    for (uint32_t index = offsets[row], end = offsets[row + 1]; index < end; ++index)
      position = unpack(position, index);
    return position;
  });
}

// Finding the end of each ROW takes reading its fields, so the same pass unpacks those.
ColumnPtr UnpackRowElements(const Column& arrays, std::span<const uint32_t> offsets) {
  const DataType& row_type = arrays.type().fields[0].type;
  ValueUnpacker rows(row_type, offsets.back());
  EntryUnpacker fields(row_type, offsets.back());
  UnpackEntries(arrays, offsets, [&](const char* position, size_t index) {
    if (GetValueTag(position) == ValueTag::kNull) {
      rows.SetNull(index);
      fields.SetNull(index);
      return position + 1;
    }
    const char* end = fields.UnpackRow(position, index);
    rows.StoreBytes(index, {position, end});
    return end;
  });
  std::shared_ptr<Column> elements = rows.Finish(arrays);
  elements->SetChildren({.columns = fields.Finish(arrays)});
  return elements;
}

// Calls `visit(index, element)` for each index below `count`. `element` is nullptr for NULL.
template <typename Visit>
void VisitElements(const Column& column, size_t count, const Visit& visit) {
  LOCKSTEP_CHECK(column.size() == count || column.size() == 1, "a column has {} of {} rows", column.size(), count);
  VisitStorage(column.storage(), [&]<typename T>() {
    for (size_t index = 0; index < count; ++index) {
      const size_t row = column.size() == 1 ? 0 : index;
      visit(index, column.IsNull(row) ? nullptr : column.data<T>() + row);
    }
  });
}

template <typename T>
size_t GetPackedSize(const T* element, const DataType& type) {
  if (element == nullptr) return 1;
  if constexpr (std::is_same_v<T, StringRef>) {
    return (type.IsNested() ? 0 : GetPackedHeadSize(element->size())) + element->size();
  }
  return 1 + (type.kind == TypeKind::kDecimal ? sizeof(Int128) : sizeof(T));
}

template <typename T>
char* PackElement(const T* element, const DataType& type, char* output) {
  if (element == nullptr) return PackNull(output);
  if constexpr (std::is_same_v<T, StringRef>) {
    if (!type.IsNested()) output = PackHead(ValueTag::kString, element->size(), output);
    return std::ranges::copy(element->view(), output).out;
  } else if constexpr (std::is_same_v<T, uint8_t>) {
    return PackScalar(*element != 0, output);
  } else if constexpr (std::is_same_v<T, int64_t>) {
    return type.kind == TypeKind::kDecimal ? PackScalar(Int128{*element}, output) : PackScalar(*element, output);
  } else {
    return PackScalar(*element, output);
  }
}

}  // namespace

ChildColumns UnpackColumn(const Column& containers) {
  const DataType& type = containers.type();
  if (type.kind == TypeKind::kRow) {
    EntryUnpacker fields(type, containers.size());
    UnpackValues(containers, [&](const char* position, size_t row) { return fields.UnpackRow(position, row); });
    for (size_t row = 0; containers.nulls() != nullptr && row < containers.size(); ++row) {
      if (containers.IsNull(row)) fields.SetNull(row);
    }
    return {.columns = fields.Finish(containers)};
  }
  ChildColumns children{.offsets = ComputeOffsets(containers)};
  if (type.kind == TypeKind::kArray && type.fields[0].type.kind == TypeKind::kRow) {
    children.columns = {UnpackRowElements(containers, children.offsets)};
    return children;
  }
  EntryUnpacker entries(type, children.offsets.back());
  UnpackEntries(containers, children.offsets,
                [&](const char* position, size_t index) { return entries.UnpackEntry(position, index); });
  children.columns = entries.Finish(containers);
  return children;
}

std::shared_ptr<Column> PackColumns(const DataType& type, std::span<const ColumnPtr> columns,
                                    std::span<const uint32_t> offsets, const uint8_t* nulls) {
  // First the size of each entry, and then the offset of its next value.
  std::vector<size_t> cursors(offsets.back());
  for (const ColumnPtr& column : columns) {
    VisitElements(*column, cursors.size(),
                  [&](size_t index, const auto* element) { cursors[index] += GetPackedSize(element, column->type()); });
  }
  auto result = std::make_shared<Column>(type, offsets.size() - 1);
  const auto count_values = [&](size_t row) { return (offsets[row + 1] - offsets[row]) * columns.size(); };
  std::vector<size_t> row_offsets(offsets.size());
  for (size_t row = 0, size = 0; row < result->size(); row_offsets[++row] = size) {
    size += GetPackedHeadSize(count_values(row));
    for (size_t index = offsets[row]; index < offsets[row + 1]; ++index) size += std::exchange(cursors[index], size);
  }
  char* bytes = result->AllocateString(row_offsets.back());
  for (const ColumnPtr& column : columns) {
    VisitElements(*column, cursors.size(), [&](size_t index, const auto* element) {
      cursors[index] = PackElement(element, column->type(), bytes + cursors[index]) - bytes;
    });
  }
  for (size_t row = 0; row < result->size(); ++row) {
    PackHead(ValueTag::kContainer, count_values(row), bytes + row_offsets[row]);
    result->mutable_data<StringRef>()[row] =
        StringRef::FromPaddedText({bytes + row_offsets[row], bytes + row_offsets[row + 1]});
    if (nulls != nullptr && nulls[row] != 0) result->SetNull(row);
  }
  return result;
}

ColumnPtr PackCollections(const DataType& type, ChildColumns children, const uint8_t* nulls) {
  std::shared_ptr<Column> result = PackColumns(type, children.columns, children.offsets, nulls);
  result->SetChildren(std::move(children));
  return result;
}

ColumnPtr SelectChild(const Column& containers, size_t index) {
  const DataType& type = containers.type();
  ValueUnpacker unpacker(type.fields.at(type.kind == TypeKind::kArray ? 0 : index).type, containers.size());
  for (size_t row = 0; row < containers.size(); ++row) {
    const char* position = containers.data<StringRef>()[row].data();
    if (index >= ConsumePackedHead(position)) {
      unpacker.SetNull(row);
      continue;
    }
    for (size_t skipped_count = 0; skipped_count < index; ++skipped_count) position = SkipPackedValue(position);
    unpacker.Unpack(position, row);
  }
  return unpacker.Finish(containers);
}

ColumnPtr TakeOptionalRows(const Column& source, std::span<const uint32_t> rows) {
  if (std::ranges::count(rows, kMissingRow) == 0) return TakeRows(source, rows);
  auto target = std::make_shared<Column>(source.type(), rows.size());
  uint8_t* nulls = target->GetMutableNulls();
  VisitStorage(source.storage(), [&]<typename T>() {
    const T null_element{};
    for (size_t index = 0; index < rows.size(); ++index) {
      const bool is_missing = rows[index] == kMissingRow;
      target->mutable_data<T>()[index] = *(is_missing ? &null_element : source.data<T>() + rows[index]);
      nulls[index] = uint8_t{is_missing} | uint8_t{source.IsNull(is_missing ? 0 : rows[index])};
    }
  });
  target->ShareStrings(source);
  return target;
}

}  // namespace lockstep
