#include "native/join/spilled_row_index.h"

#include <algorithm>
#include <bit>

#include "common/bytes.h"
#include "native/row_store.h"
#include "state/key_hash.h"

namespace lockstep {
namespace {

constexpr size_t kRecentHashCount = 2048;

}  // namespace

std::vector<uint32_t> HashJoinKeys(const IntervalJoinSide& side, std::span<const ColumnPtr> stored_columns,
                                   size_t row_count) {
  std::vector<uint64_t> hashes(row_count);
  if (side.key_column_count != 0) HashKeys(stored_columns.first(side.key_column_count), hashes);
  return {hashes.begin(), hashes.end()};
}

RowDemand::RowDemand(size_t input_row_count, int64_t horizon)
    : horizon_(horizon), filter_(std::bit_ceil(input_row_count + 512)) {
  ranges_.reserve(input_row_count);
}

void RowDemand::AddInputRow(uint32_t key_hash, uint32_t slot, int64_t time) {
  filter_[key_hash / 64 & (filter_.size() - 1)] |= uint64_t{1} << key_hash % 64;
  Range& range = ranges_.try_emplace(key_hash, Range{.min_time = time, .max_time = time, .slot = slot}).first->second;
  range.min_time = std::min(range.min_time, time);
  range.max_time = std::max(range.max_time, time);
  if (range.slot != slot) range.slot = kNoRow;
}

void RowDemand::RecordFoundRow(const SpilledRow& row, uint32_t slot) {
  Range& range = ranges_.at(row.key_hash);
  // A row that outlives its expiry time can be evicted before its timer, unlike the row that has set that timer.
  if (range.slot != slot || row.time != row.timer_time) return;
  if (row.timer_time < std::min(range.min_time, horizon_))
    range.nearest_before = std::max(range.nearest_before, row.timer_time);
  if (row.timer_time > std::min(range.max_time, horizon_))
    range.nearest_after = std::min(range.nearest_after, row.timer_time);
}

// The timer of a row that does not outlive its expiry time has the row's time.
bool RowDemand::IsNeeded(uint32_t key_hash, int64_t min_timer_time, int64_t max_timer_time,
                         bool outlives_expiry) const {
  const auto entry = ranges_.find(key_hash);
  if (entry == ranges_.end()) return false;
  const Range& range = entry->second;
  if (!partner_distances_) return max_timer_time > range.nearest_before && min_timer_time < range.nearest_after;
  const auto [before, after] = *partner_distances_;
  return outlives_expiry || (max_timer_time >= range.min_time - before && min_timer_time <= range.max_time + after);
}

SpilledRowIndex::SpilledRowIndex(std::span<const SpilledRow> rows, PageAllocator& pages) {
  std::vector<uint32_t> key_hashes(rows.size());
  size_t hash_count = 0;
  std::vector<int64_t> recent_hashes(kRecentHashCount, -1);
  for (const SpilledRow& row : rows) {
    key_hashes[hash_count] = row.key_hash;
    hash_count += std::exchange(recent_hashes[row.key_hash % kRecentHashCount], row.key_hash) != row.key_hash;
    min_timer_time_ = std::min(min_timer_time_, row.timer_time);
    max_timer_time_ = std::max(max_timer_time_, row.timer_time);
    if (row.timer_time != row.time) max_outliving_timer_time_ = std::max(max_outliving_timer_time_, row.timer_time);
  }
  key_hashes_ = pages.CreatePage({reinterpret_cast<const char*>(key_hashes.data()), hash_count * sizeof(uint32_t)});
  rows_ = pages.CreatePage({reinterpret_cast<const char*>(rows.data()), rows.size_bytes()});
}

std::vector<SpilledRow> SpilledRowIndex::LoadRows() const {
  std::vector<SpilledRow> rows(rows_->size() / sizeof(SpilledRow));
  rows_->ReadPart(0, {reinterpret_cast<char*>(rows.data()), rows_->size()});
  return rows;
}

std::vector<SpilledRow> SpilledRowIndex::FindRows(const RowDemand& demand, int64_t expired_time) const {
  if (max_timer_time_ <= expired_time) return {};
  const Page::PinnedBytes pinned = key_hashes_->Pin();
  bool is_needed = false;
  for (size_t position = 0; position < pinned.bytes.size() && !is_needed; position += sizeof(uint32_t)) {
    const auto key_hash = LoadUnaligned<uint32_t>(pinned.bytes.data() + position);
    if (demand.MayContain(key_hash)) [[unlikely]]
      is_needed = demand.IsNeeded(key_hash, min_timer_time_, max_timer_time_, max_outliving_timer_time_ > expired_time);
  }
  if (!is_needed) return {};
  std::vector<SpilledRow> rows = LoadRows();
  std::erase_if(rows, [&](const SpilledRow& row) {
    return !demand.MayContain(row.key_hash) || row.timer_time <= expired_time ||
           !demand.IsNeeded(row.key_hash, row.timer_time, row.timer_time, row.timer_time != row.time);
  });
  return rows;
}

}  // namespace lockstep
