#pragma once

#include "sql/binder/insert_binder.h"
#include "sql/compile_job.h"

namespace lockstep {

// A bound INSERT statement with its job's configuration. It owns none of its references.
struct BoundQuery {
  const SinkInput& input;
  const BoundTable& sink;
  SqlLocation location;
  // Otherwise the query has the identity that it would have without the sink's check for NOT NULL.
  bool is_check_in_identity = true;
  const OptionMap& settings;
  WindowEndBounds window_end_bounds;
  const CompileOptions& options;
  // Adds to the size of the job, in the unit of kMaxJobSize. Throws PlanError above the limit.
  std::function<void(int64_t size)> charge_size;
};

// Runs the planner's passes in order. Throws PlanError if one cannot plan the query.
Query PlanQuery(const BoundQuery& bound);

}  // namespace lockstep
