#pragma once

#include <memory>

#include "connectors/sink_committer.h"
#include "plan/table_definition.h"
#include "store/object_store.h"

namespace lockstep {

// Returns a publisher for a sink with `needs_stored_progress`. It passes each segment to `publisher` and then records
// it in the job's store, so a recovery repeats only a segment whose publication was interrupted. It logs a warning
// for the segment that may be such a one. The attempt has started from `restored_checkpoint_id`. Performs no I/O.
std::unique_ptr<SinkPublisher> CreateStoredProgressPublisher(std::unique_ptr<SinkPublisher> publisher,
                                                             std::shared_ptr<ObjectStore> store,
                                                             const TableDefinition& table,
                                                             uint64_t restored_checkpoint_id, PublisherOptions options);

}  // namespace lockstep
