#include "runtime/spill/entry_log.h"

namespace lockstep {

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
  buffer_.clear();
}

const std::list<EntryLog::StoredPage>& EntryLog::Flush() {
  SpillBufferIfAbove(0);
  buffer_.shrink_to_fit();
  return pages_;
}

std::string EntryLog::TakeFirstPage() {
  LOCKSTEP_CHECK(!empty(), "a log of {} inputs is empty", input_count_);
  std::string bytes = pages_.empty() ? std::exchange(buffer_, {}) : pages_.front().page->Read();
  if (!pages_.empty()) pages_.pop_front();
  byte_size_ -= bytes.size();
  return bytes;
}

void EntryLog::Snapshot(bool rewrites_all_blocks, std::vector<SnapshotBlock>& blocks) {
  Flush();
  for (StoredPage& stored : pages_) {
    if (stored.block_id != 0 && !rewrites_all_blocks) {
      blocks.push_back({stored.block_id});
    } else {
      stored.block_id = memory_->next_block_id++;
      blocks.push_back({stored.block_id, [page = stored.page] { return page->Read(); }});
    }
  }
}

}  // namespace lockstep
