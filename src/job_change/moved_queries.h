#pragma once

#include "checkpoint/checkpoint.pb.h"
#include "checkpoint/manifest.h"
#include "plan/logical_plan.h"

// Several tables can read one topic or directory, each at its own positions. A query that emits its rows at once has no
// window start to divide its rows from those of a removed query, so only the positions can do that.
namespace lockstep {

using TablePositionList = google::protobuf::RepeatedPtrField<proto::TablePositions>;

// Returns where the query reads each of its tables in `checkpoint`, which needs only tables and progress.
TablePositionList ListQueryPositions(const proto::Manifest& checkpoint, const proto::PlanIdentity& identity,
                                     const proto::PlanIdentity::Query& query);

// `start` is that of the new `query` in `table`, and `end` that of a removed query of its sink in another table. Throws
// PlanError if the new query would repeat a record, or omit one although it `replaces` the other in this edit.
void CheckPositionsContinue(const Query& query, const TableDefinition& table, const proto::TablePositions& start,
                            const proto::TablePositions& end, bool replaces);

}  // namespace lockstep
