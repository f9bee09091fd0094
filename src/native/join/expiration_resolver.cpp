#include <algorithm>
#include <deque>
#include <set>

#include "native/join/evicting_row_queue.h"
#include "native/join/expiration_messages.h"
#include "native/join/sharded_interval_join.h"
#include "native/join/version1_join_state.h"
#include "native/serial_operator.h"
#include "native/sort_key.h"

namespace lockstep {
namespace {

constexpr char kResolverTag = 'E';
constexpr char kMessagesTag = 'M';

// As many as the serial operator had in version 0.1.0, so that its changes of watermarks keep their input index.
constexpr size_t kRowInputCount = 2;

using MessageKind = ExpirationMessage::Kind;

// A message and the one-row batch that carried it.
struct ReceivedMessage : ExpirationMessage {
  Batch row;
};

// The expired rows of one key and side that a shard has deferred.
struct DeferredRows {
  int64_t evicted_until = kMinWatermark;  // An expiry time.
  std::vector<ReceivedMessage> paddings;
};

// Replays the changes of `expiration` in canonical order. As a serial computation it only records the watermarks, and
// it passes each once all shards have reported the rows before it.
class ExpirationResolver : public SerialComputation {
 public:
  explicit ExpirationResolver(const IntervalJoinProgram& program) : program_(program) {}

  size_t ProcessRow(size_t input_index, const Batch& /*input*/, uint32_t /*row*/, OperatorOutput& /*output*/) override {
    throw InternalError("the resolver of an interval join received a row of input {}", input_index);
  }

  size_t ProcessWatermark(int /*table_index*/, int64_t /*watermark*/, int64_t min_watermark,
                          OperatorOutput& /*output*/) override {
    if (min_watermark > (next_watermarks_.empty() ? watermark_ : next_watermarks_.back()))
      next_watermarks_.push_back(min_watermark);
    return 0;
  }

  void FinishSteps(OperatorOutput& /*output*/) override {}

  int64_t GetOutputWatermark() const override { return program_.ToOutputWatermark(watermark_); }

  // The shards no longer count the padded rows that they have sent here.
  MarkerBound FindMarkerBound() override {
    int64_t limit = GetOutputWatermark();
    for (const Batch& rows : paddings_) limit = FindTimeBeforeRows(rows, limit);
    for (const auto& [key, deferred] : deferred_rows_) {
      for (const ReceivedMessage& padding : deferred.paddings) limit = FindTimeBeforeRows(padding.row, limit);
    }
    for (const auto& [watermark, messages] : messages_) {
      for (const ReceivedMessage& message : messages) {
        if (message.kind == MessageKind::kDeferredPadding) limit = FindTimeBeforeRows(message.row, limit);
      }
    }
    return {.limit = limit};
  }

  void AddMessages(const Batch& rows) {
    std::vector<uint32_t> padded_rows;
    for (uint32_t row = 0; row < rows.row_count; ++row) {
      ExpirationMessage message = DecodeExpirationMessage(GetMessage(rows, row));
      if (message.kind == MessageKind::kPadding) {
        padded_rows.push_back(row);
      } else if (message.kind == MessageKind::kEvictions) {
        AddEvictions(std::move(message));
      } else {
        messages_[GetWatermark(rows, row)].push_back({std::move(message), CopyRows(rows.columns, {&row, 1})});
      }
    }
    if (!padded_rows.empty()) paddings_.push_back(CopyRows(rows.columns, padded_rows));
  }

  bool CanAdvance(int64_t watermark) const {
    return !next_watermarks_.empty() && next_watermarks_.front() <= watermark;
  }

  // The shards have reported all rows below `watermark`, and all timers up to it.
  void Advance(int64_t watermark, OperatorOutput& output) {
    if (next_watermarks_.empty()) return;
    std::vector<int64_t> passed_watermarks = {watermark_};
    for (; CanAdvance(watermark); next_watermarks_.pop_front()) {
      RaiseWatermark(next_watermarks_.front(), output);
      passed_watermarks.push_back(watermark_);
    }
    for (const Batch& rows : std::exchange(paddings_, {})) EmitDuePaddings(rows, passed_watermarks, output);
    if (passed_watermarks.size() == 1) return;
    ApplyEvictingRows({watermark_, OrderKey{}});
    RemoveEvictedRowIds();
  }

  void Snapshot(const std::string& header_prefix, BlockIdSequence& block_ids, StateWriter& writer) override {
    std::string header = header_prefix + kExpirationTag;
    ByteWriter(header).Write(watermark_);
    ByteWriter(header).Write(expirations_);
    writer.Add(block_ids.GenerateId(), {header});
    writer.Add(block_ids.GenerateId(), {header_prefix + kResolverTag + EncodeState()});
    // A restored deferred padding is among the earliest messages, and so is deferred again before anything else
    // happens.
    std::vector<Batch> batches = paddings_;
    for (const auto& [key, deferred] : deferred_rows_)
      std::ranges::transform(deferred.paddings, std::back_inserter(batches), &ReceivedMessage::row);
    for (const auto& [watermark, messages] : messages_)
      std::ranges::transform(messages, std::back_inserter(batches), &ReceivedMessage::row);
    const Batch rows = ConcatenateBatches(batches);
    WriteBlocks(header_prefix + kMessagesTag, rows, MakeRowRange(0, rows.row_count), block_ids, writer);
  }

  void Restore(ByteReader& header, const StateBlock& block) override {
    const Batch& rows = block.rows;
    const char tag = header.Read<char>();
    if (tag == kMessagesTag) return AddMessages(rows);
    if (tag == kResolverTag) return DecodeState(header);
    watermark_ = header.Read<int64_t>();
    expirations_ = header.Read<std::array<int64_t, 2>>();
  }

  OperatorMetrics GetMetrics() const override {
    return {.state_bytes = messages_.size() * sizeof(ReceivedMessage) + next_watermarks_.size() * sizeof(int64_t)};
  }

 protected:
  // (eviction time, side, key). A key's deferred rows all have the eviction time of its current timer.
  using DeferredKey = std::tuple<int64_t, uint8_t, std::string>;

  static int64_t GetWatermark(const Batch& rows, size_t row) { return rows.columns.end()[-2]->data<int64_t>()[row]; }
  static std::string_view GetMessage(const Batch& rows, size_t row) {
    return rows.columns.back()->data<StringRef>()[row].view();
  }

  // Returns the greatest time up to `max_time` that precedes every event time in `rows`.
  int64_t FindTimeBeforeRows(const Batch& rows, int64_t max_time) const {
    size_t first_column = 0;
    for (const IntervalJoinSide& side : program_.sides) {
      const Column& times = *rows.columns[first_column + side.stored_columns[side.time_index]];
      for (size_t row = 0; row < rows.row_count; ++row) {
        if (!times.IsNull(row)) max_time = std::min(max_time, times.data<Timestamp>()[row].millis - 1);
      }
      first_column += side.stored_indexes.size();
    }
    return max_time;
  }

  void RemoveEvictedRowIds() {
    while (!matched_row_ids_.empty() && matched_row_ids_.begin()->first <= watermark_)
      matched_row_ids_.erase(matched_row_ids_.begin());
  }

  void AddEvictions(ExpirationMessage message) {
    evicting_rows_.AddRows(std::move(message.evicting_rows));
    for (const size_t side : {kLeftSide, kRightSide}) {
      for (const TimeWord times : message.fired_timers[side]) {
        LOCKSTEP_CHECK(times.GetFirstTime() > watermark_, "a timer at {} was reported after the watermark {}",
                       times.GetFirstTime(), watermark_);
        timer_times_[side].AddWord(times);
      }
    }
  }

  void RaiseWatermark(int64_t next_watermark, OperatorOutput& output) {
    while (!messages_.empty() && messages_.begin()->first < next_watermark)
      ApplyMessages(std::move(messages_.extract(messages_.begin()).mapped()), output);
    while (!deferred_rows_.empty() && std::get<0>(deferred_rows_.begin()->first) <= next_watermark)
      EmitDeferredPaddings(deferred_rows_.extract(deferred_rows_.begin()).mapped(), output);
    watermark_ = next_watermark;
    for (const size_t side : {kLeftSide, kRightSide})
      timer_times_[side].RemoveTimes(watermark_, [&](TimeWord /*times*/) { RecordEviction(side, watermark_); });
  }

  // The evictions since the last message may be recorded in any order.
  void RecordEviction(size_t side, int64_t watermark) {
    eviction_watermarks_[side] = std::max(eviction_watermarks_[side], watermark);
    expirations_[side] = program_.sides[side].GetExpiration(eviction_watermarks_[side]);
  }

  void ApplyEvictingRows(const EvictingRowQueue::Rank& end) {
    const std::array<std::optional<int64_t>, 2> watermarks = evicting_rows_.RemoveRows(end);
    for (const size_t side : {kLeftSide, kRightSide}) {
      if (watermarks[side]) RecordEviction(1 - side, *watermarks[side]);
    }
  }

  void ApplyMessages(std::vector<ReceivedMessage> messages, OperatorOutput& output) {
    std::ranges::stable_sort(messages, {}, [](const ReceivedMessage& message) {
      return std::tuple(message.order_key, message.side, message.kind);
    });
    for (ReceivedMessage& message : messages) {
      ApplyEvictingRows({watermark_, message.order_key});
      ApplyMessage(std::move(message), output);
    }
  }

  void ApplyMessage(ReceivedMessage message, OperatorOutput& output) {
    const DeferredKey key(message.eviction_time, message.side, message.key);
    if (message.kind == MessageKind::kDeferredPadding)
      return deferred_rows_[key].paddings.push_back(std::move(message));
    if (expirations_[1 - message.side] >= message.last_match_time) return;
    if (message.kind == MessageKind::kProbe) {
      RecordEviction(1 - message.side, watermark_);
      if (message.key.empty()) return;
      deferred_rows_[key].evicted_until = watermark_;
      return EmitDeferredPaddings(deferred_rows_[key], output);
    }
    const auto deferred = deferred_rows_.find(key);
    if (deferred != deferred_rows_.end() && message.expiry_time <= deferred->second.evicted_until) return;
    if (!SatisfiesCondition(message.row)) return;
    for (const std::string& row_id : message.row_ids) {
      if (!row_id.empty()) matched_row_ids_.emplace(GetRowIdEvictionTime(row_id), row_id);
    }
    EmitRows(message.row, {&watermark_, 1}, output);
  }

  bool SatisfiesCondition(const Batch& pair) const {
    const size_t left_column_count = program_.sides[kLeftSide].stored_indexes.size();
    const auto load_column = [&](size_t side, int column, std::span<const uint32_t> /*rows*/) {
      return pair.columns[side * left_column_count + column];
    };
    return program_.predicate.MatchPairs({MakeRowRange(0, 1), MakeRowRange(0, 1)}, load_column).front() != 0;
  }

  bool HasMatched(const ExpirationMessage& padding) const {
    return std::ranges::any_of(padding.row_ids, [&](const std::string& row_id) {
      return !row_id.empty() && matched_row_ids_.contains({GetRowIdEvictionTime(row_id), row_id});
    });
  }

  void EmitDeferredPaddings(DeferredRows& deferred, OperatorOutput& output) {
    for (const ReceivedMessage& padding : std::exchange(deferred.paddings, {})) {
      if (HasMatched(padding)) continue;
      EmitRows(padding.row, {&watermark_, 1}, output,
               EncodePaddingSortKey(padding.eviction_time, 1 - padding.side, padding.key, padding.expiry_time));
    }
  }

  // A row is emitted at the last of the `passed_watermarks` that does not exceed its own. No message affects a row
  // without an id, so it does not wait until the shards have finished a large advance of the watermark.
  void EmitDuePaddings(const Batch& rows, std::span<const int64_t> passed_watermarks, OperatorOutput& output) {
    std::vector<uint32_t> due_rows;
    std::vector<uint32_t> later_rows;
    for (uint32_t row = 0; row < rows.row_count; ++row) {
      const int64_t watermark = GetWatermark(rows, row);
      const bool precedes_next_watermark = !next_watermarks_.empty() && watermark < next_watermarks_.front();
      if (watermark >= watermark_ && !(precedes_next_watermark && GetMessage(rows, row).empty())) {
        later_rows.push_back(row);
      } else if (GetMessage(rows, row).empty() || !HasMatched(DecodeExpirationMessage(GetMessage(rows, row)))) {
        due_rows.push_back(row);
      }
    }
    std::ranges::sort(due_rows, {}, [&](uint32_t row) { return GetWatermark(rows, row); });
    std::vector<int64_t> watermarks(due_rows.size());
    for (size_t index = 0; index < due_rows.size(); ++index)
      watermarks[index] =
          std::ranges::upper_bound(passed_watermarks.subspan(1), GetWatermark(rows, due_rows[index]))[-1];
    if (!due_rows.empty()) EmitRows(TakeRows(rows, due_rows), watermarks, output);
    if (!later_rows.empty())
      paddings_.push_back(later_rows.size() == rows.row_count ? rows : TakeRows(rows, later_rows));
  }

  // In a chain, `rows` is one row.
  void EmitRows(Batch rows, std::span<const int64_t> watermarks, OperatorOutput& output,
                const std::string& sort_key = {}) const {
    rows.columns.resize(rows.columns.size() - 2);
    StampUnorderedResults(rows, program_.ToOutputWatermarks(watermarks), call_index_.value_or(0));
    if (call_index_) rows.order.sort_keys = MakeSortKeyColumn({&sort_key, 1});
    output.Emit(0, std::move(rows));
  }

  std::string EncodeState() const {
    ExpirationMessage evictions{MessageKind::kEvictions};
    for (const size_t side : {kLeftSide, kRightSide}) {
      timer_times_[side].VisitWords([&](TimeWord times) { evictions.fired_timers[side].push_back(times); });
    }
    evictions.evicting_rows = evicting_rows_.ListRows();
    std::string bytes;
    ByteWriter writer(bytes);
    writer.WriteString(EncodeExpirationMessage(evictions));
    writer.WriteVarint(next_watermarks_.size());
    for (const int64_t watermark : next_watermarks_) writer.Write(watermark);
    writer.WriteVarint(matched_row_ids_.size());
    for (const auto& [eviction_time, row_id] : matched_row_ids_) writer.WriteString(row_id);
    for (const auto& [deferred_key, deferred] : deferred_rows_) {
      const auto& [eviction_time, side, key] = deferred_key;
      writer.Write(eviction_time);
      writer.Write(side);
      writer.WriteString(key);
      writer.Write(deferred.evicted_until);
    }
    return bytes;
  }

  void DecodeState(ByteReader& reader) {
    AddEvictions(DecodeExpirationMessage(reader.ReadString()));
    for (uint64_t count = reader.ReadVarint(); count > 0; --count) next_watermarks_.push_back(reader.Read<int64_t>());
    for (uint64_t count = reader.ReadVarint(); count > 0; --count) {
      const std::string_view row_id = reader.ReadString();
      matched_row_ids_.emplace(GetRowIdEvictionTime(row_id), row_id);
    }
    while (!reader.remaining().empty()) {
      const DeferredKey key{reader.Read<int64_t>(), reader.Read<uint8_t>(), reader.ReadString()};
      deferred_rows_[key].evicted_until = reader.Read<int64_t>();
    }
  }

  const IntervalJoinProgram& program_;
  int64_t watermark_ = kMinWatermark;
  std::array<int64_t, 2> expirations_ = {};
  std::array<int64_t, 2> eviction_watermarks_ = {kMinWatermark, kMinWatermark};  // The greatest since the restore.
  std::map<DeferredKey, DeferredRows> deferred_rows_;
  std::set<std::pair<int64_t, std::string>> matched_row_ids_;  // With their eviction times.

  // What has not taken effect.
  std::deque<int64_t> next_watermarks_;
  std::map<int64_t, std::vector<ReceivedMessage>> messages_;  // By watermark.
  EvictingRowQueue evicting_rows_;
  std::array<TimeSet, 2> timer_times_;
  std::vector<Batch> paddings_;

  std::optional<int64_t> call_index_;  // Only in a chain.
};

// Receives messages and watermarks in canonical order, so nothing waits.
class ChainedResolver final : public ExpirationResolver {
 public:
  explicit ChainedResolver(std::shared_ptr<const IntervalJoinProgram> program)
      : ExpirationResolver(*program), owned_program_(std::move(program)) {
    call_index_ = 0;
  }

  size_t ProcessRow(size_t /*input_index*/, const Batch& input, uint32_t row, OperatorOutput& output) override {
    ApplyRestoredMessages(output);
    ReceivedMessage message{DecodeExpirationMessage(GetMessage(input, row))};
    if (message.kind < MessageKind::kProbe) message.row = CopyRows(input.columns, {&row, 1});
    if (message.kind == MessageKind::kEvictions) {
      AddEvictions(std::move(message));
    } else if (message.kind != MessageKind::kPadding) {
      ApplyMessage(std::move(message), output);
    } else if (!HasMatched(message)) {
      EmitRows(message.row, {&watermark_, 1}, output);
    }
    ++*call_index_;
    return 1;
  }

  size_t ProcessWatermark(int /*table_index*/, int64_t /*watermark*/, int64_t min_watermark,
                          OperatorOutput& output) override {
    ApplyRestoredMessages(output);
    RaiseWatermark(min_watermark, output);
    RemoveEvictedRowIds();
    ++*call_index_;
    return 0;
  }

  void FinishSteps(OperatorOutput& /*output*/) override { call_index_ = 0; }

 private:
  // They are deferred paddings, and emit nothing.
  void ApplyRestoredMessages(OperatorOutput& output) {
    while (!messages_.empty()) ApplyMessages(std::move(messages_.extract(messages_.begin()).mapped()), output);
  }

  std::shared_ptr<const IntervalJoinProgram> owned_program_;
};

class ResolverOperator final : public Operator {
 public:
  ResolverOperator(std::shared_ptr<const IntervalJoinProgram> program, const std::map<int, int>& partition_counts)
      : program_(std::move(program)) {
    auto resolver = std::make_unique<ExpirationResolver>(*program_);
    resolver_ = resolver.get();
    serial_operator_ = CreateSerialOperator(std::move(resolver), kRowInputCount, partition_counts);
  }

  void Process(std::span<const Batch> inputs, OperatorOutput& output) override {
    resolver_->AddMessages(inputs.front());
    serial_operator_->Process(std::array<Batch, kRowInputCount + 1>{Batch{}, Batch{}, inputs.back()}, output);
  }

  // `watermark` is the shards' output watermark, which already lags.
  void Advance(int64_t watermark, size_t row_budget, OperatorOutput& output) override {
    serial_operator_->Advance(program_->ToInputWatermark(watermark), std::max<size_t>(row_budget, 1), output);
    resolver_->Advance(program_->ToInputWatermark(watermark), output);
  }

  bool HasDueWork(int64_t watermark) const override {
    const int64_t input_watermark = program_->ToInputWatermark(watermark);
    return serial_operator_->HasDueWork(input_watermark) || resolver_->CanAdvance(input_watermark);
  }

  int64_t GetOutputWatermark(int64_t watermark) const override {
    return serial_operator_->GetOutputWatermark(watermark);
  }
  MarkerBound FindMarkerBound(int64_t /*watermark*/) override { return resolver_->FindMarkerBound(); }
  void Snapshot(StateWriter& writer) override { serial_operator_->Snapshot(writer); }
  void Restore(const StateBlock& block) override { serial_operator_->Restore(block); }
  OperatorMetrics GetMetrics() const override { return serial_operator_->GetMetrics(); }

 private:
  std::shared_ptr<const IntervalJoinProgram> program_;
  std::unique_ptr<Operator> serial_operator_;
  ExpirationResolver* resolver_;  // Owned by `serial_operator_`.
};

}  // namespace

std::unique_ptr<Operator> CreateExpirationResolver(std::shared_ptr<const IntervalJoinProgram> program,
                                                   const std::map<int, int>& partition_counts) {
  return std::make_unique<ResolverOperator>(std::move(program), partition_counts);
}

std::unique_ptr<SerialComputation> CreateChainedResolver(std::shared_ptr<const IntervalJoinProgram> program) {
  return std::make_unique<ChainedResolver>(std::move(program));
}

std::optional<StateBlock> ConvertBlockForResolver(const StateBlock& block) {
  const bool has_keyed_rows = block.header.front() == kVersion1PendingRowsTag
                                  ? block.header.at(1) != kRowInputCount
                                  : block.header.front() == kVersion1JoinTag && block.header.at(1) != kExpirationTag;
  return has_keyed_rows ? std::nullopt : std::optional(block);
}

}  // namespace lockstep
