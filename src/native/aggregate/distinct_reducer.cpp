#include "native/aggregate/distinct_reducer.h"

#include "native/aggregate/aggregate_call.h"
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

ColumnPtr DistinctReducer::ComputeResults(const Column& sets, size_t first_slot) {
  groups_.Grow(std::max(groups_.size(), first_slot + sets.size()));
  folded_sizes_.resize(groups_.size());
  const bool is_count = plain_call_.function == AggregateFunction::kCount;
  std::vector<int64_t> counts(sets.size());
  std::vector<char*> group_records(sets.size());
  std::vector<char*> value_records;
  for (size_t row = 0; row < sets.size(); ++row) {
    group_records[row] = groups_.GetRecord(first_slot + row);
    const std::string_view set = sets.data<StringRef>()[row].view();
    const std::string_view new_values = set.substr(std::exchange(folded_sizes_[first_slot + row], set.size()));
    if (is_count) {
      ForEachValue(new_values, [&](std::string_view) { ++counts[row]; });
    } else if (!new_values.empty()) {
      const ColumnPtr values = DecodeDistinctValues(new_values, argument_type_);
      for (size_t begin = 0; begin < values->size(); begin += kChunkRowCount) {
        value_records.assign(std::min(kChunkRowCount, values->size() - begin), group_records[row]);
        layout_.Update({&values, 1}, begin, value_records, heap_bytes_);
      }
    }
  }
  if (is_count) layout_.MergeAllRows(std::array{MakeBigIntColumn(counts)}, group_records, heap_bytes_);
  std::vector<ColumnPtr> partials;
  layout_.Export(group_records, partials);
  return ComputeCallResults(plain_call_, partials);
}

}  // namespace lockstep
