#include "native/row_block.h"

#include <algorithm>

#include "native/row_store.h"

namespace lockstep {

RowBlock::RowBlock(std::span<const DataType> types) {
  for (const DataType& type : types) {
    columns_.push_back(std::make_shared<Column>(type));
    row_byte_size_ += VisitStorage(GetStorage(type), []<typename T>() { return sizeof(T); });
  }
}

void RowBlock::Append(std::span<const ColumnPtr> columns, RowList rows, bool shares_strings) {
  const size_t first_row = std::exchange(row_count_, row_count_ + rows.size());
  LOCKSTEP_CHECK(row_count_ <= kMaxRowCount, "a block of {} rows cannot take {} more", first_row, rows.size());
  const bool must_grow = row_count_ > capacity_;
  if (must_grow) capacity_ = std::min<size_t>(std::bit_ceil(4 * row_count_), kMaxRowCount);
  for (size_t index = 0; index < columns_.size(); ++index) {
    const Column& source = *columns[index];
    Column& target = *columns_[index];
    if (must_grow) target.Resize(capacity_);
    target.Resize(row_count_);
    const auto copy_elements = [&](const auto* elements, auto* target_elements) {
      rows.ForEach([elements, target = target_elements + first_row](size_t offset, size_t row) {
        target[offset] = elements[row];
      });
    };
    VisitStorage(source.storage(), [&]<typename T>() { copy_elements(source.data<T>(), target.mutable_data<T>()); });
    if (source.nulls() != nullptr) copy_elements(source.nulls(), target.GetMutableNulls());
    if (!shares_strings) {
      string_byte_size_ += CopyStrings(target, first_row);
    } else if (source.storage() == Storage::kString) {
      target.ShareStrings(source);
      for (const StringRef& text : std::span(target.data<StringRef>() + first_row, rows.size()))
        string_byte_size_ += text.IsInline() ? 0 : text.size();
    }
  }
}

ColumnPtr TakeBlockRows(std::span<const RowBlock* const> blocks, const DataType& type, size_t column_index,
                        std::span<const uint32_t> rows) {
  auto target = std::make_shared<Column>(type, rows.size());
  VisitStorage(target->storage(), [&]<typename T>() {
    T* elements = target->mutable_data<T>();
    for (size_t index = 0; index < rows.size(); ++index) {
      const uint32_t offset = rows[index] % RowBlock::kMaxRowCount;
      const Column* source =
          rows[index] == kNoRow ? nullptr : &blocks[rows[index] / RowBlock::kMaxRowCount]->GetColumn(column_index);
      if (source == nullptr || source->IsNull(offset)) {
        target->SetNull(index);
      } else {
        elements[index] = source->data<T>()[offset];
      }
    }
  });
  CopyStrings(*target, 0);
  return target;
}

}  // namespace lockstep
