#pragma once

#include <memory>

#include "connectors/connector_context.h"
#include "connectors/sink.h"

namespace lockstep {

// 'connector' = 'print': writes each checkpoint's rows to the standard output as JSON lines. It keeps no record of
// them, so a recovery may print a checkpoint's rows again.
std::shared_ptr<const Sink> CreatePrintSink(const ConnectorContext& context);

// 'connector' = 'blackhole': discards rows without encoding them.
std::shared_ptr<const Sink> CreateBlackholeSink(const ConnectorContext& context);

}  // namespace lockstep
