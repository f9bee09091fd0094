#include "native/aggregate/distinct_counter.h"

#include <map>
#include <set>

#include "native/aggregate/merge_queue.h"
#include "native/row_store.h"

namespace lockstep {
namespace {

constexpr std::string_view kInitialSliceCount("\0\0\0\0", sizeof(uint32_t));

// Keeps, for each value, the number of the window's slices that have it. A count changes when that leaves or reaches 0.
class DistinctHopCounter final : public HopMerger {
 public:
  DistinctHopCounter(const SliceTables& slices, const WindowAssigner& assigner, const GroupContext& count_context)
      : slices_(slices), assigner_(assigner), context_(count_context) {}

  ~DistinctHopCounter() override { context_.metrics.state_bytes -= slice_counts_.GetByteSize(); }

  std::shared_ptr<const GroupTable> MergeWindow(int64_t window_end, size_t& row_budget) override {
    const size_t old_byte_size = slice_counts_.GetByteSize();
    if (window_end != window_end_) StartWindow(window_end);
    const bool is_done = added_.Drain(row_budget, [&](const Batch& values, int64_t) { CountValues(values, 1); }) &&
                         expired_.Drain(row_budget, [&](const Batch& values, int64_t) { CountValues(values, -1); });
    context_.metrics.state_bytes += slice_counts_.GetByteSize() - old_byte_size;
    return is_done ? counts_ : nullptr;
  }

  void NoteLateRows(const Batch& partials) override {
    for (const int64_t time : std::span(GetLocalTimes(partials), partials.row_count)) {
      if (time < window_end_) changed_slice_ends_.insert(assigner_.GetSliceEnd(time));
    }
  }

 private:
  struct CountedSlice {
    std::shared_ptr<const GroupTable> table;
    size_t slot_count = 0;  // Late rows append further slots.
  };

  void StartWindow(int64_t window_end) {
    // Expired values keep their memory, and their keys are read for each window, until everything is counted anew.
    const size_t expired_value_count = slice_counts_.size() - live_value_count_;
    expired_key_read_count_ += counts_ ? std::min(expired_value_count, counts_->size()) : 0;
    if (!counts_ || expired_value_count + expired_key_read_count_ / 4 > counted_slot_count_) Reset();

    const int64_t window_start = assigner_.GetWindowStart(window_end);
    for (; !counted_.empty() && counted_.begin()->first <= window_start; counted_.erase(counted_.begin())) {
      expired_.Push(counted_.begin()->second.table, counted_.begin()->second.slot_count);
    }
    const SliceTables::TableMap& tables = slices_.tables();
    for (auto slice = tables.upper_bound(std::max(window_start, window_end_));
         slice != tables.end() && slice->first <= window_end; ++slice) {
      changed_slice_ends_.insert(slice->first);
    }
    for (const int64_t slice_end : std::exchange(changed_slice_ends_, {})) {
      LOCKSTEP_CHECK(slice_end > window_start, "slice {} changed after its window {}", slice_end, window_start);
      const std::shared_ptr<GroupTable>& table = tables.at(slice_end);
      table->ReleaseIndex();
      const CountedSlice previous = std::exchange(counted_[slice_end], {table, table->size()});
      added_.Push(table, table->size(), slice_end, previous.slot_count);
    }
    window_end_ = window_end;
  }

  void Reset() {
    counts_ = std::make_shared<GroupTable>(context_);
    slice_counts_ = KeyTable(kInitialSliceCount);
    counted_.clear();
    window_end_ = WindowAssigner::kBeforeAllWindows;
    live_value_count_ = counted_slot_count_ = expired_key_read_count_ = 0;
  }

  // `change` is 1 or -1.
  void CountValues(const Batch& values, int change) {
    std::vector<uint32_t> slots(values.row_count);
    std::vector<char*> records(values.row_count);
    slice_counts_.FindOrInsert({values.columns, values.row_count}, {0, values.row_count}, slots.data(), records.data());
    std::vector<uint32_t> changed_rows;
    for (uint32_t row = 0; row < values.row_count; ++row) {
      const auto old_count = LoadUnaligned<uint32_t>(records[row]);
      const uint32_t count = old_count + change;
      std::memcpy(records[row], &count, sizeof(count));
      if (old_count == 0 || count == 0) changed_rows.push_back(row);
    }
    counted_slot_count_ += change * values.row_count;
    live_value_count_ += change * changed_rows.size();
    if (!changed_rows.empty()) counts_->Merge(ConvertToCounts(TakeRows(values, changed_rows), change));
  }

  const SliceTables& slices_;
  const WindowAssigner& assigner_;
  GroupContext context_;
  std::shared_ptr<GroupTable> counts_;
  KeyTable slice_counts_;
  std::map<int64_t, CountedSlice> counted_;  // By slice end, including what the queues have yet to apply.
  std::set<int64_t> changed_slice_ends_;
  MergeQueue added_;
  MergeQueue expired_;
  int64_t window_end_ = WindowAssigner::kBeforeAllWindows;
  size_t live_value_count_ = 0;
  size_t counted_slot_count_ = 0;
  size_t expired_key_read_count_ = 0;  // An upper bound.
};

}  // namespace

std::shared_ptr<const RecordLayout> CreateCountLayout(const DataType& value_type) {
  return std::make_shared<RecordLayout>(
      std::vector<AccumulatorSpec>{{AccumulatorKind::kFirstValue, value_type, 0}, {AccumulatorKind::kCount}});
}

Batch ConvertToCounts(Batch values, int64_t count) {
  std::vector<int64_t> counts(values.row_count);
  for (size_t row = 0; row < counts.size(); ++row) counts[row] = values.columns.back()->IsNull(row) ? 0 : count;
  values.columns.push_back(MakeBigIntColumn(counts));
  return values;
}

std::unique_ptr<HopMerger> CreateDistinctHopCounter(const SliceTables& slices, const WindowAssigner& assigner,
                                                    const GroupContext& count_context) {
  return std::make_unique<DistinctHopCounter>(slices, assigner, count_context);
}

}  // namespace lockstep
