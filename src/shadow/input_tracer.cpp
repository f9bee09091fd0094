#include "shadow/input_tracer.h"

#include <algorithm>

#include "reference/window.h"

namespace lockstep {

bool CanTraceInput(const SinkLayout& layout) {
  return layout.lineage.window && layout.query_indexes.size() == 1 &&
         std::ranges::all_of(layout.lineage.inputs,
                             [](const QueryInput& input) { return input.event_time && !CanFail(*input.event_time); });
}

InputTracer::InputTracer(const SinkLayout& layout, std::function<void(const TracedRow&)> consume)
    : window_(layout.lineage.window->spec), consume_(std::move(consume)) {
  for (const QueryInput& input : layout.lineage.inputs) {
    inputs_.push_back({OperatorTree(input.node), CompileRowEvaluator(input.event_time)});
    for (const ExpressionPtr& key : input.keys) inputs_.back().keys.push_back(CompileRowEvaluator(key));
  }
}

void InputTracer::TraceRow(int input_index, const Row& row, const RowContext& context) {
  row_.input_index = input_index;
  row_.context = context;
  inputs_[input_index].calcs.ProcessRow(0, row, *this);
}

void InputTracer::Emit(Row row, const Firing* /*firing*/) {
  const Input& input = inputs_[row_.input_index];
  const Value event_time = input.event_time(row);
  if (event_time.IsNull()) return;
  row_.local_time = GetLocalTime(window_, event_time);
  row_.key.clear();
  for (const RowEvaluator& evaluate : input.keys) row_.key.push_back(evaluate(row));
  row_.values = std::move(row);
  consume_(row_);
}

void AdvanceWatermark(OperatorTree& tree, int64_t watermark, RowCollector& output) {
  for (int index = 0; index < std::ssize(tree.leaves()); ++index) tree.ProcessWatermark(index, watermark, output);
}

}  // namespace lockstep
