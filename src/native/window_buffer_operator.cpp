#include "native/window_buffer_operator.h"

#include <absl/container/btree_map.h>

#include <algorithm>

#include "native/row_block.h"
#include "native/sort_key.h"
#include "plan/fire_time_order.h"

namespace lockstep {
namespace {

// Keeps the columns of an emitted batch in the CPU cache for its consumer.
constexpr size_t kMaxEmittedRowCount = 4096;

// A window that reaches this share of the keys of the last one that fired is expected to reach its size. Reserving that
// saves the last steps of growth, which copy and rehash the most, while a stray window reserves nothing.
constexpr size_t kReservationDivisor = 8;
constexpr size_t kMinReservedKeyCount = 4096;

class WindowBufferOperator final : public Operator {
 public:
  WindowBufferOperator(std::span<const WindowedInput> inputs, WindowBufferFactory create_buffer,
                       std::shared_ptr<const PageAllocator> pages)
      : inputs_(inputs), create_buffer_(std::move(create_buffer)), pages_(std::move(pages)) {}

  void Process(std::span<const Batch> inputs, OperatorOutput& output) override {
    for (size_t index = 0; index < inputs.size(); ++index) {
      const Batch& input = inputs[index];
      if (input.row_count == 0) continue;
      const RowsByWindow groups = GroupRowsByWindow(input, inputs_[index].window());
      if (!groups.late_rows.empty()) output.ReportLateRows(0, input, groups.late_rows, Lateness::kDropped);
      const Batch rows{input.row_count, inputs_[index].GetStoredColumns(input)};
      for (const WindowRows& group : groups.windows) {
        UpdateBuffer(group.bounds, [&](WindowBuffer& buffer) { buffer.AddRows(index, rows, group.rows); });
      }
    }
    MoveToPagesIfNeeded();
  }

  void Advance(int64_t watermark, size_t row_budget, OperatorOutput& output) override {
    row_budget = std::max<size_t>(row_budget, 1);
    for (size_t work_count = 0; work_count < row_budget && HasDueWork(watermark);) {
      WindowBuffer& buffer = *windows_.begin()->second.buffer;
      if (!std::exchange(windows_.begin()->second.is_firing, true))
        fired_key_count_ = buffer.GetMetrics().open_group_count;
      metrics_ -= buffer.GetMetrics();
      work_count += buffer.EmitRows(std::min(row_budget - work_count, kMaxEmittedRowCount), output);
      if (buffer.IsFinished()) {
        windows_.erase(windows_.begin());
      } else {
        metrics_ += buffer.GetMetrics();
      }
    }
  }

  bool HasDueWork(int64_t watermark) const override {
    return !windows_.empty() && windows_.begin()->second.fire_time <= watermark;
  }

  int64_t GetOutputWatermark(int64_t watermark) const override {
    return HasDueWork(watermark) ? windows_.begin()->second.fire_time - 1 : watermark;
  }

  int64_t ComputeEarliestDueTime(size_t input_index, const Batch& rows) const override {
    if (rows.row_count == 0) return kMaxWatermark;
    const AttachedWindow& window = inputs_[input_index].window();
    const std::span ends(rows.columns[window.end_column]->data<Timestamp>(), rows.row_count);
    return window.spec.GetFireTime(std::ranges::min(ends, {}, &Timestamp::millis).millis);
  }

  void Snapshot(StateWriter& writer) override {
    for (auto& [bounds, window] : windows_) {
      std::string header_prefix;
      ByteWriter(header_prefix).Write(bounds);
      window.buffer->Snapshot(header_prefix, block_ids_, writer);
    }
  }

  void Restore(const StateBlock& block) override {
    if (block.rows.row_count == 0) return;
    ByteReader header(block.header);
    UpdateBuffer(header.Read<WindowBounds>(), [&](WindowBuffer& buffer) { buffer.Restore(header, block.rows); });
    MoveToPagesIfNeeded();
  }

  OperatorMetrics GetMetrics() const override { return metrics_; }

 private:
  struct OpenWindow {
    int64_t fire_time = 0;
    std::unique_ptr<WindowBuffer> buffer;
    bool is_reserved = false;
    bool is_firing = false;
  };

  // Visiting all windows is amortized by waiting until the bytes that could not move have grown by a quarter.
  void MoveToPagesIfNeeded() {
    const auto get_table_bytes = [&] { return metrics_.state_bytes - metrics_.page_bytes; };
    unmovable_bytes_ = std::min(unmovable_bytes_, get_table_bytes());
    if (!pages_ || get_table_bytes() <= unmovable_bytes_ * 5 / 4 || !ShouldMoveToPages(*pages_, get_table_bytes()))
      return;
    for (auto& [bounds, window] : windows_) {
      metrics_ -= window.buffer->GetMetrics();
      window.buffer->MoveToPages();
      metrics_ += window.buffer->GetMetrics();
    }
    unmovable_bytes_ = get_table_bytes();
  }

  template <typename Update>
  void UpdateBuffer(WindowBounds bounds, Update update) {
    const WindowSpec& spec = inputs_.front().window().spec;
    if (!windows_.contains(bounds) && IsNearUnorderedClockChange(spec, bounds.end))
      ThrowUnorderedClockChange(spec.time_zone, bounds.end);
    OpenWindow& window = windows_[bounds];
    if (window.buffer) {
      metrics_ -= window.buffer->GetMetrics();
    } else {
      window.fire_time = spec.GetFireTime(bounds.end);
      window.buffer = create_buffer_({bounds, window.fire_time});
    }
    update(*window.buffer);
    if (!window.is_reserved && fired_key_count_ >= kMinReservedKeyCount &&
        window.buffer->GetMetrics().open_group_count * kReservationDivisor >= fired_key_count_) {
      window.buffer->Reserve(fired_key_count_ + fired_key_count_ / 16);
      window.is_reserved = true;
    }
    metrics_ += window.buffer->GetMetrics();
  }

  std::span<const WindowedInput> inputs_;
  WindowBufferFactory create_buffer_;
  std::shared_ptr<const PageAllocator> pages_;
  absl::btree_map<WindowBounds, OpenWindow> windows_;
  BlockIdSequence block_ids_;
  OperatorMetrics metrics_;
  uint64_t unmovable_bytes_ = 0;
  size_t fired_key_count_ = 0;  // Of the last window that began to fire.
};

}  // namespace

ColumnPtr FiringWindow::EncodeSortKeys(std::span<const ColumnPtr> keys, std::span<const int64_t> sequences) const {
  const size_t row_count = sequences.size();
  const std::vector<int64_t> fire_times(row_count, fire_time);
  const std::vector<int64_t> ends(row_count, bounds.end);
  const std::vector<int64_t> starts(row_count, bounds.start);
  return lockstep::EncodeSortKeys({fire_times, ends, starts, keys, sequences});
}

std::unique_ptr<Operator> CreateWindowBufferOperator(std::span<const WindowedInput> inputs,
                                                     WindowBufferFactory create_buffer,
                                                     std::shared_ptr<const PageAllocator> pages) {
  return std::make_unique<WindowBufferOperator>(inputs, std::move(create_buffer), std::move(pages));
}

}  // namespace lockstep
