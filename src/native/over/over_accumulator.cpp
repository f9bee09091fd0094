#include "native/over/over_accumulator.h"

#include "native/row_store.h"
#include "state/key_table.h"
#include "types/decimal.h"

namespace lockstep {
namespace {

using Kind = FrameStep::Kind;

constexpr Int128 kOverflowedSum = static_cast<Int128>(UInt128{1} << 127);
constexpr size_t kPrefetchDistance = 16;

// `update(total, arguments, row, is_retraction)` returns the new total. It is not called for NULL.
template <typename Total, typename Update>
class TotalAccumulator final : public OverAccumulator {
 public:
  TotalAccumulator(DataType type, Total initial_total, Update update)
      : type_(std::move(type)), initial_total_(initial_total), update_(update) {}

  ColumnPtr ApplySteps(const FrameSteps& input) override {
    totals_.resize(input.slot_count, initial_total_);
    auto results = std::make_shared<Column>(type_, input.output_count);
    auto* outputs = results->mutable_data<Total>();
    const uint8_t* nulls = input.arguments != nullptr ? input.arguments->nulls() : nullptr;
    size_t output_count = 0;
    for (size_t index = 0; index < input.steps.size(); ++index) {
      if (index + kPrefetchDistance < input.steps.size())
        __builtin_prefetch(&totals_[input.steps[index + kPrefetchDistance].slot]);
      const FrameStep step = input.steps[index];
      Total& total = totals_[step.slot];
      if (step.kind == Kind::kReset) {
        total = initial_total_;
      } else if (step.kind != Kind::kOutput && step.kind != Kind::kRestore &&
                 (nulls == nullptr || nulls[step.row] == 0)) {
        total = update_(total, input.arguments, step.row, step.kind == Kind::kRetract);
      }
      if (step.HasOutput()) outputs[output_count++] = total;
    }
    if constexpr (std::is_same_v<Total, Int128>) {
      for (size_t row = 0; row < output_count; ++row) {
        if (outputs[row] == kOverflowedSum) results->SetNull(row);
      }
    }
    return results;
  }

  void ExportTotals(std::span<const uint32_t> slots, std::vector<ColumnPtr>& columns) const override {
    auto column = std::make_shared<Column>(type_, slots.size());
    GatherElements(totals_.data(), slots, column->mutable_data<Total>());
    columns.push_back(std::move(column));
  }

  void ImportTotals(std::span<const uint32_t> slots, std::span<const ColumnPtr>& columns) override {
    for (size_t index = 0; index < slots.size(); ++index) {
      if (slots[index] >= totals_.size()) totals_.resize(slots[index] + 1, initial_total_);
      totals_[slots[index]] = columns.front()->data<Total>()[index];
    }
    columns = columns.subspan(1);
  }

  size_t GetByteSize() const override { return totals_.capacity() * sizeof(Total); }

 private:
  DataType type_;
  Total initial_total_;
  Update update_;
  std::vector<Total> totals_;  // By slot.
};

template <typename Total, typename Update>
std::unique_ptr<OverAccumulator> CreateTotalAccumulator(const DataType& type, Total initial_total, Update update) {
  return std::make_unique<TotalAccumulator<Total, Update>>(type, initial_total, update);
}

std::unique_ptr<OverAccumulator> CreateSumAccumulator(const DataType& type, bool starts_at_zero) {
  if (type.IsInteger()) {
    const int unused_bit_count = 64 - (8 << (static_cast<int>(type.kind) - static_cast<int>(TypeKind::kTinyInt)));
    return CreateTotalAccumulator(
        type, int64_t{0}, [=](uint64_t sum, const Column* values, uint32_t row, bool retracts) {
          const auto value = static_cast<uint64_t>(values->data<int64_t>()[row]);
          return static_cast<int64_t>((retracts ? sum - value : sum + value) << unused_bit_count) >> unused_bit_count;
        });
  }
  if (type.IsFloatingPoint()) {
    // Adding to -0.0 gives the first value as it is. A sum of two FLOAT values rounds alike by way of a DOUBLE.
    const bool is_float = type.kind == TypeKind::kFloat;
    return CreateTotalAccumulator(type, starts_at_zero ? 0.0 : -0.0,
                                  [=](double sum, const Column* values, uint32_t row, bool retracts) {
                                    const double value = values->data<double>()[row];
                                    sum = retracts ? sum - value : sum + value;
                                    return is_float ? static_cast<float>(sum) : sum;
                                  });
  }
  return CreateTotalAccumulator(type, Int128{0}, [=](Int128 sum, const Column* values, uint32_t row, bool retracts) {
    const Int128 value =
        values->storage() == Storage::kInt64 ? values->data<int64_t>()[row] : values->data<Int128>()[row];
    if (sum == kOverflowedSum) return starts_at_zero ? sum : value;
    const bool overflows = __builtin_add_overflow(sum, retracts ? -value : value, &sum);
    return overflows || !FitsPrecision(sum, kMaxDecimalPrecision) ? kOverflowedSum : sum;
  });
}

// Passes on only the addition of a value's first occurrence in a frame, and the retraction of its last.
class DistinctFilter final : public OverAccumulator {
 public:
  explicit DistinctFilter(std::unique_ptr<OverAccumulator> inner) : inner_(std::move(inner)) {}

  ColumnPtr ApplySteps(const FrameSteps& input) override {
    FindEntries(input);
    std::vector<FrameStep> steps;
    steps.reserve(input.steps.size());
    for (const FrameStep step : input.steps) {
      const bool is_repetition = step.AppendsRow()
                                     ? occurrence_counts_[entries_[step.row]]++ != 0
                                     : step.kind == Kind::kRetract && --occurrence_counts_[entries_[step.row]] != 0;
      if (!is_repetition) {
        steps.push_back(step);
      } else if (step.HasOutput()) {
        steps.push_back({Kind::kOutput, step.slot});
      }
    }
    return inner_->ApplySteps({steps, input.arguments, input.slot_count, input.output_count});
  }

  // Entries are numbered by their first rows.
  void MarkNeededRows(std::span<uint8_t> is_needed) const override {
    for (size_t row = 0, next_entry = 0; row < entries_.size(); ++row) {
      if (entries_[row] != next_entry) continue;
      is_needed[row] = 1;
      ++next_entry;
    }
  }

  void ExportTotals(std::span<const uint32_t> slots, std::vector<ColumnPtr>& columns) const override {
    inner_->ExportTotals(slots, columns);
  }

  void ImportTotals(std::span<const uint32_t> slots, std::span<const ColumnPtr>& columns) override {
    inner_->ImportTotals(slots, columns);
  }

  size_t GetByteSize() const override {
    return inner_->GetByteSize() + values_.GetByteSize() +
           (entries_.capacity() + occurrence_counts_.capacity()) * sizeof(uint32_t);
  }

 private:
  void FindEntries(const FrameSteps& input) {
    std::vector<int64_t> slots;
    for (const FrameStep step : input.steps) {
      if (step.AppendsRow()) slots.push_back(step.slot);
    }
    if (slots.empty()) return;
    const size_t first_row = entries_.size();
    entries_.resize(first_row + slots.size());
    LOCKSTEP_CHECK(entries_.size() == input.arguments->size(), "{} of {} rows were added", entries_.size(),
                   input.arguments->size());
    const ColumnPtr values = TakeRows(*input.arguments, MakeRowRange(first_row, entries_.size()));
    values_.FindOrInsert({{MakeBigIntColumn(slots), values}, slots.size()}, entries_.data() + first_row);
    occurrence_counts_.resize(values_.size());
  }

  std::unique_ptr<OverAccumulator> inner_;
  KeyTable values_;                          // Its keys are (slot, value).
  std::vector<uint32_t> entries_;            // By row: its slot in `values_`.
  std::vector<uint32_t> occurrence_counts_;  // By entry.
};

}  // namespace

std::unique_ptr<OverAccumulator> CreateOverAccumulator(const AggregateCall& call, bool is_bounded) {
  using enum AggregateFunction;
  std::unique_ptr<OverAccumulator> accumulator;
  if (call.function == kCount) {
    accumulator = CreateTotalAccumulator(
        call.result_type, int64_t{0},
        [](int64_t count, const Column*, uint32_t, bool retracts) { return count + (retracts ? -1 : 1); });
  } else if (call.function == kSum || call.function == kSumZero) {
    accumulator = CreateSumAccumulator(call.result_type, call.function == kSumZero);
  } else {
    LOCKSTEP_CHECK(!call.is_distinct || !is_bounded, "function {} cannot retract DISTINCT values",
                   static_cast<int>(call.function));
    accumulator = CreateRowQueueAccumulator(call, is_bounded);
  }
  return call.is_distinct ? std::make_unique<DistinctFilter>(std::move(accumulator)) : std::move(accumulator);
}

}  // namespace lockstep
