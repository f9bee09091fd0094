#pragma once

#include <string_view>

#include "checkpoint/manifest.h"
#include "physical/physical_plan.h"
#include "plan/logical_plan.h"
#include "runtime/snapshot.h"

namespace lockstep {

// An updating query writes a key only when that changes, so its table needs one query from the first record on. Throws
// PlanError, which names `edit`, if `query` updates, and the job has read one of its tables or has written its sink
// with an earlier query.
void CheckUpdatedTableIsComplete(const Query& query, const proto::Manifest& manifest, std::string_view edit,
                                 bool has_predecessor = false);

// Throws PlanError if `query` upserts a topic, and an edit of that sink, from `saved` to `current`, gives a row another
// message key or partition. The earlier messages may be those of another query.
void CheckMessageKeysAreKept(const Query& query, const proto::PlanIdentity::Table& saved,
                             const proto::PlanIdentity::Table& current, const proto::JobSpec& saved_spec);

// Throws PlanError if an edit of the sink of `query`, from `saved` to `current`, would leave rows in it that no later
// row replaces: under their former message key, or with the former columns of a key that does not change again. The
// columns of a job that `has_failed` may be repaired.
void CheckUpsertedRowsStayCurrent(const Query& query, const proto::PlanIdentity::Table& saved,
                                  const proto::PlanIdentity::Table& current, const proto::Manifest& manifest,
                                  bool has_failed);

// An updating query that keeps its state writes all its keys to a new destination (Operator::RewriteResults). Records
// that in `manifest`, or throws PlanError if the query with `query_index` cannot. `saved_watermark` is its last one.
void AddSinkRewrite(const PhysicalPlan& plan, int query_index, int64_t saved_watermark, proto::Manifest& manifest);

// Throws PlanError if `plan` could skip a row of a rewrite that `manifest` lists. The destination would lack its key.
void CheckRewritesSkipNoKey(const PhysicalPlan& plan, const proto::Manifest& manifest);

// Throws PlanError if that rewrite would also reach the sink of the query with `other_index`, which has its rows.
void CheckRewriteIsNotShared(const PhysicalPlan& plan, int query_index, int other_index,
                             const proto::Manifest& manifest);

// Starts that rewrite in the `state` of `manifest`, for the sinks that the job has gained since that checkpoint.
void RequestResultRewrites(const PhysicalPlan& plan, const proto::Manifest& manifest, RestoredState& state);

}  // namespace lockstep
