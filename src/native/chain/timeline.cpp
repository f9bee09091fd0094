#include "native/chain/timeline.h"

#include <algorithm>

#include "native/chain/row_rank.h"
#include "native/row_store.h"
#include "native/table_watermark.h"

namespace lockstep {
namespace {

Batch MakeIntegerRow(std::initializer_list<int64_t> fields) {
  Batch row{.row_count = 1};
  for (const int64_t& field : fields) row.columns.push_back(MakeBigIntColumn({&field, 1}));
  return row;
}

class LastCauseTransform final : public Transform {
 public:
  Batch Apply(const Batch& input) const override {
    Cause last;
    for (size_t row = 0; row < input.row_count; ++row) last = std::max(last, GetRecordCause(input.order, row));
    return MakeIntegerRow({last.kind, last.order_key.rank, last.order_key.partition_id, last.order_key.position});
  }
};

class DiscardingTransform final : public Transform {
 public:
  Batch Apply(const Batch& /*input*/) const override { return {}; }
};

class TimelineOperator final : public Operator {
 public:
  TimelineOperator(std::vector<WatermarkNode> nodes, const std::map<int, int>& partition_counts)
      : tree_(std::move(nodes)),
        clocks_(tree_.nodes().size()),
        entry_columns_(kFirstWatermarkColumn + 2 * tree_.nodes().size()) {
    for (const auto& [table_index, count] : partition_counts) tables_.try_emplace(table_index, count);
  }

  void Process(std::span<const Batch> inputs, OperatorOutput& output) override {
    EndEmptyTables();
    for (size_t row = 0; row < inputs[0].row_count; ++row) ApplyChange(inputs[0], row);
    for (size_t row = 0; row < inputs[1].row_count; ++row) cause_ = std::max(cause_, ReadCause(inputs[1].columns, row));
    if (inputs[1].row_count != 0) AddEntry();
    EmitEntries(output);
  }

  void Advance(int64_t /*watermark*/, size_t /*row_budget*/, OperatorOutput& output) override {
    EndEmptyTables();
    EmitEntries(output);
  }

  bool HasDueWork(int64_t /*watermark*/) const override { return !has_started_; }
  int64_t GetOutputWatermark(int64_t /*watermark*/) const override { return kMaxWatermark; }

  void Snapshot(StateWriter& writer) override {
    std::string header;
    ByteWriter bytes(header);
    bytes.Write<uint8_t>(kHasClockStatesFlag | (has_started_ ? kHasStartedFlag : 0));
    bytes.Write(next_entry_number_);
    for (const TtlClock& clock : clocks_) bytes.Write(clock.GetState());
    bytes.Write(cause_.kind);
    bytes.Write(cause_.order_key);
    for (const auto& [table_index, partitions] : tables_) {
      bytes.WriteVarint(partitions.partition_count());
      for (size_t index = 0; index < partitions.partition_count(); ++index)
        bytes.Write(partitions.GetPartitionWatermark(index));
    }
    tree_.WriteFloors(bytes);
    writer.Add(0, {std::move(header)});
  }

  void Restore(const StateBlock& block) override {
    ByteReader reader(block.header);
    const auto flags = reader.Read<uint8_t>();
    has_started_ = (flags & kHasStartedFlag) != 0;
    next_entry_number_ = reader.Read<int64_t>();
    for (TtlClock& clock : clocks_) {
      if ((flags & kHasClockStatesFlag) != 0) {
        clock = TtlClock(reader.Read<TtlClock::State>());
      } else if (const auto tick_ms = reader.Read<int64_t>(); tick_ms != kMinWatermark) {
        clock = TtlClock::CreateFromLegacyTick(tick_ms);
      }
    }
    cause_ = {reader.Read<Cause::Kind>(), reader.Read<OrderKey>()};
    for (auto& [table_index, partitions] : tables_) {
      for (size_t index = 0, count = reader.ReadVarint(); index < count; ++index)
        partitions.SetWatermark(index, reader.Read<int64_t>());
    }
    tree_.ReadFloors(reader);
  }

  OperatorMetrics GetMetrics() const override { return {}; }

 private:
  static constexpr uint8_t kHasStartedFlag = 1;
  static constexpr uint8_t kHasClockStatesFlag = 2;  // Clear up to release 0.4.0.

  // A table without partitions has ended although no change says so.
  void EndEmptyTables() {
    if (std::exchange(has_started_, true)) return;
    for (const auto& [table_index, partitions] : tables_) RaiseScans(table_index, partitions.GetMinimum());
  }

  void ApplyChange(const Batch& changes, size_t row) {
    const auto get_field = [&](size_t column) { return changes.columns[column]->data<int64_t>()[row]; };
    const bool is_append_order = changes.columns.size() > 2;
    // The first override of a new partition has the least order key.
    cause_ = std::max(cause_, {is_append_order ? Cause::kAppendOrderRecord : Cause::kWatermarkOrderRecord,
                               GetRecordCause(changes.order, row).order_key});
    const int table_index = GetTableIndex(get_field(0));
    if (!is_append_order) {
      TableWatermark& partitions = tables_.at(table_index);
      partitions.SetWatermark(GetPartitionIndex(get_field(0)), get_field(1));
      RaiseScans(table_index, partitions.GetMinimum());
    } else if (get_field(2) <= kMaxTickIndex) {
      ApplyTick(table_index, DecodeTick(get_field(2), get_field(3)));
    } else if (get_field(2) < 0) {
      RaiseScans(table_index, get_field(1));
    } else if (tree_.RaiseFloor(get_field(2), get_field(3))) {
      AddEntry();
    }
  }

  void RaiseScans(int table_index, int64_t watermark) {
    for (size_t index = 0; tree_.nodes()[index].input_indexes.empty(); ++index) {
      if (tree_.nodes()[index].table_indexes.front() == table_index && tree_.RaiseFloor(index, watermark)) AddEntry();
    }
  }

  void ApplyTick(int table_index, const ClockTick& tick) {
    bool has_changed = false;
    for (size_t index = 0; index < clocks_.size(); ++index) {
      if (!std::ranges::binary_search(tree_.nodes()[index].table_indexes, table_index)) continue;
      const int64_t old_clock = GetClock(index);
      clocks_[index].ApplyTick(tick, tree_.GetWatermark(index));
      has_changed |= GetClock(index) != old_clock;
    }
    if (has_changed) AddEntry();
  }

  int64_t GetClock(size_t node_index) const { return clocks_[node_index].GetTime(tree_.GetWatermark(node_index)); }

  void AddEntry() {
    const auto& [rank, partition_id, position] = cause_.order_key;
    auto column = entry_columns_.begin();
    for (const int64_t field : {next_entry_number_++, int64_t{cause_.kind}, rank, partition_id, position})
      column++->push_back(field);
    for (size_t index = 0; index < tree_.nodes().size(); ++index) {
      column++->push_back(tree_.GetWatermark(index));
      column++->push_back(GetClock(index));
    }
  }

  void EmitEntries(OperatorOutput& output) {
    Batch entries{.row_count = entry_columns_.front().size()};
    if (entries.row_count == 0) return;
    for (std::vector<int64_t>& column : entry_columns_)
      entries.columns.push_back(MakeBigIntColumn(std::exchange(column, {})));
    output.Emit(0, std::move(entries));
  }

  WatermarkTree tree_;
  std::map<int, TableWatermark> tables_;  // By table index. Only for watermark order.
  bool has_started_ = false;
  int64_t next_entry_number_ = 0;
  std::vector<TtlClock> clocks_;  // By node index.
  Cause cause_;                   // The greatest so far.
  std::vector<std::vector<int64_t>> entry_columns_;
};

class ProgressReporter final : public Operator {
 public:
  explicit ProgressReporter(size_t producer_index) : producer_index_(static_cast<int64_t>(producer_index)) {}

  void Process(std::span<const Batch> /*inputs*/, OperatorOutput& /*output*/) override {}

  void Advance(int64_t watermark, size_t /*row_budget*/, OperatorOutput& output) override {
    if (!HasDueWork(watermark)) return;
    reported_watermark_ = watermark;
    output.Emit(0, MakeIntegerRow({producer_index_, watermark}));
  }

  bool HasDueWork(int64_t watermark) const override { return watermark > reported_watermark_; }
  int64_t GetOutputWatermark(int64_t /*watermark*/) const override { return kMaxWatermark; }

  void Snapshot(StateWriter& writer) override {
    std::string header;
    ByteWriter(header).Write(reported_watermark_);
    writer.Add(0, {std::move(header)});
  }

  void Restore(const StateBlock& block) override { reported_watermark_ = ByteReader(block.header).Read<int64_t>(); }
  OperatorMetrics GetMetrics() const override { return {}; }

 private:
  int64_t producer_index_;
  int64_t reported_watermark_ = kMinWatermark;
};

}  // namespace

std::shared_ptr<const Transform> CreateLastCauseTransform() { return std::make_shared<LastCauseTransform>(); }

std::unique_ptr<Operator> CreateTimelineOperator(std::vector<WatermarkNode> nodes,
                                                 const std::map<int, int>& partition_counts) {
  return std::make_unique<TimelineOperator>(std::move(nodes), partition_counts);
}

std::shared_ptr<const Transform> CreateDiscardingTransform() { return std::make_shared<DiscardingTransform>(); }

std::unique_ptr<Operator> CreateProgressReporter(size_t producer_index) {
  return std::make_unique<ProgressReporter>(producer_index);
}

}  // namespace lockstep
