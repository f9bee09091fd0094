#include "native/aggregate/group_table.h"

#include <array>

namespace lockstep {
namespace {

Batch ExportGroups(const KeyTable& keys, const RecordLayout& layout, RowList slots) {
  const auto records = std::make_unique_for_overwrite<char*[]>(slots.size());
  Batch groups{.row_count = slots.size(), .columns = keys.ExportKeys(slots, records.get())};
  layout.Export({records.get(), slots.size()}, groups.columns);
  return groups;
}

}  // namespace

GroupTable::~GroupTable() {
  if (context_.layout.owns_heap_memory()) change_log_.UnpinAll();
  for (size_t slot = 0; context_.layout.owns_heap_memory() && slot < size(); ++slot) {
    context_.layout.Reset(keys_->GetRecord(slot), context_.metrics.state_bytes);
  }
  context_.metrics.open_group_count -= reported_metrics_.open_group_count;
  context_.metrics.state_bytes -= reported_metrics_.state_bytes;
}

void GroupTable::FindOrCreateRecords(const KeyColumns& keys, RowList rows, size_t first_row, char** records,
                                     const uint8_t* is_selected) {
  std::array<uint32_t, kChunkRowCount> slots;
  if (rows.IsRange()) {
    keys_->FindOrInsert(keys, rows, slots.data(), records + (rows[0] - first_row), is_selected);
  } else {
    std::array<char*, kChunkRowCount> found_records;
    keys_->FindOrInsert(keys, rows, slots.data(), found_records.data(), is_selected);
    rows.ForEach([&](size_t index, size_t row) { records[row - first_row] = found_records[index]; });
  }
  UpdateMetrics();
  change_log_.MarkChanged({slots.data(), rows.size()});
}

void GroupTable::Reserve(size_t group_count) {
  if (context_.key_count > 0) keys_->Reserve(group_count);
}

void GroupTable::ReleaseIndex() {
  keys_->ReleaseIndex();
  UpdateMetrics();
}

KeyColumns GroupTable::GetKeyColumns(const Batch& groups) const {
  return {{groups.columns.begin(), groups.columns.begin() + context_.key_count}, groups.row_count};
}

void GroupTable::Load(const Batch& groups, bool should_replace) {
  if (groups.row_count == 0) return;
  const KeyColumns keys = GetKeyColumns(groups);
  std::array<char*, kChunkRowCount> all_records;
  for (size_t begin = 0; begin < groups.row_count; begin += kChunkRowCount) {
    const std::span records(all_records.data(), std::min(kChunkRowCount, groups.row_count - begin));
    FindOrCreateRecords(keys, {begin, records.size()}, begin, records.data());
    if (should_replace) {
      for (char* record : records) context_.layout.Reset(record, context_.metrics.state_bytes);
    }
    context_.layout.Merge(std::span(groups.columns).subspan(context_.key_count), begin, records,
                          context_.metrics.state_bytes);
  }
}

void GroupTable::Restore(const StateBlock& block) {
  snapshot_header_ = block.header;
  change_log_.RestoreBlock(block, [&] {
    Replace(block.rows);
    return size();
  });
}

Batch GroupTable::Export(RowList slots) const { return ExportGroups(*keys_, context_.layout, slots); }

std::function<Batch(RowList slots)> GroupTable::ShareExport() const {
  return [keys = keys_, &layout = context_.layout](RowList slots) { return ExportGroups(*keys, layout, slots); };
}

Batch GroupTable::ExportNext(size_t& next_slot, size_t end_slot, size_t& row_budget) const {
  constexpr size_t kMaxRowCount = 8192;  // The exported columns stay in the L2 cache.
  const size_t row_count = std::min(end_slot - next_slot, std::clamp<size_t>(row_budget, 1, kMaxRowCount));
  row_budget -= std::min(row_budget, row_count);
  next_slot += row_count;
  return Export({next_slot - row_count, row_count});
}

Batch GroupTable::ExportMatches(const Batch& groups) const {
  std::vector<uint32_t> slots(groups.row_count);
  keys_->Find(GetKeyColumns(groups), slots.data());
  std::erase(slots, KeyTable::kNoSlot);
  return Export(RowList(slots));
}

void GroupTable::Snapshot(const std::string& header, const std::shared_ptr<const void>& layout_owner,
                          uint64_t& next_block_id, StateWriter& writer) {
  if (header != snapshot_header_) change_log_.Clear();
  snapshot_header_ = header;
  const auto share_table = [&] {
    return [header, layout_owner, &layout = context_.layout,
            keys = keys_->ShareRecords()](std::span<const uint32_t> slots) {
      return StateBlock{header, ExportGroups(*keys, layout, RowList(slots))};
    };
  };
  change_log_.Write(size(), share_table, next_block_id, writer);
  UpdateMetrics();
}

void GroupTable::SnapshotSuffix(size_t begin_slot, const std::string& header, uint64_t& next_block_id,
                                StateWriter& writer) const {
  const auto create_block = [&](std::span<const uint32_t> slots) { return StateBlock{header, Export(RowList(slots))}; };
  WriteSlotRange(begin_slot, size(), create_block, next_block_id, writer);
}

void GroupTable::UpdateMetrics() {
  const OperatorMetrics metrics{size(),
                                sizeof(*this) + sizeof(KeyTable) + keys_->GetByteSize() + change_log_.GetByteSize()};
  context_.metrics.open_group_count += metrics.open_group_count - reported_metrics_.open_group_count;
  context_.metrics.state_bytes += metrics.state_bytes - reported_metrics_.state_bytes;
  reported_metrics_ = metrics;
}

}  // namespace lockstep
