#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "common/buffer_manager.h"
#include "common/bytes.h"
#include "native/operator.h"
#include "native/row_store.h"
#include "native/windowed_input.h"
#include "state/key_table.h"

namespace lockstep {

struct FiringWindow {
  WindowBounds bounds;
  int64_t fire_time = 0;

  // Returns RowOrder::sort_keys for rows of this window. There is one sequence for each row.
  ColumnPtr EncodeSortKeys(std::span<const ColumnPtr> keys, std::span<const int64_t> sequences) const;
};

// The rows of one window in one shard. It receives no rows once it has begun to emit.
class WindowBuffer {
 public:
  virtual ~WindowBuffer() = default;

  // `input` is in the stored form of WindowedInput.
  virtual void AddRows(size_t input_index, const Batch& input, std::span<const uint32_t> rows) = 0;

  // Makes room for about the given total of open groups.
  virtual void Reserve(size_t /*group_count*/) {}

  // Makes as much of the state evictable as it can.
  virtual void MoveToPages() {}

  // Emits the next results, and returns the number of rows that it worked on: at least 1, and about `row_budget` at
  // most.
  virtual size_t EmitRows(size_t row_budget, OperatorOutput& output) = 0;
  virtual bool IsFinished() const = 0;

  // Each header starts with `header_prefix`, and Restore receives the rest of it, unless the block has no rows.
  virtual void Snapshot(const std::string& header_prefix, BlockIdSequence& block_ids, StateWriter& writer) = 0;
  virtual void Restore(ByteReader& header, const Batch& rows) = 0;

  virtual OperatorMetrics GetMetrics() const = 0;
};

using WindowBufferFactory = std::function<std::unique_ptr<WindowBuffer>(const FiringWindow& window)>;

// Returns an operator that drops late rows, keeps one buffer for each window, and fires the buffers in order.
// `inputs` must stay valid as long as `create_buffer` exists. `pages` is that of the buffers, if they use any.
std::unique_ptr<Operator> CreateWindowBufferOperator(std::span<const WindowedInput> inputs,
                                                     WindowBufferFactory create_buffer,
                                                     std::shared_ptr<const PageAllocator> pages = nullptr);

}  // namespace lockstep
