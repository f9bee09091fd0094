#pragma once

#include <memory>

#include "connectors/kafka/sink/sink_commit_log.h"
#include "connectors/sink_reader.h"
#include "plan/logical_plan.h"

namespace lockstep {

// Performs no I/O.
std::unique_ptr<SinkReader> CreateKafkaSinkReader(TablePtr table, std::shared_ptr<const KafkaSinkOptions> options);

}  // namespace lockstep
