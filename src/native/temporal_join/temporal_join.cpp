#include "native/temporal_join/temporal_join.h"

#include <absl/container/btree_set.h>

#include <algorithm>

#include "native/join/join_predicate.h"
#include "native/key_timers.h"
#include "native/keyed_blocks.h"
#include "native/temporal_join/version_table.h"

namespace lockstep {
namespace {

// The first byte of a block's header, with the columns that follow the key.
constexpr char kWatermarkTag = 'w';  // No rows. The header has the watermark.
constexpr char kVersionsTag = 'v';   // Those of VersionTable::ExportVersions.
constexpr char kLeftRowsTag = 'l';   // The fire time, the time and the left columns.
constexpr char kTimersTag = 't';     // The time of the version timer.

constexpr size_t kPreparedRowCount = 1024;
constexpr size_t kMaxEmittedRowCount = 4096;
constexpr size_t kMinObsoleteCount = 256;

// Flink has one timer for each key (section 16 of docs/flink-semantics.md). Here each left row has a timer, and each
// key a version timer at the least time of its right rows since it last fired. Flink's timer is the least of these.
class TemporalJoinComputation final : public SerialComputation {
 public:
  TemporalJoinComputation(const LogicalNode& node, bool keeps_timer_order)
      : join_(std::get<TemporalJoinNode>(node.operation)),
        predicate_(node, join_.condition),
        right_types_(GetColumnTypes(node.inputs[kRightSide]->schema)),
        keeps_timer_order_(keeps_timer_order),
        left_rows_(GetColumnTypes(node.inputs[kLeftSide]->schema)),
        versions_(join_, right_types_) {}

  size_t ProcessRow(size_t side, const Batch& input, uint32_t row, OperatorOutput& /*output*/) override {
    ++call_count_;
    PreparedRows& prepared = prepared_rows_[side];
    if (prepared.next_index == prepared.slots.size()) PrepareRows(side, input, row);
    const uint32_t slot = prepared.slots[prepared.next_index];
    const auto stored_row = static_cast<uint32_t>(prepared.first_stored_row + prepared.next_index++);
    if (side == kLeftSide) {
      const int64_t time = input.columns[join_.left_time_column]->data<Timestamp>()[row].millis;
      left_timers_.AddTimer(std::max(time, watermark_), {time, slot});
    } else if (const std::optional<int64_t> time = versions_.ApplyRow(slot, stored_row)) {
      LowerVersionTimer(slot, *time);
    }
    return 1;
  }

  size_t ProcessWatermark(int /*table_index*/, int64_t /*watermark*/, int64_t min_watermark,
                          OperatorOutput& output) override {
    const int64_t call_index = call_count_++;
    if (min_watermark <= watermark_) return 1;
    const int64_t previous_watermark = std::exchange(watermark_, min_watermark);
    const size_t first_pair = pairs_[kLeftSide].size();
    due_groups_.clear();
    while (left_timers_.queue().HasDueTimer(watermark_)) {
      for (const auto [time, slot] : left_timers_.PopTimers(left_timers_.queue().GetNextTime(), pairs_[kLeftSide])) {
        CountDueRow(slot, time, pairs_[kLeftSide][pairs_[kRightSide].size()]);
        pairs_[kRightSide].push_back(versions_.FindRow(slot, time));
      }
    }
    if (keeps_timer_order_ && due_groups_.size() > 1) OrderPairs(first_pair);
    FinishFiring();
    pair_watermarks_.resize(pairs_[kLeftSide].size(), previous_watermark);
    pair_call_indexes_.resize(pairs_[kLeftSide].size(), call_index);
    if (pair_watermarks_.size() >= kMaxEmittedRowCount) EmitPairs(output);
    return 1 + due_groups_.size();
  }

  void FinishSteps(OperatorOutput& output) override {
    EmitPairs(output);
    call_count_ = 0;
    if (left_timers_.NeedsCompaction()) RemoveEmittedRows();
    // The export of a normalized key has one more row than it has versions.
    const size_t needed_count = versions_.version_count() + kept_key_count_;
    if (versions_.rows().row_count + keys_.size() >= 3 * needed_count + left_rows_.size() + kMinObsoleteCount)
      RemoveObsoleteKeysAndVersions();
  }

  int64_t GetOutputWatermark() const override { return watermark_; }

  void Snapshot(const std::string& header_prefix, BlockIdSequence& block_ids, StateWriter& writer) override {
    std::string header = header_prefix + kWatermarkTag;
    ByteWriter(header).Write(watermark_);
    writer.Add(block_ids.GenerateId(), {header});
    const auto write_blocks = [&](char tag, std::span<const uint32_t> slots, const std::vector<ColumnPtr>& columns) {
      WriteKeyedBlocks(header_prefix + tag, keys_, slots, columns, block_ids, writer);
    };
    const VersionTable::Listing versions = versions_.ExportVersions();
    write_blocks(kVersionsTag, versions.slots, versions.columns);
    KeyTimers::Listing waiting = left_timers_.ListTimers();
    std::ranges::copy(TakeRows(left_rows_.rows(), waiting.ids).columns, std::back_inserter(waiting.columns));
    write_blocks(kLeftRowsTag, waiting.slots, waiting.columns);
    std::vector<uint32_t> slots;
    std::vector<int64_t> times;
    for (const auto& [time, slot] : version_timers_) {
      slots.push_back(slot);
      times.push_back(time);
    }
    write_blocks(kTimersTag, slots, {MakeBigIntColumn(times)});
  }

  void Restore(ByteReader& header, const Batch& rows) override {
    const char tag = header.Read<char>();
    if (tag == kWatermarkTag) watermark_ = header.Read<int64_t>();
    if (rows.row_count == 0) return;
    const auto key_end = rows.columns.begin() + std::ssize(join_.condition.keys);
    std::vector<uint32_t> slots(rows.row_count);
    keys_.FindOrInsert({{rows.columns.begin(), key_end}, rows.row_count}, slots.data());
    AddNewSlots();
    const std::span<const ColumnPtr> columns(key_end, rows.columns.end());
    if (tag == kVersionsTag) {
      versions_.ImportVersions(slots, columns);
    } else if (tag == kLeftRowsTag) {
      left_rows_.Append(left_timers_.ImportTimers(slots, columns), MakeRowRange(0, rows.row_count));
    } else {
      for (size_t row = 0; row < rows.row_count; ++row) LowerVersionTimer(slots[row], columns[0]->data<int64_t>()[row]);
    }
  }

  OperatorMetrics GetMetrics() const override {
    return {keys_.size(), keys_.GetByteSize() + key_states_.capacity() * sizeof(KeyState) + left_rows_.GetByteSize() +
                              left_timers_.GetByteSize() + versions_.GetByteSize() +
                              version_timers_.size() * sizeof(VersionTimer) * 2};
  }

 private:
  using VersionTimer = std::pair<int64_t, uint32_t>;  // The time and the slot.

  struct KeyState {
    int64_t version_timer = kMaxWatermark;  // kMaxWatermark if there is none.
    uint32_t firing_index = kNoRow;         // In `firings_`.
  };

  // A key with due left rows.
  struct KeyFiring {
    int64_t time = 0;
    uint32_t first_row = 0;
    uint32_t slot = 0;
    uint32_t row_count = 0;
  };

  // Input rows that have a slot and are the last stored ones. Those from `next_index` on have not taken effect.
  struct PreparedRows {
    std::vector<uint32_t> slots;
    size_t first_stored_row = 0;
    size_t next_index = 0;

    // Forgets the rows that have taken effect. Returns the stored rows of the others, which move to `new_first_row`.
    std::vector<uint32_t> MoveRemainingRows(size_t new_first_row) {
      std::vector<uint32_t> rows = MakeRowRange(first_stored_row + next_index, first_stored_row + slots.size());
      slots.erase(slots.begin(), slots.begin() + static_cast<ptrdiff_t>(std::exchange(next_index, 0)));
      first_stored_row = new_first_row;
      return rows;
    }
  };

  void AddNewSlots() {
    key_states_.resize(keys_.size());
    versions_.SetSlotCount(keys_.size());
  }

  void PrepareRows(size_t side, const Batch& input, uint32_t first_row) {
    const std::vector<uint32_t> rows =
        MakeRowRange(first_row, std::min(first_row + kPreparedRowCount, input.row_count));
    PreparedRows& prepared = prepared_rows_[side];
    prepared = {std::vector<uint32_t>(rows.size()), side == kLeftSide ? left_rows_.size() : versions_.rows().row_count};
    keys_.FindOrInsert({SelectElements(input.columns, GetJoinKeyColumns(join_.condition, side)), input.row_count}, rows,
                       prepared.slots.data());
    AddNewSlots();
    side == kLeftSide ? left_rows_.Append(input.columns, rows) : versions_.StoreRows(input, rows);
  }

  void LowerVersionTimer(uint32_t slot, int64_t time) {
    int64_t& timer = key_states_[slot].version_timer;
    if (timer <= time) return;
    version_timers_.erase({std::exchange(timer, time), slot});
    version_timers_.emplace(time, slot);
  }

  void CountDueRow(uint32_t slot, int64_t time, uint32_t row) {
    KeyState& key = key_states_[slot];
    if (key.firing_index == kNoRow) {
      key.firing_index = static_cast<uint32_t>(firings_.size());
      firings_.push_back({key.version_timer, row, slot});
    }
    KeyFiring& firing = firings_[key.firing_index];
    firing = {std::min(firing.time, time), std::min(firing.first_row, row), slot, firing.row_count + 1};
    due_groups_.push_back(key.firing_index);
  }

  // Sorts the pairs of one watermark by the timer of their key, and for one key by arrival.
  void OrderPairs(size_t first_pair) {
    std::ranges::sort(firings_, {}, [](const KeyFiring& firing) { return std::pair(firing.time, firing.first_row); });
    group_ends_.resize(firings_.size());
    uint32_t begin = 0;
    for (const KeyFiring& firing : firings_)
      group_ends_[key_states_[firing.slot].firing_index] = std::exchange(begin, begin + firing.row_count);
    const std::span left_rows = std::span(pairs_[kLeftSide]).subspan(first_pair);
    const std::span right_rows = std::span(pairs_[kRightSide]).subspan(first_pair);
    packed_pairs_.resize(left_rows.size());
    for (size_t index = 0; index < left_rows.size(); ++index) {
      packed_pairs_[group_ends_[due_groups_[index]]++] = uint64_t{left_rows[index]} << 32 | right_rows[index];
    }
    begin = 0;
    for (const KeyFiring& firing : firings_)
      std::ranges::sort(
          std::span(packed_pairs_).subspan(std::exchange(begin, begin + firing.row_count), firing.row_count));
    for (size_t index = 0; index < left_rows.size(); ++index) {
      left_rows[index] = packed_pairs_[index] >> 32;
      right_rows[index] = static_cast<uint32_t>(packed_pairs_[index]);
    }
  }

  void FinishFiring() {
    const auto finish_key = [&](uint32_t slot) {
      const KeyState key = std::exchange(key_states_[slot], {});
      if (key.version_timer != kMaxWatermark) version_timers_.erase({key.version_timer, slot});
      versions_.RemoveExpiredVersions(slot, watermark_);
    };
    for (const KeyFiring& firing : firings_) finish_key(firing.slot);
    firings_.clear();
    while (!version_timers_.empty() && version_timers_.begin()->first <= watermark_)
      finish_key(version_timers_.begin()->second);
  }

  const Batch& GetStoredRows(size_t side) const { return side == kLeftSide ? left_rows_.rows() : versions_.rows(); }

  void EmitPairs(OperatorOutput& output) {
    for (size_t begin = 0; begin < pair_watermarks_.size(); begin += kMaxEmittedRowCount) {
      EmitPairRange(begin, std::min(begin + kMaxEmittedRowCount, pair_watermarks_.size()), output);
    }
    for (std::vector<uint32_t>& rows : pairs_) rows.clear();
    pair_watermarks_.clear();
    pair_call_indexes_.clear();
  }

  void EmitPairRange(size_t begin, size_t end, OperatorOutput& output) const {
    const auto copy_range = [&](const auto& elements) {
      return std::vector(elements.data() + begin, elements.data() + end);
    };
    RowPairs pairs = {copy_range(pairs_[kLeftSide]), copy_range(pairs_[kRightSide])};
    std::vector<int64_t> watermarks = copy_range(pair_watermarks_);
    std::vector<int64_t> call_indexes = copy_range(pair_call_indexes_);
    const std::vector<uint8_t> matches =
        predicate_.MatchPairs(pairs, [&](size_t side, int column, std::span<const uint32_t> rows) {
          return TakeRows(*GetStoredRows(side).columns[column], rows);
        });
    if (join_.condition.type == JoinType::kLeft) {
      for (size_t index = 0; index < matches.size(); ++index) {
        if (matches[index] == 0) pairs[kRightSide][index] = kNoRow;
      }
    } else if (std::ranges::count(matches, 0) != 0) {
      std::vector<uint32_t> kept_indexes = MakeRowRange(0, matches.size());
      std::erase_if(kept_indexes, [&](uint32_t index) { return matches[index] == 0; });
      for (std::vector<uint32_t>& rows : pairs) KeepElements(kept_indexes, rows);
      KeepElements(kept_indexes, watermarks);
      KeepElements(kept_indexes, call_indexes);
    }
    if (watermarks.empty()) return;
    Batch batch{.row_count = watermarks.size(),
                .order = {.watermarks = MakeBigIntColumn(watermarks), .positions = MakeBigIntColumn(call_indexes)}};
    for (const size_t side : {kLeftSide, kRightSide}) {
      for (const ColumnPtr& column : GetStoredRows(side).columns)
        batch.columns.push_back(TakeRowsOrNulls(*column, pairs[side]));
    }
    output.Emit(0, std::move(batch));
  }

  void RemoveEmittedRows() {
    std::vector<uint32_t> rows = left_timers_.Compact();
    std::ranges::copy(prepared_rows_[kLeftSide].MoveRemainingRows(rows.size()), std::back_inserter(rows));
    left_rows_.Compact(rows);
  }

  void RemoveObsoleteKeysAndVersions() {
    RemoveEmittedRows();
    VersionTable::Listing listing = versions_.ExportVersions();
    const std::vector<uint32_t> prepared_rows = prepared_rows_[kRightSide].MoveRemainingRows(listing.slots.size());
    const std::array slot_lists = {&listing.slots, &prepared_rows_[kLeftSide].slots, &prepared_rows_[kRightSide].slots};
    std::vector<uint8_t> is_used(keys_.size());
    left_timers_.MarkSlots(is_used);
    for (const std::vector<uint32_t>* slots : slot_lists) {
      for (const uint32_t slot : *slots) is_used[slot] = 1;
    }
    std::vector<uint32_t> kept_slots = MakeRowRange(0, keys_.size());
    std::erase_if(kept_slots, [&](uint32_t slot) { return is_used[slot] == 0; });
    kept_key_count_ = kept_slots.size();
    if (kept_key_count_ < keys_.size()) {
      const std::vector<uint32_t> new_slots = InvertSelection(kept_slots, keys_.size());
      left_timers_.RenumberSlots(new_slots);
      for (std::vector<uint32_t>* slots : slot_lists) {
        for (uint32_t& slot : *slots) slot = new_slots[slot];
      }
      for (const auto& [time, slot] : std::exchange(version_timers_, {}))
        version_timers_.emplace(time, new_slots[slot]);
      keys_.Compact(kept_slots);
      KeepElements(kept_slots, key_states_);
    }
    const VersionTable old_versions = std::exchange(versions_, VersionTable(join_, right_types_));
    AddNewSlots();
    versions_.ImportVersions(listing.slots, listing.columns);
    versions_.StoreRows(old_versions.rows(), prepared_rows);
  }

  TemporalJoinNode join_;
  JoinPredicate predicate_;
  std::vector<DataType> right_types_;
  bool keeps_timer_order_;

  int64_t watermark_ = kMinWatermark;
  KeyTable keys_;
  std::vector<KeyState> key_states_;  // By slot.
  size_t kept_key_count_ = 0;         // By the last compaction.
  RowStore left_rows_;
  KeyTimers left_timers_;  // Their ids are the rows of `left_rows_`.
  VersionTable versions_;
  absl::btree_set<VersionTimer> version_timers_;
  std::array<PreparedRows, 2> prepared_rows_;

  // Since the last FinishSteps.
  int64_t call_count_ = 0;
  RowPairs pairs_;
  std::vector<int64_t> pair_watermarks_;
  std::vector<int64_t> pair_call_indexes_;

  // Reused for each watermark.
  std::vector<KeyFiring> firings_;
  std::vector<uint32_t> due_groups_;  // For each due row: the `firing_index` of its key.
  std::vector<uint32_t> group_ends_;
  std::vector<uint64_t> packed_pairs_;
};

}  // namespace

std::unique_ptr<SerialComputation> CreateTemporalJoin(const LogicalNode& node, bool keeps_timer_order) {
  return std::make_unique<TemporalJoinComputation>(node, keeps_timer_order);
}

}  // namespace lockstep
