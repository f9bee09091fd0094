#include "native/join/row_time_list.h"

#include <bit>

namespace lockstep {
namespace {

constexpr uint32_t kMaxShiftedRowCount = 512;
constexpr uint32_t kMaxArraySize = 1 << 20;
constexpr size_t kTreeEntrySize = 18;  // Nodes are two thirds full.

}  // namespace

void RowTimeList::InsertAmongOthers(Entry entry, size_t& byte_size) {
  if (state_.count > kMaxShiftedRowCount) {
    if (state_.count == kMaxArraySize || entry < GetEntries().last(kMaxShiftedRowCount).front()) MoveToTree(byte_size);
  }
  if (IsTree()) {
    state_.tree->insert(entry);
    byte_size += kTreeEntrySize;
    return;
  }
  if (IsInline() || state_.array.begin + state_.count == 1U << state_.form) ReallocateArray(byte_size);
  Entry* first = state_.array.entries + state_.array.begin;
  Entry* position = first + state_.count++;
  for (; position != first && entry < position[-1]; --position) *position = position[-1];
  *position = entry;
}

uint32_t RowTimeList::RemoveFirstAllocatedRow(size_t& byte_size) {
  uint32_t row = 0;
  if (IsTree()) {
    row = state_.tree->begin()->row;
    state_.tree->erase(state_.tree->begin());
    state_.count = !state_.tree->empty();
    byte_size -= kTreeEntrySize;
  } else {
    row = state_.array.entries[state_.array.begin++].row;
    --state_.count;
  }
  if (IsEmpty()) byte_size -= Release();
  return row;
}

// At least a third of the new array is free, so the copies are amortized.
void RowTimeList::ReallocateArray(size_t& byte_size) {
  const uint32_t capacity = std::bit_ceil<uint32_t>(state_.count * 3 / 2 + 2);
  auto* entries = new Entry[capacity];
  std::ranges::copy(GetEntries(), entries);
  byte_size += capacity * sizeof(Entry) - Release();
  state_.array = {entries, 0};
  state_.form = std::countr_zero(capacity);
}

void RowTimeList::MoveToTree(size_t& byte_size) {
  auto* tree = new Tree(GetEntries().begin(), GetEntries().end());
  byte_size += tree->size() * kTreeEntrySize - Release();
  state_.tree = tree;
  state_.count = 1;
  state_.form = kTreeForm;
}

size_t RowTimeList::ReleaseAllocation() {
  const size_t byte_size = IsTree() ? state_.tree->size() * kTreeEntrySize : sizeof(Entry) << state_.form;
  IsTree() ? delete state_.tree : delete[] state_.array.entries;
  state_.form = 0;
  return byte_size;
}

void RowTimeList::RenumberRows(std::span<const uint32_t> new_rows) {
  const auto renumber = [&](const auto& entries) {
    for (const Entry& entry : entries) entry.row = new_rows[entry.row];
  };
  IsTree() ? renumber(*state_.tree) : renumber(GetEntries());
}

}  // namespace lockstep
