#include "native/row_store.h"

#include <algorithm>
#include <numeric>

#include "state/key_codec.h"

namespace lockstep {
namespace {

constexpr size_t kBlockRowCount = 16384;

std::vector<DataType> GetColumnTypes(std::span<const ColumnPtr> columns) {
  std::vector<DataType> types;
  for (const ColumnPtr& column : columns) types.push_back(column->type());
  return types;
}

// The copy has room for `capacity` rows, and does not keep the string bytes alive.
Column CopyElements(const Column& source, size_t capacity) {
  Column copy(source.type(), capacity);
  copy.Resize(source.size());
  VisitStorage(copy.storage(),
               [&]<typename T>() { std::copy_n(source.data<T>(), source.size(), copy.mutable_data<T>()); });
  if (source.nulls() != nullptr) std::copy_n(source.nulls(), source.size(), copy.GetMutableNulls());
  return copy;
}

}  // namespace

std::vector<uint32_t> MakeRowRange(size_t begin, size_t end) {
  std::vector<uint32_t> rows(end - begin);
  std::iota(rows.begin(), rows.end(), static_cast<uint32_t>(begin));
  return rows;
}

std::vector<DataType> GetColumnTypes(const Schema& schema) {
  std::vector<DataType> types;
  types.reserve(schema.size());
  for (const Field& field : schema) types.push_back(field.type);
  return types;
}

std::vector<uint32_t> InvertSelection(std::span<const uint32_t> kept_indexes, size_t size) {
  std::vector<uint32_t> new_indexes(size, kNoRow);
  for (uint32_t index = 0; index < kept_indexes.size(); ++index) new_indexes[kept_indexes[index]] = index;
  return new_indexes;
}

ColumnPtr MakeBigIntColumn(std::span<const int64_t> values) {
  auto column = std::make_shared<Column>(DataType{TypeKind::kBigInt}, values.size());
  std::ranges::copy(values, column->mutable_data<int64_t>());
  return column;
}

bool HasMissingRow(std::span<const uint32_t> rows) {
  uint32_t max_row = 0;  // A maximum vectorizes, unlike a search.
  for (const uint32_t row : rows) max_row = std::max(max_row, row);
  return max_row == kNoRow;
}

ColumnPtr TakeRowsOrNulls(const Column& source, std::span<const uint32_t> rows) {
  if (!HasMissingRow(rows)) return TakeRows(source, rows);
  auto target = std::make_shared<Column>(source.type(), rows.size());
  uint8_t* nulls = target->GetMutableNulls();
  VisitStorage(source.storage(), [&]<typename T>() {
    T* elements = target->mutable_data<T>();
    for (size_t index = 0; index < rows.size(); ++index) {
      const uint32_t row = rows[index];
      nulls[index] = row == kNoRow || source.IsNull(row);
      elements[index] = row == kNoRow ? T{} : source.data<T>()[row];
    }
  });
  target->ShareStrings(source);
  return target;
}

size_t CopyStrings(Column& column, size_t first_row) {
  if (column.storage() != Storage::kString) return 0;
  const std::span texts = std::span(column.mutable_data<StringRef>(), column.size()).subspan(first_row);
  size_t byte_size = 0;
  for (const StringRef& text : texts) byte_size += text.IsInline() ? 0 : text.size();
  if (byte_size == 0) return 0;
  constexpr size_t kPrefetchDistance = 16;
  char* target = column.PrependString(byte_size);
  for (size_t index = 0; index < texts.size(); ++index) {
    if (index + kPrefetchDistance < texts.size()) texts[index + kPrefetchDistance].Prefetch();
    if (texts[index].IsInline()) continue;
    const std::string_view text = texts[index].view();
    std::memcpy(target, text.data(), text.size());
    texts[index] = std::bit_cast<StringRef>(std::array{texts[index].head(), reinterpret_cast<uint64_t>(target)});
    target += text.size();
  }
  return byte_size;
}

RowStore::RowStore(std::span<const DataType> types) {
  for (const DataType& type : types) {
    columns_.push_back(std::make_shared<Column>(type));
    rows_.columns.push_back(columns_.back());
    row_byte_size_ += VisitStorage(GetStorage(type), []<typename T>() { return sizeof(T); });
  }
}

void RowStore::Append(std::span<const ColumnPtr> columns, std::span<const uint32_t> rows) {
  if (rows.empty()) return;
  const size_t first_row = size();
  const size_t row_count = first_row + rows.size();
  if (row_count >= kNoRow) throw JobError("one shard of an operator cannot hold {} rows", row_count);
  if (row_count > capacity_) Reserve(std::max(row_count, GetGrownCapacity(capacity_)));
  rows_.row_count = row_count;
  for (size_t index = 0; index < columns_.size(); ++index) {
    const Column& source = *columns[index];
    Column& target = *columns_[index];
    target.Resize(size());
    VisitStorage(target.storage(),
                 [&]<typename T>() { GatherElements(source.data<T>(), rows, target.mutable_data<T>() + first_row); });
    if (source.nulls() != nullptr) GatherElements(source.nulls(), rows, target.GetMutableNulls() + first_row);
    string_byte_size_ += CopyStrings(target, first_row);
  }
}

void RowStore::Reserve(size_t row_count) {
  if (row_count <= capacity_) return;
  capacity_ = row_count;
  // Column::Resize would double the capacity, and free elements that PinRows has shared.
  for (std::shared_ptr<Column>& column : columns_) {
    Column grown = CopyElements(*column, capacity_);
    grown.ShareStrings(*column);
    column = std::make_shared<Column>(std::move(grown));
  }
  std::ranges::copy(columns_, rows_.columns.begin());
}

void RowStore::Compact(std::span<const uint32_t> kept_rows) {
  RowStore compacted(GetColumnTypes(rows_.columns));
  compacted.Reserve(std::min(size(), GetGrownCapacity(kept_rows.size())));
  compacted.Append(rows_.columns, kept_rows);
  *this = std::move(compacted);
}

void RowStore::CompactInPlace(std::span<const uint32_t> kept_rows) {
  if (kept_rows.size() < capacity_ / 4) return Compact(kept_rows);
  const bool owns_strings = std::exchange(string_byte_size_, 0) != 0;
  for (const std::shared_ptr<Column>& column : columns_) {
    const auto move_elements = [&](auto* elements) {
      for (size_t index = 0; index < kept_rows.size(); ++index) elements[index] = elements[kept_rows[index]];
    };
    VisitStorage(column->storage(), [&]<typename T>() { move_elements(column->mutable_data<T>()); });
    if (column->nulls() != nullptr) move_elements(column->GetMutableNulls());
    column->Resize(kept_rows.size());
    if (!owns_strings || column->storage() != Storage::kString) continue;
    // Only a new column releases the bytes of the removed strings.
    Column copy = CopyElements(*column, capacity_);
    string_byte_size_ += CopyStrings(copy, 0);
    *column = std::move(copy);
  }
  rows_.row_count = kept_rows.size();
  written_blocks_.clear();
}

void RowStore::PrefetchRows(std::span<const uint32_t> rows) const {
  for (const std::shared_ptr<Column>& column : columns_) {
    VisitStorage(column->storage(), [&]<typename T>() {
      const T* elements = column->data<T>();
      for (const uint32_t row : rows) __builtin_prefetch(elements + row);
    });
  }
}

RowReader RowStore::PinRows() const {
  // Append changes the members of a column, but not its existing elements.
  struct PinnedColumn {
    std::shared_ptr<const void> elements;
    std::vector<uint8_t> nulls;
    Column string_owner;
  };
  auto pinned_columns = std::make_shared<std::vector<PinnedColumn>>();
  for (const std::shared_ptr<Column>& column : columns_) {
    const std::span nulls(column->nulls(), column->nulls() != nullptr ? size() : 0);
    pinned_columns->push_back({{column, column->data<char>()}, {nulls.begin(), nulls.end()}, Column(column->type())});
    pinned_columns->back().string_owner.ShareStrings(*column);
  }
  return [pinned_columns](std::span<const uint32_t> rows) {
    Batch batch{rows.size()};
    for (const PinnedColumn& pinned : *pinned_columns) {
      auto column = std::make_shared<Column>(pinned.string_owner.type(), rows.size());
      VisitStorage(column->storage(), [&]<typename T>() {
        GatherElements(static_cast<const T*>(pinned.elements.get()), rows, column->mutable_data<T>());
      });
      if (!pinned.nulls.empty()) GatherElements(pinned.nulls.data(), rows, column->GetMutableNulls());
      column->ShareStrings(pinned.string_owner);
      batch.columns.push_back(std::move(column));
    }
    return batch;
  };
}

void RowStore::Snapshot(const std::string& header, BlockIdSequence& block_ids, StateWriter& writer) {
  RowReader read_rows;
  for (size_t begin = 0, index = 0; begin < size(); begin += kBlockRowCount, ++index) {
    if (index == written_blocks_.size()) written_blocks_.push_back({block_ids.GenerateId()});
    WrittenBlock& block = written_blocks_[index];
    const size_t row_count = std::min(kBlockRowCount, size() - begin);
    if (block.row_count == row_count && writer.Reuse(block.block_id)) continue;
    block.row_count = row_count;
    if (!read_rows) read_rows = PinRows();
    writer.AddDeferred(block.block_id,
                       [=] { return StateBlock{header, read_rows(MakeRowRange(begin, begin + row_count))}; });
  }
}

Batch CopyRows(std::span<const ColumnPtr> columns, std::span<const uint32_t> rows) {
  RowStore store(GetColumnTypes(columns));
  store.Append(columns, rows);
  return store.rows();
}

void WriteBlocks(const std::string& header, const Batch& source, std::span<const uint32_t> rows,
                 BlockIdSequence& block_ids, StateWriter& writer) {
  for (size_t begin = 0; begin < rows.size(); begin += kBlockRowCount) {
    const size_t row_count = std::min(kBlockRowCount, rows.size() - begin);
    writer.Add(block_ids.GenerateId(), {header, TakeRows(source, rows.subspan(begin, row_count))});
  }
}

void WriteDeferredBlocks(const std::string& header, const RowReader& read_rows, std::vector<uint32_t> rows,
                         BlockIdSequence& block_ids, StateWriter& writer) {
  const auto shared_rows = std::make_shared<const std::vector<uint32_t>>(std::move(rows));
  for (size_t begin = 0; begin < shared_rows->size(); begin += kBlockRowCount) {
    const size_t row_count = std::min(kBlockRowCount, shared_rows->size() - begin);
    writer.AddDeferred(block_ids.GenerateId(), [=] {
      return StateBlock{header, read_rows(std::span(*shared_rows).subspan(begin, row_count))};
    });
  }
}

}  // namespace lockstep
