#include <deque>

#include "native/aggregate/aggregate_call.h"
#include "native/aggregate/aggregate_definition.h"
#include "native/aggregate/record_layout.h"
#include "native/updating/distinct_filter.h"
#include "native/updating/updating_operator.h"

namespace lockstep {
namespace {

// A GroupAggregateNode whose DISTINCT calls read the columns that DistinctFilters append to the input. Immutable.
class GroupProgram final : public RecordCodec {
 public:
  explicit GroupProgram(const LogicalNode& node)
      : calls_(std::get<GroupAggregateNode>(node.operation).aggregates),
        layout_(CompileCalls(node.inputs.front()->schema)) {}

  const RecordLayout& layout() const { return layout_; }
  const std::vector<DistinctFilter::Definition>& distinct_filters() const { return distinct_filters_; }

  void AppendResults(std::span<char* const> records, std::vector<ColumnPtr>& columns) const {
    std::vector<ColumnPtr> partials;
    layout_.Export(records, partials);
    for (size_t index = 0; index < calls_.size(); ++index)
      columns.push_back(ComputeCallResults(calls_[index], SelectElements(partials, accumulators_by_call_[index])));
  }

  std::string GetInitialRecord() const override { return layout_.initial_record(); }

  void ExportRecords(std::span<char* const> records, std::vector<ColumnPtr>& columns) const override {
    layout_.Export(records, columns);
  }

  void ImportRecords(std::span<const ColumnPtr> columns, std::span<char* const> records,
                     uint64_t& heap_bytes) const override {
    layout_.MergeAllRows(columns, records, heap_bytes);
  }

  void ResetRecord(char* record, uint64_t& heap_bytes) const override { layout_.Reset(record, heap_bytes); }
  bool OwnsHeapMemory() const override { return layout_.owns_heap_memory(); }

 private:
  std::vector<AccumulatorSpec> CompileCalls(const Schema& input) {
    auto column_count = static_cast<int>(input.size());
    std::vector<AccumulatorSpec> specs;
    for (const AggregateCall& call : calls_) {
      if (NeedsDistinctValues(call)) column_count += AddDistinctFilter(call.argument_column, column_count);
      const DataType argument_type = call.argument_column < 0 ? DataType{} : input[call.argument_column].type;
      std::vector<int>& indexes = accumulators_by_call_.emplace_back();
      for (const AccumulatorSpec& spec : ListAccumulators(call, argument_type))
        indexes.push_back(FindOrAppend(specs, spec));
    }
    return specs;
  }

  // Rewrites as many DISTINCT calls over `argument_column` as one filter serves. Returns the number of its columns,
  // which start at `first_column`.
  int AddDistinctFilter(int argument_column, int first_column) {
    std::vector<int> filter_columns;
    for (AggregateCall& call : calls_) {
      if (filter_columns.size() == DistinctFilter::kMaxFilterCount) break;
      if (!NeedsDistinctValues(call) || call.argument_column != argument_column) continue;
      call.is_distinct = false;
      call.filter_column = first_column + FindOrAppend(filter_columns, call.filter_column);
    }
    distinct_filters_.push_back({argument_column, filter_columns});
    return static_cast<int>(filter_columns.size());
  }

  std::vector<AggregateCall> calls_;
  std::vector<std::vector<int>> accumulators_by_call_;
  std::vector<DistinctFilter::Definition> distinct_filters_;
  RecordLayout layout_;
};

class GroupAggregateOperator final : public UpdatingOperator {
 public:
  GroupAggregateOperator(const std::shared_ptr<const GroupProgram>& program, const GroupAggregateNode& aggregate,
                         const Schema& input, const std::shared_ptr<PageAllocator>& pages, const TimelineView* timeline,
                         ChangeEmission emission)
      : UpdatingOperator(program, aggregate, input, pages, timeline, emission), program_(program) {
    for (const DistinctFilter::Definition& definition : program->distinct_filters()) {
      const size_t table_id = distinct_filters_.size() + 1;
      AddTable(distinct_filters_.emplace_back(aggregate.key_columns, definition, table_id, pages, expiry()).table());
    }
  }

  void Process(std::span<const Batch> inputs, OperatorOutput& output) override {
    Batch rows = inputs.front();
    if (rows.row_count == 0) return;
    const int64_t* clocks = FindClocks(rows);
    if (clocks != nullptr) rows.columns.pop_back();
    for (DistinctFilter& filter : distinct_filters_) filter.AppendSelections(rows, clocks);
    VisitChunks(rows, output, [&](size_t first_row, std::span<uint32_t> slots, std::span<char*> records) {
      table().MarkChanged(slots, records);
      table().MarkPending(slots, records);
      // Only the first row of a group can find it expired, so all resets can precede the updates.
      for (size_t index = 0; clocks != nullptr && index < records.size(); ++index) {
        table().ResetIfExpired(records[index], clocks[first_row + index]);
        table().RenewStamp(records[index], clocks[first_row + index]);
      }
      program_->layout().Update(rows.columns, first_row, records, table().heap_bytes());
    });
  }

  void Flush(OperatorOutput& output) override {
    table().TakePendingKeys([&](Batch rows, std::span<char* const> records) {
      program_->AppendResults(records, rows.columns);
      output.Emit(0, std::move(rows));
    });
  }

 private:
  const std::shared_ptr<const GroupProgram> program_;
  std::deque<DistinctFilter> distinct_filters_;
};

}  // namespace

std::unique_ptr<Operator> CreateGroupAggregateOperator(const LogicalNode& node,
                                                       const std::shared_ptr<PageAllocator>& pages,
                                                       const TimelineView* timeline, ChangeEmission emission) {
  return std::make_unique<GroupAggregateOperator>(std::make_shared<GroupProgram>(node),
                                                  std::get<GroupAggregateNode>(node.operation),
                                                  node.inputs.front()->schema, pages, timeline, emission);
}

}  // namespace lockstep
