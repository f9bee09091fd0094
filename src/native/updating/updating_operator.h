#pragma once

#include "native/updating/record_table.h"
#include "plan/logical_plan.h"

// The native operators of plan/updating_results.h. They merge the changes of each key, and emit its current rows in
// Flush and before it leaves their table. Their state is in `pages`.
namespace lockstep {

std::unique_ptr<Operator> CreateGroupAggregateOperator(const LogicalNode& node,
                                                       const std::shared_ptr<PageAllocator>& pages);

// It needs ordered input.
std::unique_ptr<Operator> CreateTopNOperator(const LogicalNode& node, const std::shared_ptr<PageAllocator>& pages);

// Their base: an operator without timers, and with one record for each key.
class UpdatingOperator : public Operator {
 public:
  UpdatingOperator(std::shared_ptr<const RecordCodec> codec, std::vector<int> key_columns,
                   const std::shared_ptr<PageAllocator>& pages)
      : key_columns_(std::move(key_columns)),
        table_(std::move(codec), key_columns_.size(), key_columns_.size(), /*table_id=*/0, pages) {}

  void Advance(int64_t /*watermark*/, size_t /*row_budget*/, OperatorOutput& output) override { LimitTable(output); }
  bool HasDueWork(int64_t /*watermark*/) const final { return false; }
  int64_t GetOutputWatermark(int64_t watermark) const final { return watermark; }
  void Snapshot(StateWriter& writer) override { table_.Snapshot(writer); }
  void Restore(const StateBlock& block) override { table_.Restore(block); }
  OperatorMetrics GetMetrics() const override { return table_.GetMetrics(); }

 protected:
  using ChunkVisitor = absl::FunctionRef<void(size_t first_row, std::span<uint32_t> slots, std::span<char*> records)>;

  // Calls `visit` with the slots and records of the rows of `input`, for up to kChunkRowCount rows at a time.
  void VisitChunks(const Batch& input, OperatorOutput& output, ChunkVisitor visit);

  RecordTable& table() { return table_; }

 private:
  void LimitTable(OperatorOutput& output);

  const std::vector<int> key_columns_;
  RecordTable table_;
};

}  // namespace lockstep
