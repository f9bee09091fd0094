#include "native/join/row_time_list.h"

#include <bit>

namespace lockstep {
namespace {

constexpr uint32_t kMaxShiftedRowCount = 512;
constexpr uint32_t kMaxArraySize = 1 << 20;
constexpr size_t kTreeEntrySize = 18;  // Nodes are two thirds full.

}  // namespace

void RowTimeList::InsertAllocatedRow(Entry entry, int64_t timer_time, size_t& byte_size) {
  if (!IsEmpty()) timer_time = std::min(timer_time, GetTimerTime());
  if (state_.count > kMaxShiftedRowCount) {
    if (state_.count == kMaxArraySize || entry < GetEntries().last(kMaxShiftedRowCount).front()) MoveToTree(byte_size);
  }
  if (IsTree()) {
    GetTree()->entries.insert(entry);
    byte_size += kTreeEntrySize;
  } else {
    if (IsInline() || state_.allocation.begin + state_.count == 1U << state_.form) ReallocateArray(byte_size);
    Entry* first = state_.allocation.header + state_.allocation.begin;
    Entry* position = first + state_.count++;
    for (; position != first && entry < position[-1]; --position) *position = position[-1];
    *position = entry;
  }
  state_.allocation.header->time = timer_time;
}

void RowTimeList::RemoveAllocatedRows(int64_t max_time, size_t& byte_size) {
  if (IsTree()) {
    auto& entries = GetTree()->entries;
    byte_size -= entries.size() * kTreeEntrySize;
    entries.erase(entries.begin(), entries.upper_bound({max_time}));
    byte_size += entries.size() * kTreeEntrySize;
    state_.count = !entries.empty();
  } else if (GetEntries().back().time <= max_time) {
    state_.count = 0;
  } else {
    for (; GetEntries().front().time <= max_time; --state_.count) ++state_.allocation.begin;
  }
  if (IsEmpty()) byte_size -= Release();
}

// At least a third of the new array is free, so the copies are amortized.
void RowTimeList::ReallocateArray(size_t& byte_size) {
  const uint32_t size = std::bit_ceil<uint32_t>(state_.count * 3 / 2 + 3);
  auto* header = new Entry[size];
  std::ranges::copy(GetEntries(), header + 1);
  byte_size += size * sizeof(Entry) - Release();
  state_.allocation = {header, 1};
  state_.form = std::countr_zero(size);
}

void RowTimeList::MoveToTree(size_t& byte_size) {
  auto* tree = new Tree{{}, {GetEntries().begin(), GetEntries().end()}};
  byte_size += tree->entries.size() * kTreeEntrySize - Release();
  state_.allocation = {tree};
  state_.count = 1;
  state_.form = kTreeForm;
}

size_t RowTimeList::ReleaseAllocation() {
  const size_t byte_size = IsTree() ? GetTree()->entries.size() * kTreeEntrySize : sizeof(Entry) << state_.form;
  IsTree() ? delete GetTree() : delete[] state_.allocation.header;
  state_.form = 0;
  return byte_size;
}

}  // namespace lockstep
