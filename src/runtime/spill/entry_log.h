#pragma once

#include <list>
#include <span>
#include <string>
#include <vector>

#include "runtime/snapshot.h"
#include "runtime/spill/block_entry.h"
#include "runtime/spill/state_memory.h"

namespace lockstep {

// A queue of entries (block_entry.h) in spilled pages. A block of its snapshots is a sequence of pages.
//
// The inputs of one Operator::Process call are appended by ascending index, so an index that does not ascend begins
// another call. A page ends only between calls, unless Flush ends it. Not thread-safe.
class EntryLog {
 public:
  struct StoredPage {
    PagePtr page;
    uint64_t block_id = 0;  // In the last snapshot, or 0.
  };

  // `memory` must outlive the log.
  EntryLog(StateMemory& memory, size_t input_count) : memory_(&memory), input_count_(static_cast<int>(input_count)) {}

  bool empty() const { return byte_size_ == 0; }
  size_t byte_size() const { return byte_size_; }

  void Append(int input_index, std::string_view header, const Batch& batch, RowList rows);

  // Spills the buffered entries, frees the buffer, and returns all pages.
  const std::list<StoredPage>& Flush();

  // Removes the first page or the buffered entries, and returns their bytes. The log must not be empty.
  std::string TakeFirstPage();

  void Snapshot(bool rewrites_all_blocks, std::vector<SnapshotBlock>& blocks);

 private:
  void SpillBufferIfAbove(size_t byte_size);
  void MergeSmallPages();
  void InvalidateBlock(uint64_t block_id);

  StateMemory* memory_;
  int input_count_;
  int last_input_index_ = kStateEntry;
  std::list<StoredPage> pages_;
  size_t small_page_count_ = 0;  // At the end of `pages_`.
  std::string buffer_;
  size_t byte_size_ = 0;
};

}  // namespace lockstep
