#pragma once

#include <map>

#include "audit/stored_job.h"
#include "connectors/sink_reader.h"

namespace lockstep {

// Passes to `consumers`, by a sink's table index, the rows that the checkpoints of `job` hold for publication. Some may
// be published already, but none that the sink has recorded as published, since no recovery would restore those. The
// published ones of a running job may be omitted. Blocks.
void ReadUnpublishedRows(ObjectStore& store, const StoredJob& job, const JobConnectors& connectors,
                         const std::map<int, AttributedRowConsumer>& consumers);

}  // namespace lockstep
