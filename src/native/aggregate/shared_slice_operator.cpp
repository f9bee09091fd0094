#include "native/aggregate/shared_slice_operator.h"

#include <algorithm>

#include "native/aggregate/slice_operator.h"

namespace lockstep {
namespace {

class MemberOutput final : public OperatorOutput {
 public:
  MemberOutput(OperatorOutput& output, size_t member_index) : output_(output), member_index_(member_index) {}

  void Emit(int /*output_index*/, Batch rows) override { output_.Emit(member_index_, std::move(rows)); }

  void ReportLateRows(int /*output_index*/, const Batch& input, std::span<const uint32_t> rows,
                      Lateness lateness) override {
    output_.ReportLateRows(member_index_, input, rows, lateness);
  }

 private:
  OperatorOutput& output_;
  int member_index_;
};

// Interleaves the members' block ids, and puts the member's id before each header.
class MemberStateWriter final : public StateWriter {
 public:
  MemberStateWriter(StateWriter& writer, uint64_t member_id, size_t member_index, size_t member_count)
      : writer_(writer), member_index_(member_index), member_count_(member_count) {
    ByteWriter(header_prefix_).Write(member_id);
  }

  bool Reuse(uint64_t block_id) override { return writer_.Reuse(InterleaveId(block_id)); }
  bool ReuseRestored(uint64_t restored_id) override { return writer_.ReuseRestored(restored_id); }

  void Add(uint64_t block_id, StateBlock block) override {
    writer_.Add(InterleaveId(block_id), AddPrefix(header_prefix_, std::move(block)));
  }

  void AddDeferred(uint64_t block_id, const std::function<StateBlock()>& create_block) override {
    writer_.AddDeferred(InterleaveId(block_id),
                        [prefix = header_prefix_, create_block] { return AddPrefix(prefix, create_block()); });
  }

 private:
  uint64_t InterleaveId(uint64_t block_id) const { return block_id * member_count_ + member_index_; }

  static StateBlock AddPrefix(const std::string& prefix, StateBlock block) {
    block.header.insert(0, prefix);
    return block;
  }

  StateWriter& writer_;
  size_t member_index_;
  size_t member_count_;
  std::string header_prefix_;
};

class SharedSliceOperator final : public Operator {
 public:
  SharedSliceOperator(const std::vector<AggregateMemberPtr>& members, bool has_ordered_input) {
    for (const AggregateMemberPtr& member : members) {
      member_ids_.push_back(member->member_id);
      operators_.push_back(CreateSliceOperator(member, InputForm::kRows, has_ordered_input));
    }
  }

  void Process(std::span<const Batch> inputs, OperatorOutput& output) override {
    for (size_t index = 0; index < operators_.size(); ++index) {
      MemberOutput member_output(output, index);
      operators_[index]->Process(inputs, member_output);
    }
  }

  // Members with due work get equal shares, so that a small query does not wait for the burst of a large one.
  void Advance(int64_t watermark, size_t row_budget, OperatorOutput& output) override {
    const size_t due_count =
        std::ranges::count_if(operators_, [&](auto& inner) { return inner->HasDueWork(watermark); });
    for (size_t index = 0; index < operators_.size(); ++index) {
      MemberOutput member_output(output, index);
      operators_[index]->Advance(watermark, row_budget / std::max<size_t>(due_count, 1), member_output);
    }
  }

  bool HasDueWork(int64_t watermark) const override {
    return std::ranges::any_of(operators_, [&](const auto& inner) { return inner->HasDueWork(watermark); });
  }

  int64_t GetOutputWatermark(int64_t watermark) const override {
    for (const auto& inner : operators_) watermark = inner->GetOutputWatermark(watermark);
    return watermark;
  }

  int64_t ComputeEarliestDueTime(size_t input_index, const Batch& rows) const override {
    int64_t due_time = kMaxWatermark;
    for (const auto& inner : operators_)
      due_time = std::min(due_time, inner->ComputeEarliestDueTime(input_index, rows));
    return due_time;
  }

  void Snapshot(StateWriter& writer) override {
    for (size_t index = 0; index < operators_.size(); ++index) {
      MemberStateWriter member_writer(writer, member_ids_[index], index, operators_.size());
      operators_[index]->Snapshot(member_writer);
    }
  }

  void Restore(const StateBlock& block) override {
    ByteReader reader(block.header);
    const auto member = std::ranges::find(member_ids_, reader.Read<uint64_t>());
    if (member == member_ids_.end()) return;
    operators_[member - member_ids_.begin()]->Restore(
        {std::string(reader.remaining()), block.rows, block.object, block.restored_id});
  }

  OperatorMetrics GetMetrics() const override {
    OperatorMetrics total;
    for (const auto& inner : operators_) total += inner->GetMetrics();
    return total;
  }

 private:
  std::vector<uint64_t> member_ids_;
  std::vector<std::unique_ptr<Operator>> operators_;
};

}  // namespace

std::unique_ptr<Operator> CreateSharedSliceOperator(const std::vector<AggregateMemberPtr>& members,
                                                    bool has_ordered_input) {
  return std::make_unique<SharedSliceOperator>(members, has_ordered_input);
}

}  // namespace lockstep
