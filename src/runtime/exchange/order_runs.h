#pragma once

#include <span>
#include <vector>

#include "types/batch.h"

// In append order, the source rows of one partition and step are consecutive in the canonical order. They are exchanged
// and merged as a run with one order key, and get their order columns only in front of an operator.
namespace lockstep {

struct OrderRun {
  int64_t step_number = 0;
  int64_t partition_id = 0;
  int64_t watermark = 0;
  size_t row_count = 0;

  bool operator==(const OrderRun& other) const = default;
};

// `batch` has source rows in append order, sorted. Returns nothing if it has more than `max_run_count` runs.
std::vector<OrderRun> FindOrderRuns(const Batch& batch, size_t max_run_count);

// The same, and it removes the order columns that the runs stand for.
std::vector<OrderRun> ExtractOrderRuns(Batch& batch, size_t max_run_count);

// Returns the runs of the ascending `rows` of a batch with `runs`.
std::vector<OrderRun> SelectOrderRuns(std::span<const OrderRun> runs, std::span<const uint32_t> rows);

// Creates the order columns of successive batches from their runs. These mostly lie within one step. They then share
// the columns that are constant, which so stay in the cache.
class OrderRunExpander {
 public:
  // `runs` are in canonical order, and have as many rows as `batch`.
  void SetOrderColumns(std::span<const OrderRun> runs, Batch& batch);

 private:
  ColumnPtr watermarks_;
  ColumnPtr step_numbers_;
};

}  // namespace lockstep
