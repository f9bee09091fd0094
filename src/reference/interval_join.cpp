#include <algorithm>
#include <array>
#include <map>
#include <set>
#include <utility>

#include "plan/watermark_delay.h"
#include "reference/join_matcher.h"
#include "reference/operator_factories.h"
#include "reference/stateful_operator.h"

namespace lockstep {
namespace {

// Section 9, whose terms this class uses.
class IntervalJoin final : public StatefulOperator {
 public:
  explicit IntervalJoin(const LogicalNodePtr& node)
      : StatefulOperator(node),
        join_(std::get<IntervalJoinNode>(node->operation)),
        matcher_(*node, join_.condition),
        sides_{Side{.time_column = join_.left_time_column,
                    .reach = -join_.lower_bound,
                    .has_watermark_delay = HasWatermarkDelay(*node->inputs[0])},
               Side{.time_column = join_.right_time_column,
                    .reach = join_.upper_bound,
                    .has_watermark_delay = HasWatermarkDelay(*node->inputs[1])}} {}

  int64_t GetNextFireTime() const override { return timers_.empty() ? kMaxWatermark : timers_.begin()->first.first; }

  int64_t GetOutputWatermark(int64_t watermark) const override {
    if (watermark == kMinWatermark || watermark == kMaxWatermark) return watermark;
    return watermark - std::max(sides_[0].reach, sides_[1].reach);
  }

  std::optional<int64_t> FindMinUnmatchedTime() const override {
    std::optional<int64_t> min_time;
    for (const int side : {0, 1}) {
      if (!matcher_.IsOuterSide(side)) continue;
      for (const auto& [key, cache] : sides_[side].caches) {
        for (const auto& [time, cached] : cache) {
          if (!cached.is_matched) min_time = std::min(min_time.value_or(time), time);
        }
      }
    }
    return min_time;
  }

  // Two entries are (side, expiration), with an empty key. The others are (side, timer, list of (row, is_matched)).
  void ExportState(const StateConsumer& consume) const override {
    for (const int64_t side : {0, 1}) consume({}, {Row{{side}, {sides_[side].expiration}}});
    for (const auto& [timer, keys] : timers_) {
      const auto [time, side] = timer;
      for (const Row& key : keys) {
        Row cached_rows;
        for (const auto& [row_time, cached] : sides_[side].caches.at(key)) {
          cached_rows.push_back({Row{{cached.row}, {cached.is_matched}}});
        }
        consume(key, {Row{{int64_t{side}}, {time}, {std::move(cached_rows)}}});
      }
    }
  }

  void ImportState(const Row& key, const Value& value) override {
    const Row& fields = value.Get<Row>();
    const auto side = static_cast<int>(fields[0].Get<int64_t>());
    if (fields.size() == 2) {
      sides_[side].expiration = fields[1].Get<int64_t>();
      return;
    }
    timers_[{fields[1].Get<int64_t>(), side}].insert(key);
    Cache& cache = sides_[side].caches[key];
    for (const Value& cached : fields[2].Get<Row>()) {
      const Row& row = cached.Get<Row>()[0].Get<Row>();
      cache.emplace(GetTime(side, row), CachedRow{row, cached.Get<Row>()[1].Get<bool>()});
    }
  }

 private:
  struct CachedRow {
    Row row;
    bool is_matched = false;
  };

  // By event time, and then in canonical order.
  using Cache = std::multimap<int64_t, CachedRow>;

  struct Side {
    int time_column = -1;
    int64_t reach = 0;
    bool has_watermark_delay = false;
    int64_t expiration = 0;
    std::map<Row, Cache, KeyLess> caches;  // A key has a cache, possibly empty, exactly while it has a timer.
  };

  int64_t GetTime(int side, const Row& row) const { return GetMillisOrZero(row[sides_[side].time_column]); }
  int64_t GetOperatorTime() const { return std::max<int64_t>(watermark(), 0); }

  // Whether the row's earliest possible partner may have been evicted, or was never cached.
  bool IsLate(int side, int64_t time) const {
    return time < watermark() ||
           (time == watermark() && sides_[side].has_watermark_delay && sides_[1 - side].reach <= 0);
  }

  void AddRow(int side, const Row& row, RowCollector& collector) override {
    const Row key = matcher_.GetKey(side, row);
    const int64_t time = GetTime(side, row);
    if (IsLate(side, time)) collector.ReportLateRow(Lateness::kPartial);
    const int64_t last_match_time = time + sides_[side].reach;
    bool is_matched = false;
    if (sides_[1 - side].expiration < last_match_time) {
      is_matched = JoinWithCache(side, key, row, collector);
      EvictRows(1 - side, key, collector);
    }
    if (GetOperatorTime() < last_match_time) {
      const auto [cache, is_new] = sides_[side].caches.try_emplace(key);
      cache->second.emplace(time, CachedRow{row, is_matched});
      if (is_new) SetTimer(side, key, time);
    } else if (!is_matched && matcher_.IsOuterSide(side)) {
      collector.Emit(matcher_.PadRow(side, row), nullptr);
    }
  }

  // Returns whether `row` matched.
  bool JoinWithCache(int side, const Row& key, const Row& row, RowCollector& collector) {
    Side& other = sides_[1 - side];
    const auto cache = other.caches.find(key);
    if (cache == other.caches.end()) return false;
    const int64_t time = GetTime(side, row);
    const auto end = cache->second.upper_bound(time + sides_[side].reach);
    bool is_matched = false;
    for (auto cached = cache->second.lower_bound(time - other.reach); cached != end; ++cached) {
      if (std::optional<Row> joined = matcher_.JoinRows(side, row, cached->second.row)) {
        is_matched = cached->second.is_matched = true;
        collector.Emit(*std::move(joined), nullptr);
      }
    }
    return is_matched;
  }

  void EvictRows(int side, const Row& key, RowCollector& collector) {
    Side& state = sides_[side];
    state.expiration = watermark() == kMaxWatermark ? kMaxWatermark : GetOperatorTime() - state.reach - 1;
    const auto entry = state.caches.find(key);
    if (entry == state.caches.end()) return;
    Cache& cache = entry->second;
    for (; !cache.empty() && cache.begin()->first <= state.expiration; cache.erase(cache.begin())) {
      const CachedRow& cached = cache.begin()->second;
      if (!cached.is_matched && matcher_.IsOuterSide(side)) collector.Emit(matcher_.PadRow(side, cached.row), nullptr);
    }
  }

  void SetTimer(int side, const Row& key, int64_t row_time) {
    timers_[{row_time + sides_[side].reach + 1, side}].insert(key);
  }

  void FireTimers(RowCollector& collector) override {
    while (!timers_.empty() && timers_.begin()->first.first <= watermark()) {
      const auto timer = timers_.extract(timers_.begin());
      const int side = timer.key().second;
      for (const Row& key : timer.mapped()) {
        EvictRows(side, key, collector);
        if (const Cache& cache = sides_[side].caches.at(key); cache.empty()) {
          sides_[side].caches.erase(key);
        } else {
          SetTimer(side, key, cache.begin()->first);
        }
      }
    }
  }

  const IntervalJoinNode& join_;
  JoinMatcher matcher_;
  std::array<Side, 2> sides_;
  std::map<std::pair<int64_t, int>, std::set<Row, KeyLess>> timers_;  // By (time, side).
};

}  // namespace

std::unique_ptr<RowOperator> CreateIntervalJoinRowOperator(const LogicalNodePtr& node) {
  return std::make_unique<IntervalJoin>(node);
}

}  // namespace lockstep
