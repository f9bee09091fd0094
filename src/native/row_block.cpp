#include "native/row_block.h"

#include <algorithm>

#include "common/bytes.h"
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

OperatorMetrics RowBlock::GetMetrics() const {
  return {row_count_, GetByteSize() + sizeof(RowBlock) + columns_.size() * sizeof(Column),
          IsPaged() ? GetByteSize() : 0};
}

Batch RowBlock::GetRows() const {
  LOCKSTEP_CHECK(!IsPaged(), "a block of {} rows is read without being loaded", row_count_);
  return {row_count_, {columns_.begin(), columns_.end()}};
}

// For each column, a page has the NULL flags if there are any, the elements, and the bytes of the strings that are not
// inline. Such a string has the position of its bytes instead of their address.
std::shared_ptr<RowBlock> RowBlock::CopyToPage(PageAllocator& pages) const {
  auto copy = std::make_shared<RowBlock>(*this);
  std::string bytes;
  bytes.reserve(row_count_ * (row_byte_size_ + columns_.size()) + string_byte_size_ + Page::kPadding);
  for (std::shared_ptr<Column>& column : copy->columns_) {
    if (column->nulls() != nullptr) bytes.append(reinterpret_cast<const char*>(column->nulls()), row_count_);
    const size_t position = bytes.size();
    copy->paged_columns_.push_back({position, column->nulls() != nullptr});
    VisitStorage(column->storage(), [&]<typename T>() { bytes.append(column->data<char>(), row_count_ * sizeof(T)); });
    for (size_t row = 0; row < row_count_ && column->storage() == Storage::kString; ++row) {
      const StringRef& text = column->data<StringRef>()[row];
      if (text.IsInline()) continue;
      const std::array<uint64_t, 2> element = {text.head(), bytes.size()};
      std::memcpy(&bytes[position + row * sizeof(element)], element.data(), sizeof(element));
      bytes.append(text.view());
    }
    column = std::make_shared<Column>(column->type());
  }
  copy->page_ = pages.CreatePage(std::move(bytes));
  copy->capacity_ = row_count_;
  return copy;
}

std::shared_ptr<const RowBlock> RowBlock::Load(std::shared_ptr<const RowBlock> block) {
  if (!block->IsPaged()) return block;
  auto copy = std::make_shared<RowBlock>(*block);
  const Page::PinnedBytes pinned = std::exchange(copy->page_, nullptr)->Pin();
  const size_t row_count = block->row_count_;
  for (size_t index = 0; index < copy->columns_.size(); ++index) {
    Column& column = *(copy->columns_[index] = std::make_shared<Column>(block->columns_[index]->type(), row_count));
    const char* elements = pinned.bytes.data() + block->paged_columns_[index].position;
    if (block->paged_columns_[index].has_nulls) std::copy_n(elements - row_count, row_count, column.GetMutableNulls());
    VisitStorage(column.storage(),
                 [&]<typename T>() { std::copy_n(elements, row_count * sizeof(T), column.mutable_data<char>()); });
    if (column.storage() != Storage::kString) continue;
    column.RetainBuffer(pinned.owner);
    for (StringRef& text : std::span(column.mutable_data<StringRef>(), row_count)) {
      if (!text.IsInline())
        text =
            std::bit_cast<StringRef>(std::array{text.head(), reinterpret_cast<uint64_t>(&pinned.bytes[text.tail()])});
    }
  }
  return copy;
}

ColumnPtr TakeBlockRows(std::span<const RowBlock* const> blocks, const DataType& type, size_t column_index,
                        std::span<const uint32_t> rows) {
  auto target = std::make_shared<Column>(type, rows.size());
  VisitStorage(target->storage(), [&]<typename T>() {
    // A direct-mapped cache, because rows alternate among a few blocks.
    struct Source {
      uint32_t block_index = kNoRow;
      const T* elements = nullptr;
      const uint8_t* nulls = nullptr;
    };
    std::array<Source, 64> sources;
    T* elements = target->mutable_data<T>();
    for (size_t index = 0; index < rows.size(); ++index) {
      if (rows[index] == kNoRow) {
        target->SetNull(index);
        continue;
      }
      const uint32_t block_index = rows[index] / RowBlock::kMaxRowCount;
      const uint32_t offset = rows[index] % RowBlock::kMaxRowCount;
      Source& source = sources[block_index % sources.size()];
      if (source.block_index != block_index) [[unlikely]] {
        const Column& column = blocks[block_index]->GetColumn(column_index);
        source = {block_index, column.data<T>(), column.nulls()};
      }
      elements[index] = source.elements[offset];
      if (source.nulls != nullptr && source.nulls[offset] != 0) target->SetNull(index);
    }
  });
  CopyStrings(*target, 0);
  return target;
}

void AddBlockToSnapshot(const RowBlock& rows, uint64_t block_id, const std::function<StateBlock()>& create_block,
                        StateWriter& writer) {
  rows.IsFull() ? writer.AddDeferred(block_id, create_block) : writer.Add(block_id, create_block());
}

bool ShouldMoveToPages(const PageAllocator& pages, size_t table_bytes) {
  const BufferManager& manager = *pages.manager();
  const size_t free_bytes = manager.GetPageLimit();  // It is at least a quarter of the capacity.
  const size_t divisor = free_bytes > manager.capacity() / 2 ? 2 : free_bytes > manager.capacity() / 4 ? 8 : 64;
  return table_bytes > manager.capacity() / divisor;
}

}  // namespace lockstep
