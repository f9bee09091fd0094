#include "native/aggregate/accumulator.h"

#include <functional>
#include <limits>

#include "state/prefetch.h"
#include "types/decimal.h"

namespace lockstep {
namespace {

#pragma pack(push, 1)
template <typename T>
struct OptionalState {
  T value;
  bool has_value;
};
#pragma pack(pop)

template <typename T>
struct OptionalRule {
  using State = OptionalState<T>;
  using Partial = T;
  static State GetInitialState() { return {T{}, false}; }
  static bool HasPartial(const State& state) { return state.has_value; }
  static T GetPartial(const State& state) { return state.value; }
};

template <typename Count>
struct CountRule {
  using State = Count;
  using Partial = int64_t;
  static State GetInitialState() { return 0; }
  static void Add(State& state, int64_t count) { state += count; }
  static bool HasPartial(State) { return true; }
  static Partial GetPartial(State state) { return state; }
};

struct WrappingSumRule : OptionalRule<int64_t> {
  static void Add(State& state, int64_t value) {
    state = {static_cast<int64_t>(static_cast<uint64_t>(state.value) + static_cast<uint64_t>(value)), true};
  }
};

// -0.0 is the identity of addition, so the first value is taken as it is.
template <typename Float>
struct FloatingSumRule : OptionalRule<double> {
  static State GetInitialState() { return {-0.0, false}; }
  static void Add(State& state, double value) {
    state = {static_cast<Float>(state.value) + static_cast<Float>(value), true};
  }
};

// The state is twice the sum, plus 1 once there is a value.
struct ExactDecimalSumRule {
  using State = Int128;
  using Partial = Int128;
  static State GetInitialState() { return 0; }
  static void Add(State& state, Int128 value) { state = (state + value * 2) | 1; }
  static bool HasPartial(State state) { return state != 0; }
  static Partial GetPartial(State state) { return state >> 1; }
};

// The same for arguments of at most 18 digits, which change only the low word unless that overflows. Twice the sum is
// low + high * 2^64, where both are signed.
template <typename High>
struct NarrowDecimalSumRule {
#pragma pack(push, 1)
  struct State {
    int64_t low;
    High high;
  };
#pragma pack(pop)
  using Partial = Int128;
  static State GetInitialState() { return {0, 0}; }
  static void AddInPlace(char* address, int64_t value) {
    int64_t low = 0;
    if (__builtin_add_overflow(LoadUnaligned<int64_t>(address), value * 2, &low)) [[unlikely]] {
      const High high = LoadUnaligned<High>(address + sizeof(low)) + (value < 0 ? -1 : 1);
      std::memcpy(address + sizeof(low), &high, sizeof(high));
    }
    low |= 1;
    std::memcpy(address, &low, sizeof(low));
  }
  static void Add(State& state, Int128 value) {
    const Int128 doubled_sum = (GetPartial(state) + value) * 2 + 1;
    const auto low = static_cast<int64_t>(doubled_sum);
    state = {low, static_cast<High>((doubled_sum - low) >> 64)};
  }
  static bool HasPartial(State state) { return state.low != 0; }
  static Partial GetPartial(State state) { return (Int128{state.high} * (Int128{1} << 64) + state.low) >> 1; }
};

// 96 bits hold twice the sum of 2^54 values with this many digits.
constexpr int kMaxShortSumPrecision = 12;

Int128 AddOrOverflow(Int128 left, Int128 right) {
  Int128 sum = 0;
  const bool has_wrapped = __builtin_add_overflow(left, right, &sum);
  return !has_wrapped && FitsPrecision(sum, kMaxDecimalPrecision) ? sum : kDecimalOverflow;
}

struct RestartingDecimalSumRule {
  using State = Int128;
  using Partial = Int128;
  static State GetInitialState() { return kDecimalOverflow; }
  static void Add(State& state, Int128 value) { state = HasPartial(state) ? AddOrOverflow(state, value) : value; }
  static bool HasPartial(State state) { return state != kDecimalOverflow; }
  static Partial GetPartial(State state) { return state; }
};

struct DecimalSumRule {
  using State = Int128;
  using Partial = Int128;
  static State GetInitialState() { return 0; }
  static void Add(State& state, Int128 value) {
    state = state == kDecimalOverflow || value == kDecimalOverflow ? kDecimalOverflow : AddOrOverflow(state, value);
  }
  static bool HasPartial(State) { return true; }
  static Partial GetPartial(State state) { return state; }
};

// Keeps one of the values. `ShouldReplace` takes the new value and the kept one.
template <typename T, typename ShouldReplace>
struct SelectionRule : OptionalRule<T> {
  static void Add(OptionalState<T>& state, T value) {
    const T kept_value = state.value;
    state = {(!state.has_value | ShouldReplace{}(value, kept_value)) ? value : kept_value, true};
  }
};

// MIN or MAX over a type that does not contain `kNoValue`.
template <typename ShouldReplace, int64_t kNoValue>
struct NarrowExtremumRule {
  using State = int64_t;
  using Partial = int64_t;
  static State GetInitialState() { return kNoValue; }
  static void Add(State& state, int64_t value) { state = ShouldReplace{}(value, state) ? value : state; }
  static bool HasPartial(State state) { return state != kNoValue; }
  static Partial GetPartial(State state) { return state; }
};

template <bool kShouldReplace>
struct ConstantReplacement {
  bool operator()(const auto&, const auto&) const { return kShouldReplace; }
};

template <typename Rule, typename T>
void AddToState(char* address, T value) {
  if constexpr (std::is_same_v<T, int64_t> && requires { Rule::AddInPlace; }) {
    Rule::AddInPlace(address, value);
  } else {
    auto state = LoadUnaligned<typename Rule::State>(address);
    Rule::Add(state, value);
    std::memcpy(address, &state, sizeof(state));
  }
}

// For a count of either size: a short one never carries.
void IncrementCount(char* address) {
  AddToState<CountRule<uint32_t>>(address, 1);
  if (LoadUnaligned<uint32_t>(address) == 0) [[unlikely]] {
    AddToState<CountRule<uint32_t>>(address + sizeof(uint32_t), 1);
  }
}

// `Argument` is the element type of the argument column, or void if every row adds 1.
template <typename Rule, typename Argument = typename Rule::Partial>
class FixedSizeAccumulator final : public ColumnAccumulator {
 public:
  explicit FixedSizeAccumulator(DataType partial_type) : partial_type_(std::move(partial_type)) {}

  std::string GetInitialState() const override {
    std::string state;
    ByteWriter(state).Write(Rule::GetInitialState());
    return state;
  }

  DataType GetPartialType() const override { return partial_type_; }

  void Update(const AccumulatorInput& arguments, uint64_t& /*heap_bytes*/) const override {
    const auto add_row = [&] {
      if constexpr (std::is_void_v<Argument>) {
        return [](char* state, size_t) { AddToState<Rule>(state, 1); };
      } else {
        return BindColumn<Argument>(*arguments.column);
      }
    }();
    if (arguments.has_single_record) return UpdateSingleRecord(arguments);
    const size_t offset = arguments.offset;
    const auto add_rows = [&](auto... count_offsets) {
      arguments.ForEachRow([=](char* state, size_t row) {
        add_row(state, row);
        (IncrementCount(state - offset + count_offsets), ...);
      });
    };
    const std::span<const size_t> counts = arguments.count_offsets;
    if (counts.empty()) return add_rows();
    counts.size() == 1 ? add_rows(counts[0]) : add_rows(counts[0], counts[1]);
  }

  void Merge(const AccumulatorInput& partials, uint64_t& /*heap_bytes*/) const override {
    partials.ForEachRow(BindColumn<Partial>(*partials.column));
  }

  void MergeState(const char* source, char* target, uint64_t& /*heap_bytes*/) const override {
    const auto state = LoadUnaligned<State>(source);
    if (Rule::HasPartial(state)) AddToState<Rule>(target, Rule::GetPartial(state));
  }

  void Export(std::span<char* const> records, size_t offset, Column& partials, size_t first_row) const override {
    Partial* elements = partials.mutable_data<Partial>() + first_row;
    bool has_null = false;
    for (size_t index = 0; index < records.size(); ++index) {
      const auto state = LoadUnaligned<State>(records[index] + offset);
      elements[index] = Rule::HasPartial(state) ? Rule::GetPartial(state) : Partial{};
      has_null |= !Rule::HasPartial(state);
    }
    if (!has_null) return;
    uint8_t* nulls = partials.GetMutableNulls() + first_row;
    for (size_t index = 0; index < records.size(); ++index) {
      nulls[index] = !Rule::HasPartial(LoadUnaligned<State>(records[index] + offset));
    }
  }

 private:
  using State = typename Rule::State;
  using Partial = typename Rule::Partial;

  // Through memory, each row would wait for the store of the previous one.
  static void UpdateSingleRecord(const AccumulatorInput& arguments) {
    const std::span<const uint16_t> rows = arguments.selection->rows();
    if (rows.empty()) return;
    char* address = arguments.records[rows.front()] + arguments.offset;
    if constexpr (std::is_void_v<Argument>) {
      AddToState<Rule>(address, std::ssize(rows));
    } else {
      const std::span elements(arguments.column->data<Argument>() + arguments.first_row, arguments.records.size());
      auto state = LoadUnaligned<State>(address);
      for (const uint16_t index : rows) {
        PrefetchAhead(elements[index], kChunkRowCount);
        AddToState<Rule>(reinterpret_cast<char*>(&state), elements[index]);
      }
      std::memcpy(address, &state, sizeof(state));
    }
  }

  // Returns a function that adds a row of `column` to a state.
  template <typename T>
  static auto BindColumn(const Column& column) {
    return [elements = column.data<T>()](char* state, size_t row) { AddToState<Rule>(state, elements[row]); };
  }

  DataType partial_type_;
};

template <typename Rule, typename Argument = typename Rule::Partial>
std::unique_ptr<ColumnAccumulator> CreateWithRule(const DataType& partial_type) {
  return std::make_unique<FixedSizeAccumulator<Rule, Argument>>(partial_type);
}

std::unique_ptr<ColumnAccumulator> CreateSum(const AccumulatorSpec& spec) {
  const DataType& type = spec.argument_type;
  if (type.kind == TypeKind::kFloat) return CreateWithRule<FloatingSumRule<float>>(type);
  if (type.kind == TypeKind::kDouble) return CreateWithRule<FloatingSumRule<double>>(type);
  if (type.kind != TypeKind::kDecimal) return CreateWithRule<WrappingSumRule>({TypeKind::kBigInt});
  const DataType sum_type{TypeKind::kDecimal, kMaxDecimalPrecision, type.scale};
  if (spec.kind == AccumulatorKind::kDecimalSum) return CreateWithRule<DecimalSumRule>(sum_type);
  if (type.precision <= kMaxShortSumPrecision) return CreateWithRule<NarrowDecimalSumRule<int32_t>, int64_t>(sum_type);
  if (GetStorage(type) == Storage::kInt64) return CreateWithRule<NarrowDecimalSumRule<int64_t>, int64_t>(sum_type);
  if (type.precision <= kMaxExactSumPrecision) return CreateWithRule<ExactDecimalSumRule>(sum_type);
  return CreateWithRule<RestartingDecimalSumRule>(sum_type);
}

template <typename ShouldReplace>
std::unique_ptr<ColumnAccumulator> CreateSelection(const AccumulatorSpec& spec) {
  return VisitStorage(GetStorage(spec.argument_type), [&]<typename T>() {
    if constexpr (std::is_same_v<T, StringRef>) {
      return CreateHeapAccumulator(spec);
    } else {
      return CreateWithRule<SelectionRule<T, ShouldReplace>>(spec.argument_type);
    }
  });
}

template <typename ShouldReplace, int64_t kNoValue>
std::unique_ptr<ColumnAccumulator> CreateExtremum(const AccumulatorSpec& spec) {
  const DataType& type = spec.argument_type;
  if (GetStorage(type) != Storage::kInt64 || type.kind == TypeKind::kBigInt || type.kind == TypeKind::kIntervalMillis) {
    return CreateSelection<ShouldReplace>(spec);
  }
  return CreateWithRule<NarrowExtremumRule<ShouldReplace, kNoValue>>(type);
}

}  // namespace

std::unique_ptr<ColumnAccumulator> CreateAccumulator(const AccumulatorSpec& spec) {
  switch (spec.kind) {
    case AccumulatorKind::kCount:
      return CreateWithRule<CountRule<int64_t>, void>({TypeKind::kBigInt});
    case AccumulatorKind::kShortCount:
      return CreateWithRule<CountRule<uint32_t>, void>({TypeKind::kBigInt});
    case AccumulatorKind::kSum:
    case AccumulatorKind::kDecimalSum:
      return CreateSum(spec);
    case AccumulatorKind::kMin:
      return CreateExtremum<std::less<>, std::numeric_limits<int64_t>::max()>(spec);
    case AccumulatorKind::kMax:
      return CreateExtremum<std::greater<>, std::numeric_limits<int64_t>::min()>(spec);
    case AccumulatorKind::kFirstValue:
      return CreateSelection<ConstantReplacement<false>>(spec);
    case AccumulatorKind::kLastValue:
      return CreateSelection<ConstantReplacement<true>>(spec);
    case AccumulatorKind::kListAgg:
    case AccumulatorKind::kDistinctValues:
      break;
  }
  return CreateHeapAccumulator(spec);
}

}  // namespace lockstep
