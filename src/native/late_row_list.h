#pragma once

#include <array>
#include <cstdint>
#include <utility>
#include <vector>

#include "native/operator.h"

namespace lockstep {

// Collects the late rows of one input batch for one output. Not thread-safe.
class LateRowList {
 public:
  void AddRow(uint32_t row, Lateness lateness) { rows_[static_cast<size_t>(lateness)].push_back(row); }

  // Leaves the list empty.
  void ReportRows(int output_index, const Batch& input, OperatorOutput& output) {
    for (const Lateness lateness : {Lateness::kDropped, Lateness::kPartial}) {
      const std::vector<uint32_t> rows = std::exchange(rows_[static_cast<size_t>(lateness)], {});
      if (!rows.empty()) output.ReportLateRows(output_index, input, rows, lateness);
    }
  }

 private:
  std::array<std::vector<uint32_t>, 2> rows_;  // By Lateness.
};

}  // namespace lockstep
