#pragma once

#include <memory>
#include <string_view>

#include "common/record_spool.h"
#include "expression/row_evaluator.h"
#include "formats/format.h"
#include "plan/table_definition.h"

namespace lockstep {

// Sorts the lines of copy_format.h by a table's event time, which the server cannot compute. Lines with equal times
// keep their order, and those without a time come last. It spills to the temporary directory. Not thread-safe.
class EventTimeSorter {
 public:
  explicit EventTimeSorter(const TableDefinition& table);

  // `line` ends with its line feed.
  void AddLine(std::string_view line);

  void Finish(const RecordConsumer& consume) &&;

 private:
  int64_t ComputeEventTime(std::string_view line);

  std::unique_ptr<Decoder> decoder_;
  RowEvaluator evaluate_;
  RecordSorter sorter_;
  uint64_t line_count_ = 0;
};

}  // namespace lockstep
