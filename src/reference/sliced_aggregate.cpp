// Section 3: HOP and CUMULATE aggregates, which fold each row into one slice and merge slices when a window fires.

#include <algorithm>
#include <map>
#include <numeric>
#include <set>

#include "reference/aggregator.h"
#include "reference/operator_factories.h"
#include "reference/stateful_operator.h"

namespace lockstep {
namespace {

// The slices of one key, by their start.
using Slices = std::map<int64_t, Accumulators>;

// A row sets a timer for the first unfired window that contains it, and a timer sets the one for the next window.
class SlicedAggregate : public StatefulOperator {
 public:
  explicit SlicedAggregate(const LogicalNodePtr& node)
      : StatefulOperator(node), aggregate_(std::get<WindowAggregateNode>(node->operation)), aggregator_(*node) {}

  int64_t GetNextFireTime() const final { return timers_.empty() ? kMaxWatermark : timers_.begin()->first.fire_time; }

  // A slice is (start, accumulators), and a timer is (start, end).
  void ExportState(const StateConsumer& consume) const final {
    for (const auto& [key, slices] : slices_by_key_) {
      for (const auto& [start, accumulators] : slices) consume(key, {Row{{start}, EncodeAccumulators(accumulators)}});
    }
    for (const auto& [window, keys] : timers_) {
      for (const Row& key : keys) consume(key, {Row{{window.start}, {window.end}}});
    }
  }

  void ImportState(const Row& key, const Value& value) final {
    const Row& fields = value.Get<Row>();
    if (const auto* end = std::get_if<int64_t>(&fields[1].data)) {
      SetTimer(MakeWindow(spec(), fields[0].Get<int64_t>(), *end), key);
    } else {
      slices_by_key_[key][fields[0].Get<int64_t>()] = DecodeAccumulators(fields[1]);
    }
  }

 protected:
  // Returns the start of the slice into which a row with `local_time` is folded.
  virtual int64_t GetSliceStart(int64_t local_time) const = 0;

  // Returns the result of `window`, if any, removes the slices whose last window it is, and sets the next timer.
  virtual std::vector<Row> FireWindow(const Window& window, const Row& key, Slices& slices) = 0;

  void SetTimer(const Window& window, const Row& key) { timers_[window].insert(key); }
  const WindowSpec& spec() const { return aggregate_.window.spec; }
  const Aggregator& aggregator() const { return aggregator_; }

 private:
  void AddRow(int /*input_index*/, const Row& row, RowCollector& collector) final {
    const int64_t local_time = clock_.ToLocalTime(row[aggregate_.time_column]);
    const std::vector<Window> windows = AssignWindows(spec(), local_time);
    if (windows.empty()) return;  // Between two windows of a HOP whose slide exceeds its size.
    const auto has_fired = [&](const Window& window) { return window.HasFired(watermark()); };
    if (has_fired(windows.front()) && has_fired(windows.back())) return collector.ReportLateRow(Lateness::kDropped);
    if (has_fired(windows.front())) collector.ReportLateRow(Lateness::kPartial);
    const Row key = SelectColumns(row, aggregate_.key_columns);
    aggregator_.Fold(row, slices_by_key_[key][GetSliceStart(local_time)]);
    SetTimer(*std::ranges::find_if_not(windows, has_fired), key);
  }

  void FireTimers(RowCollector& collector) final {
    while (!timers_.empty() && timers_.begin()->first.HasFired(watermark())) {
      const auto timer = timers_.extract(timers_.begin());
      for (const Row& key : timer.mapped()) {
        const auto entry = slices_by_key_.try_emplace(key).first;
        EmitResults(timer.key(), key, FireWindow(timer.key(), key, entry->second), collector);
        if (entry->second.empty()) slices_by_key_.erase(entry);
      }
    }
  }

  const WindowAggregateNode& aggregate_;
  Aggregator aggregator_;
  MergedWindowClock clock_{spec()};
  std::map<Row, Slices, KeyLess> slices_by_key_;
  std::map<Window, std::set<Row, KeyLess>> timers_;
};

class HopAggregate final : public SlicedAggregate {
 public:
  using SlicedAggregate::SlicedAggregate;

 private:
  int64_t GetSliceStart(int64_t local_time) const override {
    return AlignDown(local_time, std::gcd(spec().size, spec().step), spec().offset);
  }

  std::vector<Row> FireWindow(const Window& window, const Row& key, Slices& slices) override {
    std::vector<const Accumulators*> merge_order;
    for (auto slice = slices.lower_bound(window.start); slice != slices.end() && slice->first < window.end; ++slice) {
      merge_order.push_back(&slice->second);
    }
    if (merge_order.empty()) return {};
    // The table function merges from newest to oldest, and the legacy syntax from oldest to newest.
    if (!spec().is_legacy) std::ranges::reverse(merge_order);
    Accumulators merged;
    for (const Accumulators* slice : merge_order) aggregator().Merge(*slice, merged);

    const Window next_window = MakeWindow(spec(), window.start + spec().step, window.end + spec().step);
    slices.erase(slices.lower_bound(window.start), slices.lower_bound(next_window.start));
    if (!slices.empty()) SetTimer(next_window, key);
    return {aggregator().ComputeResult(window, key, merged)};
  }
};

// The first slice of a period is its running accumulator.
class CumulateAggregate final : public SlicedAggregate {
 public:
  using SlicedAggregate::SlicedAggregate;

 private:
  int64_t GetSliceStart(int64_t local_time) const override {
    const int64_t period_start = AlignDown(local_time, spec().size, spec().offset);
    const int64_t step_start = AlignDown(local_time, spec().step, spec().offset);
    const bool has_step_fired = MakeWindow(spec(), period_start, step_start + spec().step).HasFired(watermark());
    return has_step_fired ? period_start : step_start;
  }

  std::vector<Row> FireWindow(const Window& window, const Row& key, Slices& slices) override {
    const int64_t step_start = window.end - spec().step;
    const auto step = step_start == window.start ? Slices::node_type() : slices.extract(step_start);
    Accumulators& running = slices[window.start];
    aggregator().Merge(step ? step.mapped() : Accumulators(), running);
    Row result = aggregator().ComputeResult(window, key, running);
    if (window.end < window.start + spec().size) {
      SetTimer(MakeWindow(spec(), window.start, window.end + spec().step), key);
    } else {
      slices.erase(window.start);
    }
    return {std::move(result)};
  }
};

}  // namespace

std::unique_ptr<RowOperator> CreateHopAggregateRowOperator(const LogicalNodePtr& node) {
  return std::make_unique<HopAggregate>(node);
}

std::unique_ptr<RowOperator> CreateCumulateAggregateRowOperator(const LogicalNodePtr& node) {
  return std::make_unique<CumulateAggregate>(node);
}

}  // namespace lockstep
