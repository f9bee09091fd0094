#include "native/session_assign_operator.h"

#include <algorithm>
#include <numeric>

#include "native/aggregate/session_operator.h"
#include "native/aggregate/time_transform.h"
#include "native/row_store.h"
#include "native/sort_key.h"

namespace lockstep {
namespace {

constexpr size_t kMaxEmittedRowCount = 4096;
constexpr size_t kSessionsPerStep = 64;
constexpr size_t kWindowColumnCount = 3;
constexpr char kRowNumberTag = '#';  // Differs from every SessionBlockKind.

// Each row becomes its number in canonical order and then a string of its fields, each after a NULL flag.
ColumnPtr EncodeRows(const Batch& rows, uint64_t first_row_number) {
  auto encoded = std::make_shared<Column>(DataType{TypeKind::kBytes}, rows.row_count);
  std::string fields;
  std::string bytes;
  for (size_t row = 0; row < rows.row_count; ++row, fields.clear(), bytes.clear()) {
    for (const ColumnPtr& column : rows.columns) {
      fields.push_back(column->IsNull(row) ? 1 : 0);
      if (column->IsNull(row)) continue;
      VisitStorage(column->storage(), [&]<typename T>() {
        if constexpr (std::is_same_v<T, StringRef>) {
          ByteWriter(fields).WriteString(column->data<T>()[row].view());
        } else {
          ByteWriter(fields).Write(column->data<T>()[row]);
        }
      });
    }
    ByteWriter(bytes).WriteVarint(first_row_number + row);
    ByteWriter(bytes).WriteString(fields);
    encoded->SetString(row, bytes);
  }
  return encoded;
}

// Reads the next field of each row.
ColumnPtr DecodeColumn(const DataType& type, std::span<ByteReader> rows) {
  auto column = std::make_shared<Column>(type, rows.size());
  VisitStorage(column->storage(), [&]<typename T>() {
    for (size_t row = 0; row < rows.size(); ++row) {
      if (rows[row].Read<char>() != 0) {
        column->SetNull(row);
      } else if constexpr (std::is_same_v<T, StringRef>) {
        column->SetString(row, rows[row].ReadString());
      } else {
        column->mutable_data<T>()[row] = rows[row].Read<T>();
      }
    }
  });
  return column;
}

// Returns a SESSION aggregate that concatenates the encoded rows. Its input has the keys, those rows and the time.
AggregateMemberPtr CreateRowListAggregate(const LogicalNode& node) {
  const auto& assign = std::get<WindowAssignNode>(node.operation);
  const auto key_count = static_cast<int>(assign.key_columns.size());
  Schema schema = SelectElements(node.inputs[0]->schema, assign.key_columns);
  schema.push_back({"rows", {TypeKind::kBytes}});
  const auto input = std::make_shared<LogicalNode>(LogicalNode{.operation = UnionNode{}, .schema = schema});
  WindowAggregateNode aggregate{
      .window = {assign.window},
      .time_column = key_count + 1,
      .key_columns = std::vector<int>(key_count),
      .aggregates = {{AggregateFunction::kListAgg, key_count, -1, false, "", {TypeKind::kBytes}}}};
  std::iota(aggregate.key_columns.begin(), aggregate.key_columns.end(), 0);
  schema.insert(schema.end(), node.schema.end() - kWindowColumnCount, node.schema.end());
  const AggregateDefinition definition(std::make_shared<LogicalNode>(LogicalNode{aggregate, {input}, schema}), false);
  return std::make_shared<AggregateMember>(AggregateMember{definition, RecordLayout(definition.accumulators())});
}

struct SessionAssignPlan {
  WindowAssignNode assign;
  std::vector<DataType> input_types;
  std::shared_ptr<const Transform> time_transform;
  OperatorFactory create_sessions;
  bool emits_sort_keys = false;
};

// Turns the results of the aggregate into their rows.
class RowListExpander final : public OperatorOutput {
 public:
  RowListExpander(const SessionAssignPlan& plan, OperatorOutput& output) : plan_(plan), output_(output) {}

  size_t emitted_row_count() const { return emitted_row_count_; }

  void Emit(int /*output_index*/, Batch sessions) override {
    const auto* lists = sessions.columns[plan_.assign.key_columns.size()]->data<StringRef>();
    std::vector<std::pair<uint64_t, std::string_view>> numbered_rows;
    for (uint32_t session = 0; session < sessions.row_count; ++session, numbered_rows.clear()) {
      for (ByteReader reader(lists[session].view()); !reader.remaining().empty();) {
        const uint64_t row_number = reader.ReadVarint();
        numbered_rows.emplace_back(row_number, reader.ReadString());
      }
      std::ranges::sort(numbered_rows);  // The rows of merged sessions interleave.
      for (int64_t sequence = 0; const auto& [row_number, fields] : numbered_rows) {
        rows_.emplace_back(fields);
        session_indexes_.push_back(session);
        sequences_.push_back(sequence++);
        if (rows_.size() == kMaxEmittedRowCount) FlushRows(sessions);
      }
    }
    if (!rows_.empty()) FlushRows(sessions);
  }

  void ReportLateRows(int output_index, const Batch& input, std::span<const uint32_t> rows,
                      Lateness lateness) override {
    output_.ReportLateRows(output_index, input, rows, lateness);
  }

 private:
  void FlushRows(const Batch& sessions) {
    Batch results{rows_.size()};
    for (const DataType& type : plan_.input_types) results.columns.push_back(DecodeColumn(type, rows_));
    for (const ColumnPtr& column : std::span(sessions.columns).last(kWindowColumnCount)) {
      results.columns.push_back(TakeRows(*column, session_indexes_));
    }
    if (plan_.emits_sort_keys) results.order.sort_keys = ComputeSortKeys(results);
    emitted_row_count_ += results.row_count;
    output_.Emit(0, std::move(results));
    rows_.clear();
    session_indexes_.clear();
    sequences_.clear();
  }

  ColumnPtr ComputeSortKeys(const Batch& results) const {
    std::vector<int64_t> starts(results.row_count);
    std::vector<int64_t> ends(results.row_count);
    std::vector<int64_t> fire_times(results.row_count);
    const std::span bounds = std::span(results.columns).last(kWindowColumnCount);
    for (size_t row = 0; row < results.row_count; ++row) {
      starts[row] = bounds[0]->data<Timestamp>()[row].millis;
      ends[row] = bounds[1]->data<Timestamp>()[row].millis;
      fire_times[row] = plan_.assign.window.GetFireTime(ends[row]);
    }
    return EncodeSortKeys(
        {fire_times, ends, starts, SelectElements(results.columns, plan_.assign.key_columns), sequences_});
  }

  const SessionAssignPlan& plan_;
  OperatorOutput& output_;
  size_t emitted_row_count_ = 0;
  // One element for each row of the next batch.
  std::vector<ByteReader> rows_;
  std::vector<uint32_t> session_indexes_;
  std::vector<int64_t> sequences_;
};

class SessionAssignOperator final : public Operator {
 public:
  explicit SessionAssignOperator(std::shared_ptr<const SessionAssignPlan> plan)
      : plan_(std::move(plan)), sessions_(plan_->create_sessions()) {}

  void Process(std::span<const Batch> inputs, OperatorOutput& output) override {
    const Batch rows = RemoveNullTimes(inputs[0]);
    if (rows.row_count == 0) return;
    Batch input{rows.row_count, SelectElements(rows.columns, plan_->assign.key_columns), rows.order};
    input.columns.insert(input.columns.end(), {EncodeRows(rows, next_row_number_), ComputeTimes(rows)});
    next_row_number_ += rows.row_count;
    RowListExpander expander(*plan_, output);
    sessions_->Process({&input, 1}, expander);
  }

  void Advance(int64_t watermark, size_t row_budget, OperatorOutput& output) override {
    RowListExpander expander(*plan_, output);
    size_t session_count = 0;
    do {
      sessions_->Advance(watermark, std::min(row_budget, kSessionsPerStep), expander);
      session_count += kSessionsPerStep;
    } while (std::max(session_count, expander.emitted_row_count()) < row_budget && HasDueWork(watermark));
  }

  bool HasDueWork(int64_t watermark) const override { return sessions_->HasDueWork(watermark); }
  int64_t GetOutputWatermark(int64_t watermark) const override { return sessions_->GetOutputWatermark(watermark); }

  int64_t ComputeEarliestDueTime(size_t input_index, const Batch& rows) const override {
    if (rows.row_count == 0) return kMaxWatermark;
    return sessions_->ComputeEarliestDueTime(input_index, {rows.row_count, {ComputeTimes(rows)}});
  }

  void Snapshot(StateWriter& writer) override {
    std::string header(1, kRowNumberTag);
    ByteWriter(header).Write(next_row_number_);
    writer.Add(std::numeric_limits<uint64_t>::max(), {header});  // `sessions_` numbers its blocks from 0.
    sessions_->Snapshot(writer);
  }

  void Restore(const StateBlock& block) override {
    ByteReader reader(block.header);
    if (reader.Read<char>() != kRowNumberTag) return sessions_->Restore(block);
    next_row_number_ = std::max(next_row_number_, reader.Read<uint64_t>());
  }

  OperatorMetrics GetMetrics() const override { return sessions_->GetMetrics(); }

 private:
  Batch RemoveNullTimes(const Batch& input) const {
    if (input.row_count == 0 || input.columns[plan_->assign.time_column]->nulls() == nullptr) return input;
    std::vector<uint32_t> rows = MakeRowRange(0, input.row_count);
    std::erase_if(rows, [&](uint32_t row) { return input.columns[plan_->assign.time_column]->IsNull(row); });
    return TakeRows(input, rows);
  }

  ColumnPtr ComputeTimes(const Batch& rows) const { return plan_->time_transform->Apply(rows).columns[0]; }

  std::shared_ptr<const SessionAssignPlan> plan_;
  std::unique_ptr<Operator> sessions_;
  uint64_t next_row_number_ = 0;
};

}  // namespace

OperatorFactory CompileSessionAssignOperator(const LogicalNode& node, bool emits_sort_keys) {
  const auto& assign = std::get<WindowAssignNode>(node.operation);
  const std::vector<DataType> types = GetColumnTypes(node.inputs[0]->schema);
  const TimeColumn time{TimeColumn::Kind::kEventTime,
                        MakeColumnReference(assign.time_column, types[assign.time_column]), assign.window.time_zone};
  const auto plan = std::make_shared<SessionAssignPlan>(
      SessionAssignPlan{assign, types, CreateTimeTransform({time}, {}, nullptr),
                        CompileSessionOperator({CreateRowListAggregate(node)}), emits_sort_keys});
  return [plan] { return std::make_unique<SessionAssignOperator>(plan); };
}

}  // namespace lockstep
