#pragma once

#include "connectors/connector_context.h"
#include "connectors/sink.h"

// The 'jdbc' connector, for PostgreSQL (docs/postgresql.md).
namespace lockstep {

std::shared_ptr<const Source> CreateJdbcSource(const ConnectorContext& context);
std::shared_ptr<const Sink> CreateJdbcSink(const ConnectorContext& context);

}  // namespace lockstep
