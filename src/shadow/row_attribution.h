#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "shadow/input_tracer.h"

// Flink records no schedule, so only the bounds and values of a session row show which records it has. A row counts as
// having certain records only if the query computes that row from them.
namespace lockstep {

struct SessionRecord {
  TracedRow record;
  std::optional<TimeRange> own_session;  // Nothing if it is in no row of Lockstep, as a late record is.
};

// Whether the query computes the row from exactly these records, which are in the order of their arrival.
using RowTest = std::function<bool(const std::vector<const TracedRow*>& records)>;

// `records` are those of the row's key within its bounds, in the order of their arrival. It tries each set of
// Lockstep's sessions among them, with the first or the last few of the other records. Returns the sessions that have
// records in the row, or nothing unless exactly one set passes `gives_row`.
std::optional<std::vector<TimeRange>> AttributeRow(const std::vector<const SessionRecord*>& records,
                                                   const RowTest& gives_row);

struct Publication {
  TimeRange own_session;
  std::vector<const SessionRecord*> records;
  std::vector<size_t> flink_row_indexes;  // Of the rows that have some of those records too.
};

// `reconcile` publishes the records of one session that are in none of the rows that Flink has committed by then.
// Returns the explanation of such a row by `records` that repeats the fewest rows of Flink. `flink_row_indexes` has the
// row of each record that Flink has committed.
std::optional<Publication> AttributePublishedRow(const std::vector<const SessionRecord*>& records,
                                                 const std::map<const SessionRecord*, size_t>& flink_row_indexes,
                                                 const RowTest& gives_row);

// Whether two rows of `root` are equal, apart from the rounding of floating-point sums of `term_count` terms.
bool AreRowsEqualUpToRounding(const LogicalNode& root, const Row& left, const Row& right, size_t term_count);

}  // namespace lockstep
