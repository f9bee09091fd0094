#include "native/join/row_time_index.h"

namespace lockstep {

void RowTimeIndex::Compact(std::span<const uint32_t> kept_slots, std::span<const uint32_t> kept_rows) {
  const std::vector<uint32_t> new_slots = InvertSelection(kept_slots, lists_.size());
  const std::vector<uint32_t> new_rows = InvertSelection(kept_rows, nodes_.size());
  const auto renumber_row = [&](uint32_t& row) { row = row == kNoRow ? kNoRow : new_rows[row]; };
  KeepElements(kept_slots, lists_);
  KeepElements(kept_rows, nodes_);
  for (List& list : lists_) renumber_row(list.first_row);
  for (Node& node : nodes_) renumber_row(node.next_row);
  // Renumbering keeps the order, so each insertion appends.
  absl::btree_set<Entry> tree;
  for (const Entry& entry : tree_) tree.insert(tree.end(), {new_slots[entry.slot], new_rows[entry.row], entry.time});
  tree_ = std::move(tree);
}

}  // namespace lockstep
