#pragma once

#include <functional>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "physical/physical_plan.h"

namespace lockstep {

// The rows of a stream after a filter and projections that have not been evaluated yet, so that they can be merged with
// later ones, shared between queries or handed to an aggregate. None of them can fail.
struct StreamView {
  StreamId stream;
  std::string signature;  // Of the stream's rows, whichever of its columns other queries use.
  ExpressionPtr filter;   // Or nullptr.
  std::vector<ExpressionPtr> projections;
  std::vector<ExpressionPtr> checks;  // For every row of `stream`. They can fail; see CalcNode::checks.
  bool checks_results = false;        // Whether a stateful node is below the Calcs of `checks`.
};

// Whether its filter or a projection can fail.
bool CanCalcFail(const CalcNode& calc);

// Returns the view of all the columns of a stream.
StreamView CreateStreamView(StreamId stream, std::string signature, const Schema& schema);

// Appends sources and transforms to a plan, each only once.
class StreamBuilder {
 public:
  // `nodes` must outlive it. Others may append to it too.
  explicit StreamBuilder(std::vector<PhysicalNode>& nodes) : nodes_(nodes) {}

  // Adds the scan's fields to the source of its table in the pipeline. `signature` is that of the table's rows.
  StreamView AddScan(const LogicalNode& scan_node, std::string signature, int pipeline_index, bool is_ordered,
                     const std::vector<ScanWatermark>& operator_scans,
                     const std::vector<WatermarkNode>& watermark_nodes);

  // The signatures are those of the logical input and result. The calc is evaluated at once if it can fail.
  StreamView ApplyCalc(StreamView view, const CalcNode& calc, const std::string& input_signature,
                       const std::string& signature);

  // As ApplyCalc, for a calc that can fail on results of a stateful operator. It is one transform over its logical
  // input, so that a failing row can be skipped as in the reference engine.
  StreamView ApplyResultCalc(const StreamView& view, const CalcNode& calc, const std::string& signature);

  // Returns a stream that has exactly the view's rows and columns.
  StreamId Materialize(const StreamView& view);

  // Returns the existing transform of `input` if one has the same `identity`.
  StreamId AddTransform(StreamId input, const std::string& identity, const std::string& description,
                        const std::function<std::shared_ptr<const Transform>()>& create_transform);

  // Returns a stream with the rows and columns of `input` that has evaluated `checks`.
  StreamId AddChecks(StreamId input, const std::vector<ExpressionPtr>& checks, bool reads_results);

  // Drops the sub-millisecond digits of `columns` (native/timestamp_truncation.h).
  StreamId AddTruncation(StreamId input, const std::vector<int>& columns);

  // See AggregateInput::column_signatures.
  std::vector<std::string> GetColumnSignatures(StreamId stream, const SignatureScheme& scheme) const;

  // Completes the nodes that gain columns as consumers are added. Call it last.
  void Finish();

 private:
  // One evaluation of a filter, which outputs the columns that any of its consumers reads.
  struct SharedFilter {
    StreamId output;
    ExpressionPtr filter;
    std::vector<ExpressionPtr> columns;
  };

  StreamView ApplySharedFilter(const StreamView& view);

  std::vector<PhysicalNode>& nodes_;
  std::map<std::pair<int, int>, int> source_node_indexes_;  // By pipeline index and table index.
  // The SourceSteps with `scans`, by the index of the step that reads their table.
  std::map<std::tuple<int, std::vector<ScanWatermark>, std::vector<WatermarkNode>>, int> repeated_source_indexes_;
  std::map<std::pair<StreamId, std::string>, StreamId> transforms_;
  std::map<std::pair<StreamId, std::string>, SharedFilter> filters_;
};

}  // namespace lockstep
