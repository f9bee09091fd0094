#include "native/aggregate/distinct_reducer.h"

#include "native/aggregate/aggregate_call.h"
#include "native/aggregate/distinct_run.h"
#include "native/row_store.h"
#include "state/value_set.h"

namespace lockstep {

DistinctReducer::DistinctReducer(const AggregateCall& call, DataType argument_type)
    : plain_call_{call.function, 0, -1, false, call.delimiter, call.result_type},
      argument_type_(std::move(argument_type)),
      layout_(ListAccumulators(plain_call_, argument_type_)),
      groups_(layout_.initial_record()) {}

DistinctReducer::~DistinctReducer() {
  for (size_t slot = 0; layout_.owns_heap_memory() && slot < groups_.size(); ++slot) {
    layout_.Reset(groups_.GetRecord(slot), heap_bytes_);
  }
}

void DistinctReducer::FoldValues(size_t slot, std::string_view serialized_set) {
  groups_.Grow(std::max(groups_.size(), slot + 1));
  const ColumnPtr values = DecodeDistinctValues(serialized_set, argument_type_);
  std::array<char*, kChunkRowCount> all_records;
  for (size_t begin = 0; begin < values->size(); begin += kChunkRowCount) {
    const std::span records(all_records.data(), std::min(kChunkRowCount, values->size() - begin));
    std::ranges::fill(records, groups_.GetRecord(slot));
    layout_.Update({&values, 1}, begin, records, heap_bytes_);
  }
}

DistinctReducer::Results DistinctReducer::ComputeResults(const Column& sets, size_t first_slot) {
  groups_.Grow(std::max(groups_.size(), first_slot + sets.size()));
  folded_sizes_.resize(groups_.size());
  const bool is_count = plain_call_.function == AggregateFunction::kCount;
  std::vector<int64_t> counts(sets.size());
  std::vector<char*> group_records(sets.size());
  bool is_complete = true;
  for (size_t row = 0; row < sets.size(); ++row) {
    group_records[row] = groups_.GetRecord(first_slot + row);
    const std::string_view set = sets.data<StringRef>()[row].view();
    const std::string_view new_values = set.substr(folded_sizes_[first_slot + row]);
    if (MayHaveRunReference(new_values)) {
      is_complete = false;
      continue;
    }
    folded_sizes_[first_slot + row] = set.size();
    if (is_count) {
      ForEachValue(new_values, [&](std::string_view) { ++counts[row]; });
    } else if (!new_values.empty()) {
      FoldValues(first_slot + row, new_values);
    }
  }
  if (is_count) layout_.MergeAllRows(std::array{MakeBigIntColumn(counts)}, group_records, heap_bytes_);
  std::vector<ColumnPtr> partials;
  layout_.Export(group_records, partials);
  return {ComputeCallResults(plain_call_, partials), is_complete};
}

}  // namespace lockstep
