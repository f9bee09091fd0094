#include "native/join/spilled_row_index.h"

#include <algorithm>
#include <bit>

#include "common/bytes.h"
#include "native/row_store.h"
#include "state/key_hash.h"

namespace lockstep {
namespace {

constexpr size_t kRecentHashCount = 2048;

// Reading one row of a spilled page costs as much as reading this many more.
constexpr size_t kRowsPerRead = 400;

void AddToFilter(std::span<uint64_t> filter, uint32_t key_hash) {
  filter[key_hash / 64 & (filter.size() - 1)] |= uint64_t{1} << key_hash % 64;
}

bool MayContain(std::span<const uint64_t> filter, uint32_t key_hash) {
  return (filter[key_hash / 64 & (filter.size() - 1)] >> key_hash % 64 & 1) != 0;
}

}  // namespace

std::vector<uint32_t> HashJoinKeys(const IntervalJoinSide& side, std::span<const ColumnPtr> stored_columns,
                                   size_t row_count) {
  std::vector<uint64_t> hashes(row_count);
  if (side.key_column_count != 0) HashKeys(stored_columns.first(side.key_column_count), hashes);
  return {hashes.begin(), hashes.end()};
}

RowDemand::RowDemand(size_t input_row_count, int64_t horizon)
    : horizon_(horizon), filter_(std::bit_ceil(2 * input_row_count + 512)) {
  ranges_.reserve(input_row_count);
}

void RowDemand::AddInputRow(uint32_t key_hash, uint32_t slot, int64_t time, bool may_have_later_row) {
  AddToFilter(filter_, key_hash);
  Range& range = ranges_.try_emplace(key_hash, Range{.min_time = time, .max_time = time, .slot = slot}).first->second;
  if (may_have_later_row || time < range.max_time) MarkLaterRow(key_hash, range);
  range.min_time = std::min(range.min_time, time);
  range.max_time = std::max(range.max_time, time);
  if (range.slot != slot) range.slot = kNoRow;
}

void RowDemand::MarkLaterRow(uint32_t key_hash, Range& range) {
  range.may_have_later_row = true;
  later_filter_.resize(filter_.size() / 8);  // Few keys are marked.
  AddToFilter(later_filter_, key_hash);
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

std::optional<uint32_t> RowDemand::FindSlotWithSharedPartners(uint32_t key_hash) const {
  const Range& range = ranges_.at(key_hash);
  if (!partner_distances_ || range.slot == kNoRow) return std::nullopt;
  const auto [before, after] = *partner_distances_;
  return range.max_time - range.min_time <= before + after ? std::optional(range.slot) : std::nullopt;
}

// The timer of a row that does not outlive its expiry time has the row's time.
bool RowDemand::IsNeeded(uint32_t key_hash, int64_t min_timer_time, int64_t max_timer_time,
                         bool outlives_expiry) const {
  const auto entry = ranges_.find(key_hash);
  if (entry == ranges_.end()) return false;
  const Range& range = entry->second;
  if (!partner_distances_)
    return range.may_have_later_row && max_timer_time > range.nearest_before && min_timer_time < range.nearest_after;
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
  if (hash_count > rows.size() / 2) {
    hash_count = rows.size();
    std::ranges::transform(rows, key_hashes.begin(), &SpilledRow::key_hash);
  }
  key_hashes_ = pages.CreatePage({reinterpret_cast<const char*>(key_hashes.data()), hash_count * sizeof(uint32_t)});
  rows_ = pages.CreatePage({reinterpret_cast<const char*>(rows.data()), rows.size_bytes()});
}

std::vector<SpilledRow> SpilledRowIndex::LoadRows() const {
  std::vector<SpilledRow> rows(rows_->size() / sizeof(SpilledRow));
  rows_->ReadPart(0, {reinterpret_cast<char*>(rows.data()), rows_->size()});
  return rows;
}

template <typename Visit>
void SpilledRowIndex::VisitKeyHashes(std::span<const uint64_t> filter, const Visit& visit) const {
  const Page::PinnedBytes pinned = key_hashes_->Pin();
  const char* const key_hashes = pinned.bytes.data();
  for (size_t index = 0, count = pinned.bytes.size() / sizeof(uint32_t); index < count; ++index) {
    const auto key_hash = LoadUnaligned<uint32_t>(key_hashes + index * sizeof(uint32_t));
    if (MayContain(filter, key_hash)) [[unlikely]] {
      if (!visit(index, key_hash)) return;
    }
  }
}

void SpilledRowIndex::MarkLaterRows(RowDemand& demand, int64_t min_input_time) const {
  if (max_timer_time_ <= min_input_time) return;
  VisitKeyHashes(demand.filter_, [&](size_t /*index*/, uint32_t key_hash) {
    const auto entry = demand.ranges_.find(key_hash);
    if (entry != demand.ranges_.end() && entry->second.min_time < max_timer_time_)
      demand.MarkLaterRow(key_hash, entry->second);
    return true;
  });
}

std::vector<SpilledRow> SpilledRowIndex::FindRows(const RowDemand& demand, int64_t expired_time) const {
  const std::span<const uint64_t> filter = demand.GetNeededFilter();
  if (max_timer_time_ <= expired_time || filter.empty()) return {};
  const size_t row_count = rows_->size() / sizeof(SpilledRow);
  const size_t max_read_count = key_hashes_->size() / sizeof(uint32_t) == row_count ? row_count / kRowsPerRead + 1 : 0;
  std::vector<size_t> indexes;
  VisitKeyHashes(filter, [&](size_t index, uint32_t key_hash) {
    if (demand.IsNeeded(key_hash, min_timer_time_, max_timer_time_, max_outliving_timer_time_ > expired_time))
      indexes.push_back(index);
    return indexes.size() <= max_read_count;
  });
  std::vector<SpilledRow> rows;
  if (indexes.size() > max_read_count) {
    rows = LoadRows();
  } else {
    for (const size_t index : indexes)
      rows_->ReadPart(index * sizeof(SpilledRow), {reinterpret_cast<char*>(&rows.emplace_back()), sizeof(SpilledRow)});
  }
  std::erase_if(rows, [&](const SpilledRow& row) {
    return !MayContain(filter, row.key_hash) || row.timer_time <= expired_time ||
           !demand.IsNeeded(row.key_hash, row.timer_time, row.timer_time, row.timer_time != row.time);
  });
  return rows;
}

}  // namespace lockstep
