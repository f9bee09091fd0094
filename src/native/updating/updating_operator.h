#pragma once

#include "native/updating/record_table.h"
#include "plan/logical_plan.h"

// The native operators of plan/updating_results.h. They merge the changes of each key, and emit its current rows in
// Flush and before it leaves their table. Their state is in `pages`. With a TTL they are the root of a chain,
// whose `timeline` outlives them. The last input column then has the rows' clocks, which span less than the TTL.
namespace lockstep {

class TimelineView;

enum class ChangeEmission {
  kMerged,
  kEachChange,  // The rows after each input row, for a consumer that can skip a key's last change.
};

std::unique_ptr<Operator> CreateGroupAggregateOperator(const LogicalNode& node,
                                                       const std::shared_ptr<PageAllocator>& pages,
                                                       const TimelineView* timeline, ChangeEmission emission);

// It needs ordered input.
std::unique_ptr<Operator> CreateTopNOperator(const LogicalNode& node, const std::shared_ptr<PageAllocator>& pages,
                                             const TimelineView* timeline, ChangeEmission emission);

// Their base: an operator without timers, and with one record for each key.
class UpdatingOperator : public Operator {
 public:
  UpdatingOperator(std::shared_ptr<const RecordCodec> codec, const auto& operation, const Schema& input,
                   const std::shared_ptr<PageAllocator>& pages, const TimelineView* timeline, ChangeEmission emission)
      : key_columns_(operation.key_columns),
        key_types_(SelectElements(GetColumnTypes(input), key_columns_)),
        emission_(emission),
        timeline_(timeline),
        expiry_{operation.state_ttl_ms.value_or(0)},
        table_(std::move(codec), key_columns_.size(), key_columns_.size(), /*table_id=*/0, pages, expiry_) {}

  void Advance(int64_t watermark, size_t row_budget, OperatorOutput& output) final;
  bool HasDueWork(int64_t /*watermark*/) const final { return rewrite_hash_.has_value(); }
  int64_t GetOutputWatermark(int64_t watermark) const final { return rewrite_hash_ ? kMinWatermark : watermark; }
  void RewriteResults() final { StartRewrite(0); }
  void Snapshot(StateWriter& writer) final;
  void Restore(const StateBlock& block) final;
  OperatorMetrics GetMetrics() const final;

 protected:
  using ChunkVisitor = absl::FunctionRef<void(size_t first_row, std::span<uint32_t> slots, std::span<char*> records)>;

  // Calls `visit` with the slots and records of the rows of `input`, for up to kChunkRowCount rows at a time.
  void VisitChunks(const Batch& input, OperatorOutput& output, ChunkVisitor visit);

  // From now on, also after a restore, no key repeats within a chunk. The subclass can then see each change of a
  // record.
  void ExposeEachChange() { exposes_each_change_ = true; }
  bool exposes_each_change() const { return exposes_each_change_; }

  // Makes the next Flush emit all rows of the pending `records`, and not only those that have changed.
  virtual void MarkRowsUnemitted(std::span<char* const> /*records*/) {}

  RecordTable& table() { return table_; }
  const StateExpiry& expiry() const { return expiry_; }

  // Returns nullptr without a TTL.
  const int64_t* FindClocks(const Batch& input) const;

  // Makes a table with the next id a part of the state.
  void AddTable(RecordTable& table) { tables_.push_back(&table); }

 private:
  void LimitTable(OperatorOutput& output);
  void StartRewrite(uint64_t first_hash);
  void ContinueRewrite(size_t row_budget, OperatorOutput& output);

  const std::vector<int> key_columns_;
  const std::vector<DataType> key_types_;
  const ChangeEmission emission_;
  const TimelineView* timeline_;
  StateExpiry expiry_;
  RecordTable table_;
  std::vector<RecordTable*> tables_ = {&table_};  // By id.
  // During RewriteResults: the keys from this hash on have yet to be emitted. A key may be emitted again after a
  // rescale, which an upsert tolerates.
  std::optional<uint64_t> rewrite_hash_;
  bool has_unflushed_restored_keys_ = false;  // The rewrite scans only the runs.
  bool exposes_each_change_ = false;
};

}  // namespace lockstep
