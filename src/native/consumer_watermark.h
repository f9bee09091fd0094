#pragma once

#include <memory>

#include "native/operator.h"

// A keep-first row whose time equals its watermark is a boundary row. It fires when that watermark is passed, and is
// the only derived row that can be late. In append order, its consumer's other inputs may then still be behind
// (journal/derived-row-order.md). All rows here have watermarks and sort keys.
namespace lockstep {

// Keeps the boundary rows, or else the others.
std::shared_ptr<const Transform> CreateBoundaryRowFilter(bool keeps_boundary_rows);

// The scans of a consumer from left to right, of which those from `begin` up to `end` belong to the deduplication.
struct ScanRange {
  size_t begin = 0;
  size_t end = 0;
  size_t scan_count = 0;
};

// Gives each boundary row of input 0 its consumer's watermark. Input 1 is the consumer's SourceStep::kWatermarkOutput,
// in order. A row that precedes that watermark then looks like any row of its time. The operator may start without
// state beside a restored deduplication from watermark order, in which no input is ever behind.
std::unique_ptr<Operator> CreateConsumerWatermarkOperator(ScanRange scans);

}  // namespace lockstep
