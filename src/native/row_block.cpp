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

// For each column, a page has the NULL flags, the elements, and the bytes of the strings that are not inline.
std::shared_ptr<RowBlock> RowBlock::CopyToPage(PageAllocator& pages) const {
  auto copy = std::make_shared<RowBlock>(*this);
  std::string bytes;
  bytes.reserve(row_count_ * (row_byte_size_ + columns_.size()) + string_byte_size_ + 2 * columns_.size() +
                Page::kPadding);
  for (std::shared_ptr<Column>& column : copy->columns_) {
    ByteWriter(bytes).WriteString({reinterpret_cast<const char*>(column->nulls()), column->nulls() ? row_count_ : 0});
    VisitStorage(column->storage(), [&]<typename T>() {
      bytes.append(column->data<char>(), row_count_ * sizeof(T));
      if constexpr (std::is_same_v<T, StringRef>) {
        for (const StringRef& text : std::span(column->data<T>(), row_count_)) {
          if (!text.IsInline()) bytes.append(text.view());
        }
      }
    });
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
  ByteReader reader(pinned.bytes);
  for (std::shared_ptr<Column>& column : copy->columns_) {
    column = std::make_shared<Column>(column->type(), copy->row_count_);
    if (const std::string_view nulls = reader.ReadString(); !nulls.empty())
      std::ranges::copy(nulls, column->GetMutableNulls());
    VisitStorage(column->storage(), [&]<typename T>() {
      std::ranges::copy(reader.ReadBytes(column->size() * sizeof(T)), column->mutable_data<char>());
      if constexpr (std::is_same_v<T, StringRef>) {
        column->RetainBuffer(pinned.owner);
        for (StringRef& text : std::span(column->mutable_data<T>(), column->size())) {
          if (!text.IsInline()) text = StringRef(reader.ReadBytes(text.size()));
        }
      }
    });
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

bool ShouldMoveToPages(const PageAllocator& pages, const OperatorMetrics& metrics) {
  const BufferManager& manager = *pages.manager();
  const size_t table_bytes = metrics.state_bytes - metrics.page_bytes;
  const bool is_memory_short = manager.GetPageLimit() <= manager.capacity() / 2;
  return table_bytes > manager.capacity() / (is_memory_short ? 64 : 2);
}

}  // namespace lockstep
