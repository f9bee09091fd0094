#pragma once

#include <map>
#include <memory>
#include <vector>

#include "native/operator.h"
#include "native/watermark_tree.h"

// A *chain* is a stateful operator with the interval and temporal joins directly below it. Its *timeline* numbers the
// changes of all watermarks in its subtree, in canonical order. Every shard of the chain receives the timeline, and so
// can give each row its rank and the watermark that it meets in the reference (journal/operator-chains.md).
namespace lockstep {

// The BIGINT columns of a timeline entry. Two columns for each WatermarkNode follow: its input watermark, and the
// clock of its state TTL.
enum TimelineColumn : int {
  kEntryNumberColumn,
  kCauseColumn,  // The four fields of a Cause. The records up to it precede the entry.
  kFirstWatermarkColumn = kCauseColumn + 4,
};

// Keeps the greatest order key of each batch of a table's rows, as the fields of a Cause.
std::shared_ptr<const Transform> CreateLastCauseTransform();

// Returns the only instance of the operator that emits the timeline. Its inputs are the ordered
// SourceStep::kWatermarkOutput of the tables in `partition_counts`, and results of CreateLastCauseTransform. An entry
// follows each such record in the same epoch, so that no record waits for a change of a watermark.
std::unique_ptr<Operator> CreateTimelineOperator(std::vector<WatermarkNode> nodes,
                                                 const std::map<int, int>& partition_counts);

// Drops every row, so that its consumer receives only the watermark.
std::shared_ptr<const Transform> CreateDiscardingTransform();

// Emits the BIGINT columns (`producer_index`, watermark) whenever its input watermark rises.
std::unique_ptr<Operator> CreateProgressReporter(size_t producer_index);

}  // namespace lockstep
