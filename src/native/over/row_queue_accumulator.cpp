#include <absl/container/flat_hash_map.h>

#include <cmath>

#include "native/over/over_accumulator.h"
#include "native/row_store.h"

// The functions whose state is a queue of some of the frame's rows.
namespace lockstep {
namespace {

constexpr size_t kPrefetchDistance = 16;

// One queue of rows for each slot. The links are by row, so a key allocates nothing.
class RowQueues {
 public:
  struct Queue {
    uint32_t first_row = kNoRow;
    uint32_t last_row = kNoRow;
    uint32_t size = 0;
  };

  void Resize(size_t slot_count, size_t row_count) {
    queues_.resize(slot_count);
    links_.resize(row_count);
  }

  Queue& GetQueue(uint32_t slot) { return queues_[slot]; }

  void PrefetchEnds(uint32_t slot, const char* values, size_t value_size) const {
    const Queue& queue = queues_[slot];
    const uint32_t mask = queue.size == 0 ? 0 : kNoRow;
    __builtin_prefetch(links_.data() + (queue.first_row & mask));
    __builtin_prefetch(links_.data() + (queue.last_row & mask));
    __builtin_prefetch(values + (queue.last_row & mask) * value_size);
  }

  void PushBack(Queue& queue, uint32_t row) {
    links_[row] = {queue.last_row, kNoRow};
    (queue.size++ == 0 ? queue.first_row : links_[queue.last_row].next_row) = row;
    queue.last_row = row;
  }

  void PopBack(Queue& queue) {
    queue.last_row = links_[queue.last_row].previous_row;
    if (--queue.size == 0) queue = {};
  }

  void PopFront(Queue& queue) {
    queue.first_row = links_[queue.first_row].next_row;
    if (--queue.size == 0) queue = {};
  }

  template <typename Visit>
  void VisitRows(const Queue& queue, Visit visit) const {
    for (uint32_t index = 0, row = queue.first_row; index < queue.size; ++index, row = links_[row].next_row) visit(row);
  }

  void MarkRows(std::span<uint8_t> flags) const {
    for (const Queue& queue : queues_) VisitRows(queue, [&](uint32_t row) { flags[row] = 1; });
  }

  size_t GetByteSize() const { return queues_.capacity() * sizeof(Queue) + links_.capacity() * sizeof(Links); }

 private:
  struct Links {
    uint32_t previous_row = kNoRow;
    uint32_t next_row = kNoRow;
  };

  std::vector<Queue> queues_;
  std::vector<Links> links_;
};

using Queue = RowQueues::Queue;

// `add(queues, queue, values, row)` offers a row to a queue.
template <typename Add>
class RowQueueAccumulator : public OverAccumulator {
 public:
  explicit RowQueueAccumulator(Add add) : add_(add) {}

  void MarkNeededRows(std::span<uint8_t> is_needed) const final { queues_.MarkRows(is_needed); }
  size_t GetByteSize() const final { return queues_.GetByteSize(); }

 protected:
  // Calls `output(queues, queue)` for each output.
  template <typename Output>
  void RunSteps(const FrameSteps& input, Output output) {
    queues_.Resize(input.slot_count, input.arguments->size());
    const size_t value_size = VisitStorage(input.arguments->storage(), []<typename T>() { return sizeof(T); });
    for (size_t index = 0; index < input.steps.size(); ++index) {
      if (index + 2 * kPrefetchDistance < input.steps.size()) {
        __builtin_prefetch(&queues_.GetQueue(input.steps[index + 2 * kPrefetchDistance].slot));
        queues_.PrefetchEnds(input.steps[index + kPrefetchDistance].slot, input.arguments->data<char>(), value_size);
      }
      const FrameStep step = input.steps[index];
      Queue& queue = queues_.GetQueue(step.slot);
      if (step.AppendsRow()) {
        add_(queues_, queue, *input.arguments, step.row);
      } else if (step.kind == FrameStep::Kind::kRetract) {
        while (queue.first_row <= step.row) queues_.PopFront(queue);
      }
      if (step.HasOutput()) output(queues_, queue);
    }
  }

 private:
  Add add_;
  RowQueues queues_;
};

// The result is the value in the row `select(queue)`, which may be kNoRow.
template <typename Add, typename Select>
class SelectingAccumulator final : public RowQueueAccumulator<Add> {
 public:
  SelectingAccumulator(Add add, Select select) : RowQueueAccumulator<Add>(add), select_(select) {}

  ColumnPtr ApplySteps(const FrameSteps& input) override {
    std::vector<uint32_t> rows;
    rows.reserve(input.output_count);
    this->RunSteps(input, [&](const RowQueues& /*queues*/, const Queue& queue) { rows.push_back(select_(queue)); });
    return TakeRowsOrNulls(*input.arguments, rows);
  }

 private:
  Select select_;
};

template <typename Add, typename Select>
std::unique_ptr<OverAccumulator> CreateSelectingAccumulator(Add add, Select select) {
  return std::make_unique<SelectingAccumulator<Add, Select>>(add, select);
}

constexpr auto kSelectFirst = [](const Queue& queue) { return queue.first_row; };
constexpr auto kSelectLast = [](const Queue& queue) { return queue.last_row; };
constexpr auto kAddUnlessNull = [](RowQueues& queues, Queue& queue, const Column& values, uint32_t row) {
  if (!values.IsNull(row)) queues.PushBack(queue, row);
};

class ConcatenatingAccumulator final : public RowQueueAccumulator<decltype(kAddUnlessNull)> {
 public:
  explicit ConcatenatingAccumulator(std::string delimiter)
      : RowQueueAccumulator(kAddUnlessNull), delimiter_(std::move(delimiter)) {}

  ColumnPtr ApplySteps(const FrameSteps& input) override {
    auto results = std::make_shared<Column>(input.arguments->type(), input.output_count);
    const auto* values = input.arguments->data<StringRef>();
    std::string text;
    size_t output_row = 0;
    absl::flat_hash_map<std::pair<uint32_t, uint32_t>, size_t> output_rows_by_frame;  // By its first and last row.
    RunSteps(input, [&](const RowQueues& queues, const Queue& queue) {
      if (queue.size == 0) return results->SetNull(output_row++);
      // The peers of a RANGE have one frame, and share its result.
      const auto [first_peer, is_new] =
          output_rows_by_frame.try_emplace(std::pair(queue.first_row, queue.last_row), output_row);
      if (!is_new) {
        results->mutable_data<StringRef>()[output_row++] = results->data<StringRef>()[first_peer->second];
        return;
      }
      text.clear();
      queues.VisitRows(queue, [&](uint32_t row) { text.append(delimiter_).append(values[row].view()); });
      if (text.size() > std::numeric_limits<int32_t>::max()) {
        throw JobError("a LISTAGG or ARRAY_AGG result of {} bytes exceeds the maximum length of a value", text.size());
      }
      results->SetString(output_row++, std::string_view(text).substr(delimiter_.size()));
    });
    return results;
  }

 private:
  std::string delimiter_;
};

// SQL's `<`, or with `is_total` Java's compareTo, in which -0.0 precedes 0.0 and NaN is greatest.
template <typename T>
bool IsLess(const T& left, const T& right, bool is_total) {
  if constexpr (std::is_same_v<T, StringRef>) {
    return left.view() < right.view();
  } else if constexpr (std::is_same_v<T, double>) {
    if (!is_total || std::islessgreater(left, right)) return left < right;
    return left == right ? std::signbit(left) && !std::signbit(right) : !std::isnan(left);
  } else {
    return left < right;
  }
}

template <typename T>
std::unique_ptr<OverAccumulator> CreateExtremumAccumulator(bool is_min, bool is_bounded) {
  const auto is_better = [=](const Column& values, uint32_t row, uint32_t other_row) {
    return IsLess(values.data<T>()[is_min ? row : other_row], values.data<T>()[is_min ? other_row : row], is_bounded);
  };
  if (is_bounded) {
    // The queue has the rows that are better than every later one.
    const auto add = [=](RowQueues& queues, Queue& queue, const Column& values, uint32_t row) {
      if (values.IsNull(row)) return;
      while (queue.size != 0 && !is_better(values, queue.last_row, row)) queues.PopBack(queue);
      queues.PushBack(queue, row);
    };
    return CreateSelectingAccumulator(add, kSelectFirst);
  }
  // The queue has the best row after the first, without which a restore could begin with a NaN that had been ignored.
  const auto add = [=](RowQueues& queues, Queue& queue, const Column& values, uint32_t row) {
    if (values.IsNull(row) || (queue.size != 0 && !is_better(values, row, queue.last_row))) return;
    if (queue.size == 2) queues.PopBack(queue);
    queues.PushBack(queue, row);
  };
  return CreateSelectingAccumulator(add, kSelectLast);
}

}  // namespace

std::unique_ptr<OverAccumulator> CreateRowQueueAccumulator(const AggregateCall& call, bool is_bounded) {
  using enum AggregateFunction;
  if (call.function == kListAgg) return std::make_unique<ConcatenatingAccumulator>(call.delimiter);
  if (call.function == kMin || call.function == kMax) {
    return VisitStorage(GetStorage(call.result_type),
                        [&]<typename T>() { return CreateExtremumAccumulator<T>(call.function == kMin, is_bounded); });
  }
  LOCKSTEP_CHECK(call.function == kFirstValue || call.function == kLastValue, "unexpected function {}",
                 static_cast<int>(call.function));
  const auto add = [is_bounded, keeps_last = call.function == kLastValue](RowQueues& queues, Queue& queue,
                                                                          const Column& values, uint32_t row) {
    if (values.IsNull(row)) return;
    if (keeps_last) queue = {};
    if (is_bounded || queue.size == 0) queues.PushBack(queue, row);
  };
  return CreateSelectingAccumulator(add, kSelectFirst);
}

std::unique_ptr<OverAccumulator> CreateLagAccumulator(int64_t offset) {
  const auto add = [offset](RowQueues& queues, Queue& queue, const Column& /*values*/, uint32_t row) {
    if (queue.size > offset) queues.PopFront(queue);
    queues.PushBack(queue, row);
  };
  return CreateSelectingAccumulator(
      add, [offset](const Queue& queue) { return queue.size > offset ? queue.first_row : kNoRow; });
}

}  // namespace lockstep
