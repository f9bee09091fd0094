#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "plan/logical_plan.h"
#include "types/batch.h"

namespace lockstep {

// One change to the frame of the key in `slot`.
struct FrameStep {
  enum class Kind : uint8_t {
    kAdd,           // Appends `row`. Rows are added by ascending index, each once.
    kAddAndOutput,  // kAdd and then kOutput.
    kOutput,        // Appends the frame's result to the output.
    kRetract,       // Removes `row`. Before the next output, every earlier row of the frame is removed too.
    kReset,         // Forgets the totals of a frame without rows.
    kRestore,       // Like kAdd, for a row that the totals already include.
  };

  Kind kind = Kind::kAdd;
  uint32_t slot = 0;
  uint32_t row = 0;

  bool AppendsRow() const { return kind <= Kind::kAddAndOutput || kind == Kind::kRestore; }
  bool HasOutput() const { return kind == Kind::kAddAndOutput || kind == Kind::kOutput; }
};

struct FrameSteps {
  std::span<const FrameStep> steps;
  const Column* arguments = nullptr;  // By row. nullptr for COUNT(*).
  size_t slot_count = 0;
  size_t output_count = 0;
};

// One call of an OVER aggregate, for all keys. Its state is either a total, or a function of the rows that it needs:
// a new instance that restores those, and any others, has the same state. Not thread-safe.
class OverAccumulator {
 public:
  virtual ~OverAccumulator() = default;

  // Returns the outputs.
  virtual ColumnPtr ApplySteps(const FrameSteps& input) = 0;

  // For an unbounded frame. A bounded one needs all its rows.
  virtual void MarkNeededRows(std::span<uint8_t> /*is_needed*/) const {}

  // An accumulator with totals appends one column, and takes one from the front of `columns`.
  virtual void ExportTotals(std::span<const uint32_t> /*slots*/, std::vector<ColumnPtr>& /*columns*/) const {}
  virtual void ImportTotals(std::span<const uint32_t> /*slots*/, std::span<const ColumnPtr>& /*columns*/) {}

  virtual size_t GetByteSize() const = 0;
};

std::unique_ptr<OverAccumulator> CreateOverAccumulator(const AggregateCall& call, bool is_bounded);

// The part of CreateOverAccumulator for functions that select or concatenate values, without DISTINCT.
std::unique_ptr<OverAccumulator> CreateRowQueueAccumulator(const AggregateCall& call, bool is_bounded);

std::unique_ptr<OverAccumulator> CreateLagAccumulator(int64_t offset);

}  // namespace lockstep
