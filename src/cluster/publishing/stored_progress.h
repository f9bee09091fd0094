#pragma once

#include <memory>

#include "connectors/sink_committer.h"
#include "store/object_store.h"

namespace lockstep {

// Returns a publisher for a sink with `needs_stored_progress`. It passes each segment to `publisher` and then records
// it in the job's store, so a recovery repeats only a segment whose publication was interrupted. Performs no I/O.
std::unique_ptr<SinkPublisher> CreateStoredProgressPublisher(std::unique_ptr<SinkPublisher> publisher,
                                                             std::shared_ptr<ObjectStore> store, int table_index,
                                                             PublisherOptions options);

}  // namespace lockstep
