// Section 7.

#include <algorithm>
#include <map>
#include <set>

#include "plan/node_kinds.h"
#include "plan/state_ttl.h"
#include "reference/operator_factories.h"
#include "reference/per_window_operator.h"
#include "reference/stored_clock.h"

namespace lockstep {
namespace {

// The state is the kept row. It is empty only when new, because every row has a time column.
class WindowDeduplicate final : public PerWindowOperator<Row> {
 public:
  WindowDeduplicate(const LogicalNodePtr& node, const WindowDeduplicateNode& deduplicate)
      : PerWindowOperator(node, deduplicate.window.spec), deduplicate_(deduplicate) {}

 private:
  bool ReplacesKeptRow(const Row& row, const Row& kept) const {
    const int64_t time = GetMillisOrZero(row[deduplicate_.time_column]);
    const int64_t kept_time = GetMillisOrZero(kept[deduplicate_.time_column]);
    return deduplicate_.keeps_last ? time >= kept_time : time < kept_time;
  }

  void AddRow(int /*input_index*/, const Row& row, RowCollector& collector) override {
    Row* kept = FindOrCreateState(ReadAttachedWindow(deduplicate_.window, row),
                                  SelectColumns(row, deduplicate_.key_columns), collector);
    if (kept != nullptr && (kept->empty() || ReplacesKeptRow(row, *kept))) *kept = row;
  }

  std::vector<Row> ComputeResults(const Window& /*window*/, const Row& /*key*/, Row& kept) const override {
    return {kept};
  }

  Value EncodeState(const Row& kept) const override { return {kept}; }
  Row DecodeState(const Value& value) const override { return value.Get<Row>(); }

  const WindowDeduplicateNode& deduplicate_;
};

class KeepFirstDeduplicate final : public StatefulOperator {
 public:
  explicit KeepFirstDeduplicate(const LogicalNodePtr& node)
      : StatefulOperator(node), deduplicate_(std::get<DeduplicateNode>(node->operation)), ttl_ms_(GetStateTtl(*node)) {}

  void ProcessTick(const ClockTick& tick) override {
    ttl_clock_.ApplyTick(tick, watermark());
    RemoveExpiredKeys();
  }

  int64_t GetNextFireTime() const override {
    return timers_.empty() ? kMaxWatermark : timers_.begin()->first.fire_time;
  }

  // The value is the candidate row, or NULL once the key has emitted. With a TTL, the latter is the clock of its
  // emission. The clock is a key with the value TRUE.
  void ExportState(const StateConsumer& consume) const override {
    for (const auto& [key, candidate] : candidates_) consume(key, {candidate});
    if (ttl_ms_ == 0) {
      for (const Row& key : emitted_keys_) consume(key, {});
      return;
    }
    for (const auto& [clock, key] : keys_by_emission_clock_) consume(key, {clock});
    consume(AppendClockState(Row{Value{GetClock()}}, ttl_clock_), {true});
  }

  void ImportState(const Row& key, const Value& value) override {
    if (value.IsNull()) {
      emitted_keys_.insert(key);
    } else if (const auto* clock = std::get_if<int64_t>(&value.data)) {
      AddEmittedKey(key, *clock);
    } else if (std::holds_alternative<bool>(value.data)) {
      ttl_clock_ = ReadClockState(key, 1, /*has_legacy_ticks=*/true);
    } else {
      SetCandidate(key, value.Get<Row>());
    }
  }

 private:
  int64_t GetTime(const Row& row) const { return GetMillisOrZero(row[deduplicate_.time_column]); }

  int64_t GetClock() const { return ttl_clock_.GetTime(watermark()); }

  void AddEmittedKey(const Row& key, int64_t clock) {
    emitted_keys_.insert(key);
    if (ttl_ms_ != 0) keys_by_emission_clock_.emplace(clock, key);
  }

  void RemoveExpiredKeys() {
    // A key from before the first finite clock takes that clock.
    while (GetClock() != kMinWatermark && keys_by_emission_clock_.contains(kMinWatermark))
      keys_by_emission_clock_.emplace(GetClock(), std::move(keys_by_emission_clock_.extract(kMinWatermark).mapped()));
    for (auto entry = keys_by_emission_clock_.begin();
         entry != keys_by_emission_clock_.end() && Int128{entry->first} + ttl_ms_ <= GetClock();
         entry = keys_by_emission_clock_.erase(entry)) {
      emitted_keys_.erase(entry->second);
    }
  }

  // A row whose time equals the watermark waits for the next watermark.
  Window GetTimer(const Row& row) const {
    return {.fire_time = std::max(GetTime(row), watermark() + 1), .end = GetTime(row), .start = GetTime(row)};
  }

  void SetCandidate(const Row& key, const Row& row) {
    candidates_[key] = row;
    timers_[GetTimer(row)].insert(key);
  }

  void AddRow(int /*input_index*/, const Row& row, RowCollector& collector) override {
    const bool is_by_arrival = DeduplicatesByArrival(node());
    if (!is_by_arrival && GetTime(row) < watermark()) return collector.ReportLateRow(Lateness::kDropped);
    const Row key = SelectColumns(row, deduplicate_.key_columns);
    if (emitted_keys_.contains(key)) return;
    if (is_by_arrival) {
      AddEmittedKey(key, GetClock());
      return collector.Emit(row, /*firing=*/nullptr);
    }
    if (const auto candidate = candidates_.find(key); candidate != candidates_.end()) {
      if (GetTime(row) >= GetTime(candidate->second)) return;
      const auto timer = timers_.find(GetTimer(candidate->second));
      timer->second.erase(key);
      if (timer->second.empty()) timers_.erase(timer);
    }
    SetCandidate(key, row);
  }

  void FireTimers(RowCollector& collector) override {
    RemoveExpiredKeys();
    while (!timers_.empty() && timers_.begin()->first.HasFired(watermark())) {
      const auto timer = timers_.extract(timers_.begin());
      for (const Row& key : timer.mapped()) {
        AddEmittedKey(key, GetClock());
        EmitResults(timer.key(), key, {std::move(candidates_.extract(key).mapped())}, collector);
      }
    }
  }

  const DeduplicateNode& deduplicate_;
  int64_t ttl_ms_;
  TtlClock ttl_clock_;
  std::multimap<int64_t, Row> keys_by_emission_clock_;
  std::map<Row, Row, KeyLess> candidates_;
  std::set<Row, KeyLess> emitted_keys_;
  std::map<Window, std::set<Row, KeyLess>> timers_;
};

}  // namespace

std::unique_ptr<RowOperator> CreateWindowDeduplicateRowOperator(const LogicalNodePtr& node) {
  return std::make_unique<WindowDeduplicate>(node, std::get<WindowDeduplicateNode>(node->operation));
}

std::unique_ptr<RowOperator> CreateDeduplicateRowOperator(const LogicalNodePtr& node) {
  return std::make_unique<KeepFirstDeduplicate>(node);
}

}  // namespace lockstep
