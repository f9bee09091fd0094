#pragma once

#include <memory>

#include "connectors/connector_context.h"
#include "connectors/sink.h"
#include "store/object_store.h"

namespace lockstep {

// Creates the sink of a table with 'connector' = 'filesystem', whose path is a directory or s3://bucket/prefix.
std::shared_ptr<const Sink> CreateFileSink(const ConnectorContext& context);

// The same sink with its files in `store` instead of under the table's path.
std::shared_ptr<const Sink> CreateFileSinkOnStore(OptionReader& options, std::shared_ptr<ObjectStore> store);

}  // namespace lockstep
