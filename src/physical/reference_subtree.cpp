#include "physical/reference_subtree.h"

#include "physical/state_estimate.h"
#include "physical/value_block.h"
#include "reference/operator_tree.h"

namespace lockstep {
namespace {

class ReferenceSubtree final : public SerialComputation, private RowCollector {
 public:
  explicit ReferenceSubtree(const LogicalNodePtr& root) : tree_(root), output_types_(GetColumnTypes(root->schema)) {}

  size_t ProcessRow(size_t input_index, const Batch& input, uint32_t row, OperatorOutput& output) override {
    const size_t old_row_count = rows_.size();
    tree_.ProcessRow(static_cast<int>(input_index), input.GetRow(row), *this);
    ReportLateRows(input, row, output);
    ReportLateResults(output);
    ++step_count_;
    return rows_.size() - old_row_count;
  }

  size_t ProcessWatermark(int table_index, int64_t watermark, int64_t /*min_watermark*/,
                          OperatorOutput& output) override {
    const size_t old_row_count = rows_.size();
    for (int index = 0; index < std::ssize(tree_.leaves()); ++index) {
      if (std::get<ScanNode>(tree_.leaves()[index]->operation).table->table_index != table_index) continue;
      tree_.ProcessWatermark(index, watermark, *this);
    }
    ReportLateResults(output);
    return rows_.size() - old_row_count;
  }

  void FinishSteps(OperatorOutput& output) override {
    state_estimate_.RecordRows(std::exchange(step_count_, 0), rows_.size(),
                               [&](const auto& count_entry) { tree_.ExportState(count_entry); });
    if (rows_.empty()) return;
    Batch batch = MakeBatch(output_types_, std::exchange(rows_, {}));
    batch.order.watermarks = MakeBigIntColumn(std::exchange(row_watermarks_, {}));
    output.Emit(0, std::move(batch));
  }

  int64_t GetOutputWatermark() const override { return tree_.GetOutputWatermark(); }

  void Snapshot(const std::string& header_prefix, BlockIdSequence& block_ids, StateWriter& writer) override {
    ValueBlockWriter block_writer(header_prefix, {}, block_ids, writer);
    tree_.ExportState([&](const Value& entry) { block_writer.AddEntry({}, entry); });
    block_writer.Flush();
  }

  void Restore(ByteReader& /*header*/, const Batch& rows) override {
    ReadValueBlock(rows, [&](const Row& /*key*/, const Value& entry) {
      tree_.ImportState(entry);
      state_estimate_.AddEntry(entry);
    });
  }

  OperatorMetrics GetMetrics() const override { return state_estimate_.metrics(); }

 private:
  void Emit(Row row, const Firing* /*firing*/) override {
    rows_.push_back(std::move(row));
    row_watermarks_.push_back(tree_.GetOutputWatermark());
  }

  void ReportLateRow() override { ++late_report_count_; }

  void ReportLateRows(const Batch& input, uint32_t row, OperatorOutput& output) {
    if (late_report_count_ > 0) {
      output.ReportLateRows(0, input, std::vector<uint32_t>(std::exchange(late_report_count_, 0), row));
    }
  }

  void ReportLateResult(const Row& row, const Schema& schema) override {
    late_results_.push_back(MakeBatch(GetColumnTypes(schema), std::span(&row, 1)));
  }

  void ReportLateResults(OperatorOutput& output) {
    for (const Batch& result : std::exchange(late_results_, {})) output.ReportLateRows(0, result, MakeRowRange(0, 1));
  }

  OperatorTree tree_;
  std::vector<DataType> output_types_;
  std::vector<Row> rows_;
  std::vector<int64_t> row_watermarks_;
  size_t late_report_count_ = 0;
  std::vector<Batch> late_results_;
  size_t step_count_ = 0;
  StateEstimate state_estimate_;
};

}  // namespace

std::unique_ptr<SerialComputation> CreateReferenceSubtree(const LogicalNodePtr& root) {
  return std::make_unique<ReferenceSubtree>(root);
}

}  // namespace lockstep
