#pragma once

#include <functional>
#include <vector>

#include "expression/row_evaluator.h"
#include "reference/driver/reference_engine.h"
#include "reference/operator_tree.h"
#include "shadow/sink_comparison.h"

namespace lockstep {

// A row of one of QueryLineage::inputs.
struct TracedRow {
  int input_index = 0;
  Row values;
  Row key;  // The values of the sink's key columns in the results to which it contributes.
  int64_t local_time = 0;
  RowContext context;
};

// Whether the sink has one query, whose windows can be related to the event times of its input.
bool CanTraceInput(const SinkLayout& layout);

// Finds the key and the event time of the rows that a query's scans produce. Not thread-safe.
class InputTracer final : private RowCollector {
 public:
  // `layout` must satisfy CanTraceInput and outlive the tracer. Rows without an event time are not passed on.
  InputTracer(const SinkLayout& layout, std::function<void(const TracedRow&)> consume);

  void TraceRow(int input_index, const Row& row, const RowContext& context);

 private:
  struct Input {
    OperatorTree calcs;
    RowEvaluator event_time;
    std::vector<RowEvaluator> keys;
  };

  void Emit(Row row, const Firing* firing) override;
  void ReportLateRow(Lateness /*lateness*/) override {}

  const WindowSpec& window_;
  std::function<void(const TracedRow&)> consume_;
  std::vector<Input> inputs_;
  TracedRow row_;
};

// Collects what an OperatorTree emits.
struct RowListCollector final : RowCollector {
  void Emit(Row row, const Firing* /*firing*/) override { rows.push_back(std::move(row)); }
  void ReportLateRow(Lateness lateness) override { has_late_row |= lateness == Lateness::kDropped; }

  std::vector<Row> rows;
  bool has_late_row = false;
};

// Passes `watermark` to every leaf.
void AdvanceWatermark(OperatorTree& tree, int64_t watermark, RowCollector& output);

}  // namespace lockstep
