#pragma once

#include <memory>

#include "native/chain/timeline_view.h"
#include "native/serial_operator.h"

// The results of a ChainStageFactory. With `buffers_trailing_rows`, their input can have trailing rows (MarkerBound).
namespace lockstep {

// `inner` receives each row with its exact watermark, as from a table. Its results are not changed.
//
// With a `state_ttl_ms`, the rows also have their clock in a further column. Before such a row, `inner` has fired every
// timer whose TimelineView::GetFiringClock is at least `state_ttl_ms` below that clock.
std::unique_ptr<Operator> CreateTimerStage(TimelineView& timeline, std::unique_ptr<Operator> inner,
                                           bool buffers_trailing_rows, int64_t state_ttl_ms);

// For an `inner` without timers. The rows of each input have their clock in a further column. Each entry is in the
// timeline during a call of its Advance.
std::unique_ptr<Operator> CreateClockStage(TimelineView& timeline, std::unique_ptr<Operator> inner,
                                           bool buffers_trailing_rows);

struct JoinStageOptions {
  bool buffers_trailing_rows = false;
  // The rows of output 0 are for a ChainProducer::Kind::kJoin. Otherwise they have the order keys of a serial operator.
  // Those of any further output always are, as with `keeps_order`.
  bool emits_ranks = false;
  bool keeps_order = false;             // Across shards. Otherwise a rank is exact only in its step.
  bool is_resolver = false;             // Its results rank among those of its only producer.
  bool reports_entry_progress = false;  // See kEntryProgressBase.
};

// `join` receives every watermark. The position of each of its rows must be the index of the call that caused it,
// counted from 0 after each FinishSteps. The rows of one call rank by their sort keys, if any, and then as emitted.
std::unique_ptr<Operator> CreateJoinStage(TimelineView& timeline, std::unique_ptr<SerialComputation> join,
                                          JoinStageOptions options);

}  // namespace lockstep
