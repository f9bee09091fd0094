#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string>

#include "native/aggregate/record_layout.h"
#include "native/operator.h"
#include "state/change_log.h"
#include "state/key_table.h"

namespace lockstep {

// What all tables of one operator, or of one level of a combiner, have in common. It outlives them.
struct GroupContext {
  const RecordLayout& layout;
  size_t key_count = 0;
  OperatorMetrics& metrics;  // The tables add their groups and bytes to it while they exist.
};

// One record of accumulators for each key. Batches of groups have the keys, then the partials, then any other
// columns. Not thread-safe.
class GroupTable {
 public:
  explicit GroupTable(const GroupContext& context)
      : context_(context), keys_(std::make_shared<KeyTable>(context.layout.initial_record())) {}
  GroupTable(const GroupTable&) = delete;
  GroupTable& operator=(const GroupTable&) = delete;
  ~GroupTable();

  size_t size() const { return keys_->size(); }

  // For up to kChunkRowCount `rows`, sets records[row - first_row] to the record of the row's key, for the caller to
  // change. The addresses are valid until the next call that adds groups. See KeyTable for `is_selected`.
  void FindOrCreateRecords(const KeyColumns& keys, RowList rows, size_t first_row, char** records,
                           const uint8_t* is_selected = nullptr);

  void Reserve(size_t group_count);

  // Saves memory until the next change. ExportMatches must not be called before that.
  void ReleaseIndex();

  void Merge(const Batch& groups) { Load(groups, false); }

  // Like Merge, but each group's previous state is discarded. The keys of `groups` must be distinct.
  void Replace(const Batch& groups) { Load(groups, true); }

  // Like Replace. The table must have only restored groups so far.
  void Restore(const StateBlock& block);

  Batch Export(RowList slots) const;

  // Returns Export as a function. If the table never changes again and its layout owns no heap memory, any thread may
  // call that while the layout exists, even after the table is destroyed.
  std::function<Batch(RowList slots)> ShareExport() const;

  // Returns the groups from `next_slot` on that are below `end_slot`: at least one, and at most `row_budget`. Advances
  // `next_slot` and reduces `row_budget` by their number.
  Batch ExportNext(size_t& next_slot, size_t end_slot, size_t& row_budget) const;

  // Returns the current state of those keys of `groups` that the table has.
  Batch ExportMatches(const Batch& groups) const;

  // Writes all groups, incrementally if the previous snapshot had the same `header`.
  // The blocks are deferred, and keep `layout_owner` alive.
  void Snapshot(const std::string& header, const std::shared_ptr<const void>& layout_owner, uint64_t& next_block_id,
                StateWriter& writer);

  // Writes the groups from `begin_slot` on as new blocks.
  void SnapshotSuffix(size_t begin_slot, const std::string& header, uint64_t& next_block_id, StateWriter& writer) const;

 private:
  void Load(const Batch& groups, bool should_replace);
  KeyColumns GetKeyColumns(const Batch& groups) const;
  void UpdateMetrics();

  GroupContext context_;
  std::shared_ptr<KeyTable> keys_;
  ChangeLog change_log_;
  std::string snapshot_header_;
  OperatorMetrics reported_metrics_;
};

}  // namespace lockstep
