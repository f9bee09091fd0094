#include "native/ranking/first_arrival_filter.h"

#include "native/table_flush.h"
#include "plan/state_ttl.h"
#include "state/key_table.h"
#include "state/runs/keyed_runs.h"

namespace lockstep {
namespace {

constexpr char kRunsTag = 'r';
constexpr char kEmissionsTag = 'e';

// The expiry time of a key that has emitted without a TTL, or before the first finite clock.
constexpr int64_t kUnknownExpiryTime = kMaxWatermark;

// Invariant: a key's last emission decides its expiry time. It is in `emissions_` or in `runs_`, and `keys_` has at
// least the keys of the former.
class FirstArrivalFilter final : public SerialComputation {
 public:
  FirstArrivalFilter(const LogicalNode& node, const TimelineView& timeline, const std::shared_ptr<PageAllocator>& pages)
      : key_columns_(std::get<DeduplicateNode>(node.operation).key_columns),
        emission_types_(ListEmissionTypes(node)),
        ttl_ms_(GetStateTtl(node)),
        timeline_(timeline),
        pages_(pages),
        emissions_(emission_types_),
        runs_(pages) {}

  size_t ProcessRow(size_t /*input_index*/, const Batch& input, uint32_t row, OperatorOutput& /*output*/) override {
    LOCKSTEP_CHECK(row == arrivals_.size(), "row {} of a batch follows {} others", row, arrivals_.size());
    input_ = &input;
    arrivals_.push_back({call_count_++, GetOutputWatermark(), GetClock()});
    return 1;
  }

  size_t ProcessWatermark(int /*table_index*/, int64_t /*watermark*/, int64_t /*min_watermark*/,
                          OperatorOutput& /*output*/) override {
    ++call_count_;
    return 1;
  }

  void FinishSteps(OperatorOutput& output) override {
    if (!arrivals_.empty()) EmitFirstRows(output);
    arrivals_.clear();
    call_count_ = 0;
    if (ttl_ms_ != 0) runs_.AdvanceExpiry(GetClock());
    FlushTableIfNeeded();
  }

  int64_t GetOutputWatermark() const override { return timeline_.GetWatermark(timeline_.applied_number()); }

  void Snapshot(const std::string& header_prefix, BlockIdSequence& block_ids, StateWriter& writer) override {
    runs_.Snapshot(CreateSegmentSink(header_prefix + kRunsTag, block_ids, writer));
    emissions_.Snapshot(header_prefix + kEmissionsTag, block_ids, writer);
  }

  void Restore(ByteReader& header, const StateBlock& block) override {
    if (header.Read<char>() == kRunsTag) return runs_.Restore(header, block);
    const Batch& rows = block.rows;
    if (rows.row_count == 0) return;
    std::vector<uint32_t> slots(rows.row_count);
    keys_.FindOrInsert({{rows.columns.begin(), rows.columns.end() - 1}, rows.row_count}, slots.data());
    expiry_times_.resize(keys_.size());
    for (size_t row = 0; row < rows.row_count; ++row)
      expiry_times_[slots[row]] = rows.columns.back()->data<int64_t>()[row];
    emissions_.Append(rows.columns, MakeRowRange(0, rows.row_count));
    FlushTableIfNeeded();
  }

  OperatorMetrics GetMetrics() const override {
    return GetRunMetrics(runs_.size()) += {emissions_.size(), GetTableBytes()};
  }

 private:
  struct Arrival {
    int64_t call_index = 0;
    int64_t watermark = 0;
    int64_t clock = 0;
  };

  std::vector<DataType> ListEmissionTypes(const LogicalNode& node) const {
    std::vector<DataType> types = SelectElements(GetColumnTypes(node.schema), key_columns_);
    types.push_back({TypeKind::kBigInt});
    return types;
  }

  int64_t GetClock() const { return timeline_.GetClock(timeline_.applied_number()); }

  int64_t ComputeExpiryTime(int64_t clock) const {
    if (ttl_ms_ == 0 || clock == kMinWatermark) return kUnknownExpiryTime;
    return std::min(clock, kUnknownExpiryTime - 1 - ttl_ms_) + ttl_ms_;
  }

  size_t GetTableBytes() const {
    return keys_.GetByteSize() + emissions_.GetByteSize() + expiry_times_.capacity() * sizeof(int64_t);
  }

  // Extends `expiry_times_` to the new slots.
  void LoadExpiryTimes() {
    const size_t first_slot = expiry_times_.size();
    expiry_times_.resize(keys_.size(), kMinWatermark);
    if (runs_.IsEmpty() || first_slot == keys_.size()) return;
    EntryBuffer keys;
    keys.AddRows({keys_.size() - first_slot, keys_.ExportKeyRange(first_slot, keys_.size())}, key_columns_.size());
    runs_.ProbeKeys(CreateProbes(keys), [&](size_t index, const RunEntry& entry) {
      expiry_times_[first_slot + index] = entry.expiry_time;
    });
    runs_.ContinueMerges(keys.size());
  }

  void EmitFirstRows(OperatorOutput& output) {
    std::vector<uint32_t> slots(arrivals_.size());
    keys_.FindOrInsert({SelectElements(input_->columns, key_columns_), slots.size()}, slots.data());
    LoadExpiryTimes();
    const int64_t first_expiry_time = ComputeExpiryTime(timeline_.first_clock());
    std::vector<uint32_t> rows;
    std::vector<int64_t> new_expiry_times;
    std::vector<int64_t> watermarks;
    std::vector<int64_t> call_indexes;
    for (uint32_t row = 0; row < slots.size(); ++row) {
      const auto [call_index, watermark, clock] = arrivals_[row];
      int64_t& stored_time = expiry_times_[slots[row]];
      const int64_t expiry_time = stored_time == kUnknownExpiryTime ? first_expiry_time : stored_time;
      if (expiry_time == kUnknownExpiryTime || clock < expiry_time) continue;
      rows.push_back(row);
      new_expiry_times.push_back(stored_time = ComputeExpiryTime(clock));
      watermarks.push_back(watermark);
      call_indexes.push_back(call_index);
    }
    if (rows.empty()) return;
    Batch results = TakeRows({input_->row_count, input_->columns}, rows);
    std::vector<ColumnPtr> emissions = SelectElements(results.columns, key_columns_);
    emissions.push_back(MakeBigIntColumn(new_expiry_times));
    emissions_.Append(emissions, MakeRowRange(0, rows.size()));
    results.order = {.watermarks = MakeBigIntColumn(watermarks), .positions = MakeBigIntColumn(call_indexes)};
    output.Emit(0, std::move(results));
  }

  void FlushTableIfNeeded() {
    if (keys_.size() == 0 || !ShouldFlushTable(*pages_, GetTableBytes(), GetTableBytes() / 2)) return;
    EntryBuffer entries;
    const std::vector<ColumnPtr>& columns = emissions_.rows().columns;
    entries.AddRows({emissions_.size(), {columns.begin(), columns.end() - 1}}, key_columns_.size(), {},
                    {columns.back()->data<int64_t>(), emissions_.size()});
    keys_ = {};
    expiry_times_ = std::vector<int64_t>();
    emissions_ = RowStore(emission_types_);
    runs_.AddRun(entries);
  }

  const std::vector<int> key_columns_;
  const std::vector<DataType> emission_types_;
  const int64_t ttl_ms_;
  const TimelineView& timeline_;
  const std::shared_ptr<PageAllocator> pages_;

  KeyTable keys_;
  std::vector<int64_t> expiry_times_;  // By slot; kMinWatermark until the key has emitted.
  RowStore emissions_;                 // Since the last flush: the key and its expiry time.
  KeyedRuns runs_;

  // Since the last FinishSteps.
  const Batch* input_ = nullptr;
  std::vector<Arrival> arrivals_;  // By row of `input_`.
  int64_t call_count_ = 0;
};

}  // namespace

std::unique_ptr<SerialComputation> CreateFirstArrivalFilter(const LogicalNode& node, const TimelineView& timeline,
                                                            const std::shared_ptr<PageAllocator>& pages) {
  return std::make_unique<FirstArrivalFilter>(node, timeline, pages);
}

}  // namespace lockstep
