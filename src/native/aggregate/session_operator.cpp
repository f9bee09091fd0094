#include "native/aggregate/session_operator.h"

#include <algorithm>
#include <array>
#include <utility>

#include "native/aggregate/session_member.h"
#include "native/aggregate/slice_tables.h"
#include "state/prefetch.h"

namespace lockstep {
namespace {

// The key records of a chunk should stay in the L1 cache while every member visits them.
constexpr size_t kSessionChunkRowCount = 128;
static_assert(kSessionChunkRowCount <= kChunkRowCount);

constexpr size_t kTimesPerCacheLine = 8;
constexpr size_t kColumnPrefetchDistance = 256;
constexpr size_t kBoundColumnCount = 2;

// A block's header is its kind, then the id and the column count of each member that has columns after the keys.
enum class BlockKind : uint8_t { kNewestSessions, kOlderSessions };

std::string MakeHeader(BlockKind kind, std::span<const std::unique_ptr<SessionMember>> members) {
  std::string header;
  ByteWriter writer(header);
  writer.Write(kind);
  for (const auto& member : members) {
    writer.Write(member->member().member_id);
    writer.WriteVarint(kBoundColumnCount + member->member().layout.specs().size());
  }
  return header;
}

std::string MakeInitialKeyRecord(const std::vector<AggregateMemberPtr>& members) {
  std::string record(sizeof(uint32_t), '\0');
  for (const AggregateMemberPtr& member : members) record += SessionMember::GetInitialSession(*member);
  return record;
}

class SessionOperator final : public Operator {
 public:
  explicit SessionOperator(const std::vector<AggregateMemberPtr>& members)
      : key_count_(members.front()->definition.key_count()),
        ends_({.size = 1, .step = 1, .time_zone = members.front()->definition.window().time_zone}),
        initial_key_record_(MakeInitialKeyRecord(members)),
        keys_(initial_key_record_) {
    size_t offset = sizeof(uint32_t);
    for (const AggregateMemberPtr& member : members) {
      members_.push_back(std::make_unique<SessionMember>(member, keys_, offset));
      offset += SessionMember::GetInitialSession(*member).size();
    }
  }

  void Process(std::span<const Batch> inputs, OperatorOutput& output) override {
    const Batch& input = inputs[0];
    if (input.row_count == 0) return;
    const int64_t* times = GetLocalTimes(input);
    const KeyColumns keys = GetKeyColumns(input);
    std::vector<std::vector<uint32_t>> late_rows(members_.size());
    std::array<int64_t, kSessionChunkRowCount> min_open_ends;
    std::array<uint32_t, kSessionChunkRowCount> slots;
    std::array<char*, kSessionChunkRowCount> records;
    for (size_t begin = 0; begin < input.row_count; begin += kSessionChunkRowCount) {
      const size_t count = std::min(kSessionChunkRowCount, input.row_count - begin);
      keys_.table.FindOrInsert(keys, {begin, count}, slots.data(), records.data());
      keys_.change_log.MarkChanged({slots.data(), count});
      for (size_t row = begin; row < begin + count; row += kTimesPerCacheLine)
        PrefetchAhead(times[row], kColumnPrefetchDistance);
      ComputeMinOpenEnds(input, begin, {min_open_ends.data(), count});
      const SessionChunk chunk{
          input, begin, count, times + begin, min_open_ends.data(), slots.data(), records.data()};
      for (size_t index = 0; index < members_.size(); ++index) {
        members_[index]->Fold(chunk, late_rows[index]);
      }
    }
    for (size_t index = 0; index < members_.size(); ++index) {
      if (!late_rows[index].empty()) output.ReportLateRows(static_cast<int>(index), input, late_rows[index]);
    }
    UpdateNextFireTime();
  }

  void Advance(int64_t watermark, size_t row_budget, OperatorOutput& output) override {
    if (HasDueWork(watermark)) FireMembers(ends_.GetFirstUnfiredEnd(watermark), row_budget, output);
    const size_t dead_key_count = keys_.table.size() - keys_.live_key_count;
    if (!HasDueWork(watermark) && dead_key_count > keys_.live_key_count / 4) CompactKeys();
  }

  bool HasDueWork(int64_t watermark) const override { return next_fire_time_ && *next_fire_time_ <= watermark; }

  int64_t GetOutputWatermark(int64_t watermark) const override {
    return HasDueWork(watermark) ? *next_fire_time_ - 1 : watermark;
  }

  void Snapshot(StateWriter& writer) override {
    const std::string header = MakeHeader(BlockKind::kNewestSessions, members_);
    const auto create_block = [&](std::span<const uint32_t> slots) {
      Batch rows{.row_count = slots.size(), .columns = keys_.table.ExportKeys(slots)};
      for (const auto& member : members_) member->ExportNewest(slots, rows.columns);
      return StateBlock{header, std::move(rows)};
    };
    keys_.change_log.Write(keys_.table.size(), create_block, next_block_id_, writer);
    for (const auto& member : members_) {
      member->SnapshotOlder(MakeHeader(BlockKind::kOlderSessions, {&member, 1}), next_block_id_, writer);
    }
  }

  void Restore(const StateBlock& block) override {
    if (block.rows.row_count == 0) return;
    std::vector<uint32_t> slots(block.rows.row_count);
    keys_.table.FindOrInsert(GetKeyColumns(block.rows), slots.data());
    ByteReader reader(block.header);
    const bool is_newest = reader.Read<BlockKind>() == BlockKind::kNewestSessions;
    for (auto columns = std::span(block.rows.columns).subspan(key_count_); !reader.remaining().empty();) {
      const auto member_id = reader.Read<uint64_t>();
      const size_t column_count = reader.ReadVarint();
      if (column_count > columns.size()) {
        throw JobError("a session state block has {} columns where its header names {}", columns.size(), column_count);
      }
      for (const auto& member : members_) {
        if (member->member().member_id != member_id) continue;
        is_newest ? member->RestoreNewest(slots, columns) : member->RestoreOlder(slots, columns);
      }
      columns = columns.subspan(column_count);
    }
    UpdateNextFireTime();
  }

  OperatorMetrics GetMetrics() const override {
    OperatorMetrics total{0, keys_.table.GetByteSize() + keys_.change_log.GetByteSize()};
    for (const auto& member : members_) total += member->GetMetrics();
    return total;
  }

 private:
  KeyColumns GetKeyColumns(const Batch& rows) const {
    return {{rows.columns.begin(), rows.columns.begin() + key_count_}, rows.row_count};
  }

  void ComputeMinOpenEnds(const Batch& input, size_t first_row, std::span<int64_t> min_open_ends) {
    if (!input.order.watermarks) {
      std::ranges::fill(min_open_ends, WindowAssigner::kBeforeAllWindows);
      return;
    }
    const int64_t* watermarks = input.order.watermarks->data<int64_t>() + first_row;
    for (size_t index = 0; index < min_open_ends.size(); ++index) {
      PrefetchAhead(watermarks[index], kColumnPrefetchDistance);
      if (watermarks[index] != last_watermark_) {
        last_watermark_ = watermarks[index];
        last_min_open_end_ = ends_.GetFirstUnfiredEnd(last_watermark_);
      }
      min_open_ends[index] = last_min_open_end_;
    }
  }

  // Members with due sessions get equal shares of `row_budget`.
  void FireMembers(int64_t min_open_end, size_t row_budget, OperatorOutput& output) {
    const auto is_due = [&](const auto& member) { return member->GetNextEnd().value_or(min_open_end) < min_open_end; };
    const size_t due_count = std::ranges::count_if(members_, is_due);
    for (size_t index = 0; index < members_.size(); ++index) {
      if (!is_due(members_[index])) continue;
      Batch results = members_[index]->Fire(min_open_end, std::max<size_t>(row_budget / due_count, 1));
      if (results.row_count > 0) output.Emit(static_cast<int>(index), std::move(results));
    }
    UpdateNextFireTime();
  }

  void UpdateNextFireTime() {
    std::optional<int64_t> next_end;
    for (const auto& member : members_) {
      const std::optional<int64_t> end = member->GetNextEnd();
      if (end) next_end = std::min(next_end.value_or(*end), *end);
    }
    next_fire_time_ = next_end ? std::optional(ends_.spec().GetFireTime(*next_end)) : std::nullopt;
  }

  // Frees the keys without a session. Its cost is proportional to theirs.
  void CompactKeys() {
    std::vector<uint32_t> kept_slots;
    kept_slots.reserve(keys_.live_key_count);
    std::vector<uint32_t> new_slots(keys_.table.size(), KeyTable::kNoSlot);
    for (uint32_t slot = 0; slot < new_slots.size(); ++slot) {
      if (LoadUnaligned<uint32_t>(keys_.table.GetRecord(slot)) == 0) continue;
      new_slots[slot] = kept_slots.size();
      kept_slots.push_back(slot);
    }
    keys_.table.Compact(kept_slots);
    keys_.change_log.Clear();
    for (const auto& member : members_) member->RenumberSlots(new_slots);
    UpdateNextFireTime();
  }

  size_t key_count_;
  WindowAssigner ends_;  // A session can end at any millisecond.
  std::string initial_key_record_;
  SessionKeys keys_;
  std::vector<std::unique_ptr<SessionMember>> members_;
  std::optional<int64_t> next_fire_time_;
  int64_t last_watermark_ = kMinWatermark;
  int64_t last_min_open_end_ = WindowAssigner::kBeforeAllWindows;
  uint64_t next_block_id_ = 0;
};

}  // namespace

std::unique_ptr<Operator> CreateSessionOperator(const std::vector<AggregateMemberPtr>& members) {
  return std::make_unique<SessionOperator>(members);
}

}  // namespace lockstep
