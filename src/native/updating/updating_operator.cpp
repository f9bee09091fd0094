#include "native/updating/updating_operator.h"

#include <absl/container/flat_hash_set.h>

#include "native/aggregate/row_chunk.h"
#include "native/chain/timeline_view.h"

namespace lockstep {
namespace {

// Takes the place of a table id in the header that has StateExpiry::first_clock.
constexpr uint32_t kClockId = UINT32_MAX;
constexpr uint64_t kClockBlockId = uint64_t{1} << 60;
// Likewise for the position of a rewrite.
constexpr uint32_t kRewriteId = UINT32_MAX - 1;
constexpr uint64_t kRewriteBlockId = kClockBlockId + 1;
// Likewise for the mark of ExposeEachChange.
constexpr uint32_t kEachChangeId = UINT32_MAX - 2;
constexpr uint64_t kEachChangeBlockId = kClockBlockId + 2;

// Returns the length of the longest prefix of `slots` in which none repeats.
size_t CountDistinctPrefix(std::span<const uint32_t> slots) {
  absl::flat_hash_set<uint32_t> seen_slots;
  for (const uint32_t slot : slots) {
    if (!seen_slots.insert(slot).second) break;
  }
  return seen_slots.size();
}

}  // namespace

void UpdatingOperator::Advance(int64_t /*watermark*/, size_t row_budget, OperatorOutput& output) {
  if (expiry_.ttl_ms != 0) {
    for (int64_t number = timeline_->applied_number();
         expiry_.first_clock == kMinWatermark && number <= timeline_->last_number(); ++number) {
      expiry_.first_clock = timeline_->GetClock(number);
    }
    for (RecordTable* table : tables_) table->DropExpiredRuns(timeline_->GetClock(timeline_->applied_number()));
  }
  if (rewrite_hash_) ContinueRewrite(row_budget, output);
  LimitTable(output);
  for (RecordTable* table : std::span(tables_).subspan(1)) {
    if (table->NeedsFlush()) table->FlushToRuns();
  }
}

void UpdatingOperator::StartRewrite(uint64_t first_hash) {
  rewrite_hash_ = std::min(rewrite_hash_.value_or(first_hash), first_hash);
  has_unflushed_restored_keys_ = true;
}

void UpdatingOperator::ContinueRewrite(size_t row_budget, OperatorOutput& output) {
  if (std::exchange(has_unflushed_restored_keys_, false)) {
    Flush(output);
    table_.FlushToRuns();
  }
  for (size_t key_count = 0; rewrite_hash_ && key_count <= row_budget;) {
    const Batch keys = table_.ScanFlushedKeys(key_types_, rewrite_hash_);
    if (keys.row_count == 0) continue;
    key_count += keys.row_count;
    std::vector<uint32_t> slots(keys.row_count);
    std::vector<char*> records(keys.row_count);
    table_.LoadRecords({keys.columns, keys.row_count}, RowList(0, keys.row_count), slots.data(), records.data());
    // The runs may have dropped a later record of an expired key.
    size_t live_count = 0;
    for (size_t index = 0; index < keys.row_count; ++index) {
      if (expiry_.ttl_ms != 0 && table_.IsExpired(records[index], timeline_->GetClock(timeline_->applied_number())))
        continue;
      slots[live_count] = slots[index];
      records[live_count++] = records[index];
    }
    slots.resize(live_count);
    records.resize(live_count);
    table_.MarkChanged(slots, records);
    table_.MarkPending(slots, records);
    MarkRowsUnemitted(records);
    Flush(output);
    LimitTable(output);
  }
}

void UpdatingOperator::Snapshot(StateWriter& writer) {
  if (rewrite_hash_) {
    std::string header;
    ByteWriter(header).Write(kRewriteId);
    ByteWriter(header).Write(*rewrite_hash_);
    writer.Add(kRewriteBlockId, {std::move(header)});
  }
  if (expiry_.ttl_ms != 0) {
    std::string header;
    ByteWriter(header).Write(kClockId);
    ByteWriter(header).Write(expiry_.first_clock);
    writer.Add(kClockBlockId, {std::move(header)});
  }
  if (exposes_each_change_) {
    std::string header;
    ByteWriter(header).Write(kEachChangeId);
    writer.Add(kEachChangeBlockId, {std::move(header)});
  }
  for (RecordTable* table : tables_) table->Snapshot(writer);
}

void UpdatingOperator::Restore(const StateBlock& block) {
  ByteReader header(block.header);
  const auto table_id = header.Read<uint32_t>();
  if (table_id == kRewriteId) return StartRewrite(header.Read<uint64_t>());
  if (table_id == kEachChangeId) return ExposeEachChange();
  if (table_id != kClockId) return tables_.at(table_id)->Restore(block);
  expiry_.first_clock = std::max(expiry_.first_clock, header.Read<int64_t>());
}

OperatorMetrics UpdatingOperator::GetMetrics() const {
  OperatorMetrics metrics;
  for (const RecordTable* table : tables_) metrics += table->GetMetrics();
  return metrics;
}

const int64_t* UpdatingOperator::FindClocks(const Batch& input) const {
  if (expiry_.ttl_ms == 0) return nullptr;
  const auto* clocks = input.columns.back()->data<int64_t>();
  const int64_t last_clock = clocks[input.row_count - 1];
  LOCKSTEP_CHECK(last_clock < Int128{clocks[0]} + expiry_.ttl_ms, "the clocks {} to {} span the TTL", clocks[0],
                 last_clock);
  return clocks;
}

void UpdatingOperator::VisitChunks(const Batch& input, OperatorOutput& output, ChunkVisitor visit) {
  const KeyColumns keys(SelectElements(input.columns, key_columns_), input.row_count);
  std::array<uint32_t, kChunkRowCount> slots;
  std::array<char*, kChunkRowCount> records;
  for (size_t begin = 0; begin < input.row_count; begin += kChunkRowCount) {
    const size_t count = std::min(kChunkRowCount, input.row_count - begin);
    table_.LoadRecords(keys, RowList(begin, count), slots.data(), records.data());
    for (size_t offset = 0; offset < count;) {
      std::span<uint32_t> part(slots.data() + offset, count - offset);
      if (emission_ == ChangeEmission::kEachChange || exposes_each_change_)
        part = part.first(CountDistinctPrefix(part));
      visit(begin + offset, part, {records.data() + offset, part.size()});
      if (emission_ == ChangeEmission::kEachChange) Flush(output);
      offset += part.size();
    }
    LimitTable(output);
  }
}

void UpdatingOperator::LimitTable(OperatorOutput& output) {
  if (!table_.NeedsFlush()) return;
  Flush(output);
  table_.FlushToRuns();
}

}  // namespace lockstep
