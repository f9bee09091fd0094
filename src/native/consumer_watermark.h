#pragma once

#include <memory>

#include "native/operator.h"
#include "native/watermark_tree.h"

// A keep-first row whose time equals its watermark is a boundary row. It fires when that watermark is passed, and is
// the only derived row that can be late. In append order, its consumer's other inputs may then still be behind
// (journal/derived-row-order.md). All rows here have watermarks and sort keys.
namespace lockstep {

// Keeps the boundary rows, or else the others.
std::shared_ptr<const Transform> CreateBoundaryRowFilter(bool keeps_boundary_rows);

// Gives each boundary row of input 0 its consumer's watermark. Input 1 is the consumer's SourceStep::kWatermarkOutput,
// in order. A row that precedes that watermark then looks like any row of its time. The operator may start without
// state beside a restored deduplication from watermark order, in which no input is ever behind.
// The consumer is the root of `nodes`.
std::unique_ptr<Operator> CreateConsumerWatermarkOperator(const std::vector<WatermarkNode>& nodes,
                                                          size_t deduplication_index);

}  // namespace lockstep
