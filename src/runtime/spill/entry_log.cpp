#include "runtime/spill/entry_log.h"

#include <algorithm>

namespace lockstep {
namespace {

// Each page and each block takes several hundred bytes of memory, and many fragments make the buffers small.
constexpr size_t kMaxSmallPageSize = 24 << 10;
constexpr size_t kMaxSmallPageCount = 16;
constexpr size_t kTargetBlockSize = 512 << 10;

std::string ConcatenatePages(std::span<const PagePtr> pages) {
  size_t size = 0;
  for (const PagePtr& page : pages) size += page->size();
  std::string bytes(size, '\0');
  char* cursor = bytes.data();
  for (const PagePtr& page : pages) page->ReadPart(0, {std::exchange(cursor, cursor + page->size()), page->size()});
  return bytes;
}

}  // namespace

void EntryLog::Append(int input_index, std::string_view header, const Batch& batch, RowList rows) {
  const size_t buffer_size = memory_->GetLogBufferSize();
  const size_t page_size = buffer_size / 4 * 3;  // The entry that exceeds it should still fit into the buffer.
  if (input_index <= std::exchange(last_input_index_, input_index)) SpillBufferIfAbove(page_size);
  if (buffer_.empty()) buffer_.reserve(buffer_size - 1);
  byte_size_ -= buffer_.size();
  WriteEntry(input_index, header, batch, rows, buffer_);
  byte_size_ += buffer_.size();
  if (input_index == kStateEntry || input_index == input_count_ - 1) SpillBufferIfAbove(page_size);
  if (buffer_.empty() && buffer_.capacity() > buffer_size) buffer_.shrink_to_fit();
}

void EntryLog::SpillBufferIfAbove(size_t byte_size) {
  if (buffer_.size() <= byte_size) return;
  pages_.push_back({memory_->pages->CreateSpilledPage(buffer_)});
  small_page_count_ = buffer_.size() <= kMaxSmallPageSize ? small_page_count_ + 1 : 0;
  buffer_.clear();
  if (small_page_count_ == kMaxSmallPageCount) MergeSmallPages();
}

void EntryLog::MergeSmallPages() {
  std::vector<PagePtr> small_pages(small_page_count_);
  for (; small_page_count_ > 0; pages_.pop_back()) {
    InvalidateBlock(pages_.back().block_id);
    small_pages[--small_page_count_] = pages_.back().page;
  }
  pages_.push_back({memory_->pages->CreateSpilledPage(ConcatenatePages(small_pages))});
}

void EntryLog::InvalidateBlock(uint64_t block_id) {
  if (block_id == 0) return;
  for (StoredPage& stored : pages_) {
    if (stored.block_id == block_id) stored.block_id = 0;
  }
}

const std::list<EntryLog::StoredPage>& EntryLog::Flush() {
  SpillBufferIfAbove(0);
  buffer_.shrink_to_fit();
  return pages_;
}

std::string EntryLog::TakeFirstPage() {
  LOCKSTEP_CHECK(!empty(), "a log of {} inputs is empty", input_count_);
  std::string bytes = pages_.empty() ? std::exchange(buffer_, {}) : pages_.front().page->Read();
  if (!pages_.empty()) {
    InvalidateBlock(pages_.front().block_id);
    pages_.pop_front();
    small_page_count_ = std::min(small_page_count_, pages_.size());
  }
  byte_size_ -= bytes.size();
  return bytes;
}

void EntryLog::Snapshot(bool rewrites_all_blocks, std::vector<SnapshotBlock>& blocks) {
  Flush();
  for (auto next = pages_.begin(); next != pages_.end();) {
    if (const uint64_t block_id = next->block_id; block_id != 0 && !rewrites_all_blocks) {
      blocks.push_back({block_id});
      while (next != pages_.end() && next->block_id == block_id) ++next;
      continue;
    }
    const uint64_t block_id = memory_->next_block_id++;
    std::vector<PagePtr> pages;
    const auto is_unstored = [&] { return next != pages_.end() && (next->block_id == 0 || rewrites_all_blocks); };
    for (size_t size = 0; size < kTargetBlockSize && is_unstored(); ++next) {
      next->block_id = block_id;
      size += pages.emplace_back(next->page)->size();
    }
    blocks.push_back({block_id, [pages = std::move(pages)] { return ConcatenatePages(pages); }});
  }
}

}  // namespace lockstep
