#include "native/serial_operator.h"

#include <algorithm>
#include <deque>
#include <numeric>

#include "native/reordering_operator.h"
#include "native/sort_key.h"
#include "native/table_watermark.h"
#include "native/watermark_tree.h"

namespace lockstep {
namespace {

// The first byte of a block's header.
constexpr char kWatermarksTag = 'w';
constexpr char kPendingRowsTag = 'p';
constexpr char kComputationTag = 'c';

constexpr size_t kOrderKeyColumnCount = 3;

// Returns the rows with their order key in the last three columns.
Batch FlattenOrderKeys(const Batch& batch) {
  LOCKSTEP_CHECK(batch.order.positions, "a batch of {} rows has no order keys", batch.row_count);
  Batch flattened{batch.row_count, batch.columns};
  flattened.columns.insert(flattened.columns.end(),
                           {batch.order.GetRanks(), batch.order.partition_ids, batch.order.positions});
  return flattened;
}

// Returns the rows of timers with their fire time in each column of the order key.
Batch StampFireTimes(Batch rows) {
  std::vector<int64_t> fire_times(rows.row_count);
  const auto* sort_keys = rows.order.sort_keys->data<StringRef>();
  for (size_t row = 0; row < rows.row_count; ++row) fire_times[row] = DecodeFireTime(sort_keys[row].view());
  const ColumnPtr column = MakeBigIntColumn(fire_times);
  rows.order = {column, column, column};
  return rows;
}

// The rows of one input that have not taken effect. They wait here, instead of their results, because a join's output
// can be far larger than its input.
class PendingRows {
 public:
  void AddRows(const Batch& flattened_rows) {
    Batch rows = CopyRows(flattened_rows.columns, MakeRowRange(0, flattened_rows.row_count));
    const size_t column_count = rows.columns.size() - kOrderKeyColumnCount;
    rows.order = {rows.columns[column_count], rows.columns[column_count + 1], rows.columns[column_count + 2]};
    rows.columns.resize(column_count);
    byte_size_ += byte_sizes_.emplace_back(rows.ComputeByteSize());
    batches_.push_back(std::move(rows));
    LoadOrderKey();
  }

  void RemoveRow() {
    if (++row_ == batch().row_count) {
      byte_size_ -= byte_sizes_.front();
      byte_sizes_.pop_front();
      batches_.pop_front();
      row_ = 0;
    }
    if (!IsEmpty()) LoadOrderKey();
  }

  void Snapshot(const std::string& header, BlockIdSequence& block_ids, StateWriter& writer) const {
    for (const Batch& rows : batches_) {
      const std::vector<uint32_t> remaining_rows = MakeRowRange(&rows == &batch() ? row_ : 0, rows.row_count);
      WriteBlocks(header, FlattenOrderKeys(rows), remaining_rows, block_ids, writer);
    }
  }

  bool IsEmpty() const { return batches_.empty(); }
  size_t byte_size() const { return byte_size_; }

  // The next row.
  const Batch& batch() const { return batches_.front(); }
  uint32_t row() const { return row_; }
  const OrderKey& order_key() const { return order_key_; }

 private:
  void LoadOrderKey() {
    const RowOrder& order = batch().order;
    order_key_ = {order.watermarks->data<int64_t>()[row_], order.partition_ids->data<int64_t>()[row_],
                  order.positions->data<int64_t>()[row_]};
  }

  std::deque<Batch> batches_;
  std::deque<size_t> byte_sizes_;
  uint32_t row_ = 0;
  OrderKey order_key_;
  size_t byte_size_ = 0;
};

// Completes the order keys of the computation's rows.
class StampingOutput final : public OperatorOutput {
 public:
  StampingOutput(OperatorOutput& output, int64_t& next_position, std::span<PendingRows* const> timer_inputs)
      : output_(output), next_position_(next_position), timer_inputs_(timer_inputs) {}

  void Emit(int output_index, Batch rows) override {
    StampSerialOrderKeys(rows, next_position_);
    output_.Emit(output_index, std::move(rows));
  }

  void ReportLateRows(int output_index, const Batch& input, std::span<const uint32_t> rows,
                      Lateness lateness) override {
    // The order key of a timer's row has its fire time, and identifies no record.
    const bool is_from_timers = std::ranges::any_of(
        timer_inputs_, [&](const PendingRows* pending) { return !pending->IsEmpty() && &pending->batch() == &input; });
    output_.ReportLateRows(output_index, is_from_timers ? Batch{input.row_count, input.columns} : input, rows,
                           lateness);
  }

 private:
  OperatorOutput& output_;
  int64_t& next_position_;
  std::span<PendingRows* const> timer_inputs_;
};

class SerialOperator final : public Operator {
 public:
  SerialOperator(std::unique_ptr<SerialComputation> computation, size_t row_input_count,
                 const std::map<int, int>& partition_counts, const std::vector<size_t>& timer_input_indexes)
      : computation_(std::move(computation)), inputs_(row_input_count + 1) {
    for (size_t index = 0; index < inputs_.size(); ++index) {
      (std::ranges::binary_search(timer_input_indexes, index) ? timer_inputs_ : table_inputs_)
          .push_back(&inputs_[index]);
    }
    for (const auto& [table_index, count] : partition_counts) {
      tables_.push_back({table_index, TableWatermark(count), static_cast<size_t>(count)});
    }
  }

  void Process(std::span<const Batch> inputs, OperatorOutput& /*output*/) override {
    for (size_t index = 0; index < inputs.size(); ++index) {
      const Batch& input = inputs[index];
      if (input.row_count == 0) continue;
      inputs_[index].AddRows(FlattenOrderKeys(input.order.sort_keys ? StampFireTimes(input) : input));
    }
    if (AwaitsNewPartition()) JoinNewPartitions(inputs.back());
  }

  void Advance(int64_t watermark, size_t row_budget, OperatorOutput& output) override {
    if (AwaitsNewPartition()) return;
    StampingOutput stamping_output(output, next_position_, timer_inputs_);
    size_t work_count = 0;
    for (Table& table : tables_) work_count += PublishWatermark(table, watermark, row_budget, stamping_output);
    for (bool is_first = true; is_first || work_count < row_budget; is_first = false) {
      PendingRows* input = FindNextInput();
      if (input == nullptr || IsAhead(watermark) || AwaitsTimerRows()) break;
      if (input == &inputs_.back()) {
        work_count += ProcessWatermarkChange(*input, watermark, row_budget, stamping_output);
        input->RemoveRow();
      } else {
        work_count += ProcessNextRow(*input, stamping_output);
      }
    }
    computation_->FinishSteps(stamping_output);
  }

  bool HasDueWork(int64_t watermark) const override {
    if (AwaitsNewPartition()) return false;
    if (AwaitsTimerRows()) return tables_.front().partitions.GetMinimum() <= watermark;
    // A table without partitions has ended although no row says so.
    return std::ranges::any_of(tables_, &Table::HasUnpublishedWatermark) ||
           (!IsAhead(watermark) && !std::ranges::all_of(table_inputs_, &PendingRows::IsEmpty));
  }

  int64_t GetOutputWatermark(int64_t watermark) const override {
    return std::min(watermark, computation_->GetOutputWatermark());
  }

  MarkerBound FindMarkerBound(int64_t /*watermark*/) override { return computation_->FindMarkerBound(); }

  void Snapshot(StateWriter& writer) override {
    writer.Add(block_ids_.GenerateId(), {EncodeWatermarks()});
    for (size_t index = 0; index < inputs_.size(); ++index) {
      std::string header(1, kPendingRowsTag);
      ByteWriter(header).WriteVarint(index);
      inputs_[index].Snapshot(header, block_ids_, writer);
    }
    computation_->Snapshot({kComputationTag}, block_ids_, writer);
  }

  void Restore(const StateBlock& block) override {
    ByteReader header(block.header);
    const char tag = header.Read<char>();
    if (tag == kWatermarksTag) {
      DecodeWatermarks(header);
    } else if (tag == kPendingRowsTag) {
      inputs_.at(header.ReadVarint()).AddRows(block.rows);
    } else {
      computation_->Restore(header, block);
    }
  }

  OperatorMetrics GetMetrics() const override {
    OperatorMetrics metrics = computation_->GetMetrics();
    for (const PendingRows& input : inputs_) metrics.state_bytes += input.byte_size();
    return metrics;
  }

 private:
  struct Table {
    int table_index = 0;
    TableWatermark partitions;
    size_t joined_partition_count = 0;  // The others have appeared since the snapshot and have no watermark yet.
    int64_t watermark = kMinWatermark;  // As the computation knows it.

    bool HasUnpublishedWatermark() const { return partitions.GetMinimum() > watermark; }
  };

  // In the canonical order a new partition's first override precedes every row. So the rows that a snapshot left
  // pending must not be processed before it, or the partition would hold the table's watermark while they are.
  bool AwaitsNewPartition() const {
    return std::ranges::any_of(tables_, [](const Table& table) {
      return table.joined_partition_count < table.partitions.partition_count() && table.watermark != kMaxWatermark;
    });
  }

  void JoinNewPartitions(const Batch& watermark_changes) {
    for (size_t row = 0; row < watermark_changes.row_count; ++row) {
      const int64_t partition_id = watermark_changes.columns[0]->data<int64_t>()[row];
      Table& table = FindTable(partition_id);
      if (static_cast<size_t>(GetPartitionIndex(partition_id)) != table.joined_partition_count) continue;
      table.partitions.SetWatermark(table.joined_partition_count++, watermark_changes.columns[1]->data<int64_t>()[row]);
    }
  }

  Table& FindTable(int64_t partition_id) {
    const auto table = std::ranges::find(tables_, GetTableIndex(partition_id), &Table::table_index);
    LOCKSTEP_CHECK(table != tables_.end(), "partition id {} belongs to no input table", partition_id);
    return *table;
  }

  // A table's last row can raise its watermark beyond the cut. The step after it waits, so that no emitted row has a
  // watermark that its consumer has not been promised.
  bool IsAhead(int64_t watermark) const { return min_watermark_ > watermark; }

  // The watermark has risen, and the rows that it fires must precede it and every later step.
  bool AwaitsTimerRows() const { return !timer_inputs_.empty() && tables_.front().HasUnpublishedWatermark(); }

  PendingRows* FindNextInput() {
    PendingRows* next_input = nullptr;
    for (PendingRows* input : table_inputs_) {
      if (!input->IsEmpty() && (next_input == nullptr || input->order_key() < next_input->order_key())) {
        next_input = input;
      }
    }
    return next_input;
  }

  size_t ProcessNextRow(PendingRows& input, OperatorOutput& output) {
    const size_t work_count = computation_->ProcessRow(&input - inputs_.data(), input.batch(), input.row(), output);
    input.RemoveRow();
    return work_count;
  }

  // The columns are those of SourceStep::kWatermarkOutput.
  size_t ProcessWatermarkChange(const PendingRows& changes, int64_t input_watermark, size_t row_budget,
                                OperatorOutput& output) {
    const std::vector<ColumnPtr>& columns = changes.batch().columns;
    const auto get_field = [&](size_t column) { return columns[column]->data<int64_t>()[changes.row()]; };
    const bool is_append_order = columns.size() > 2;
    Table& table = FindTable(get_field(0));
    if (is_append_order && get_field(2) <= kMaxTickIndex) {
      computation_->ProcessTick(table.table_index, DecodeTick(get_field(2), get_field(3)), output);
      return 0;
    }
    if (is_append_order && table.partitions.partition_count() != 1) {  // The snapshot was taken in watermark order.
      table.partitions = TableWatermark(1);
      table.joined_partition_count = 1;
    }
    table.partitions.SetWatermark(GetPartitionIndex(get_field(0)), get_field(1));
    if (!is_append_order || get_field(2) < 0) return PublishWatermark(table, input_watermark, row_budget, output);
    table.watermark = std::max(table.watermark, get_field(1));
    UpdateMinWatermark();
    return computation_->ProcessScanWatermark(get_field(2), get_field(3), min_watermark_, output);
  }

  // With timer inputs it does nothing until `input_watermark` shows that all their due rows have arrived, and it stops
  // among those rows after `row_budget`.
  size_t PublishWatermark(Table& table, int64_t input_watermark, size_t row_budget, OperatorOutput& output) {
    const int64_t new_watermark = table.partitions.GetMinimum();
    if (new_watermark <= table.watermark || (!timer_inputs_.empty() && new_watermark > input_watermark)) return 0;
    size_t work_count = 0;
    for (PendingRows* input : timer_inputs_) {
      while (!input->IsEmpty() && input->order_key().rank <= new_watermark) {
        if (work_count > row_budget) return work_count;
        work_count += ProcessNextRow(*input, output);
      }
    }
    table.watermark = new_watermark;
    UpdateMinWatermark();
    return work_count + computation_->ProcessWatermark(table.table_index, table.watermark, min_watermark_, output);
  }

  void UpdateMinWatermark() { min_watermark_ = std::ranges::min_element(tables_, {}, &Table::watermark)->watermark; }

  std::string EncodeWatermarks() const {
    std::string header(1, kWatermarksTag);
    ByteWriter writer(header);
    writer.Write(next_position_);
    for (const Table& table : tables_) {
      writer.Write(table.watermark);
      writer.WriteVarint(table.joined_partition_count);
      for (size_t index = 0; index < table.joined_partition_count; ++index) {
        writer.Write(table.partitions.GetPartitionWatermark(index));
      }
    }
    return header;
  }

  void DecodeWatermarks(ByteReader& reader) {
    next_position_ = reader.Read<int64_t>();
    for (Table& table : tables_) {
      table.watermark = reader.Read<int64_t>();
      table.joined_partition_count = reader.ReadVarint();
      for (size_t index = 0; index < table.joined_partition_count; ++index) {
        table.partitions.SetWatermark(index, reader.Read<int64_t>());
      }
    }
    UpdateMinWatermark();
  }

  std::unique_ptr<SerialComputation> computation_;
  std::vector<PendingRows> inputs_;  // The last one has the changes of watermarks.
  std::vector<PendingRows*> table_inputs_;
  std::vector<PendingRows*> timer_inputs_;
  std::vector<Table> tables_;
  int64_t min_watermark_ = kMinWatermark;
  int64_t next_position_ = 0;
  BlockIdSequence block_ids_;
};

}  // namespace

void StampSerialOrderKeys(Batch& rows, int64_t& next_position) {
  std::vector<int64_t> values(rows.row_count, -1);
  rows.order.partition_ids = MakeBigIntColumn(values);
  std::iota(values.begin(), values.end(), next_position);
  rows.order.positions = MakeBigIntColumn(values);
  next_position += std::ssize(values);
}

std::unique_ptr<Operator> CreateSerialOperator(std::unique_ptr<SerialComputation> computation, size_t row_input_count,
                                               const std::map<int, int>& partition_counts,
                                               const std::vector<size_t>& timer_input_indexes) {
  auto serial_operator =
      std::make_unique<SerialOperator>(std::move(computation), row_input_count, partition_counts, timer_input_indexes);
  if (timer_input_indexes.empty()) return serial_operator;
  return CreateReorderingOperator(std::move(serial_operator), std::vector<std::vector<int>>(row_input_count + 1),
                                  /*keeps_sort_keys=*/true);
}

}  // namespace lockstep
