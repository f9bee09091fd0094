#pragma once

#include <memory>

#include "connectors/kafka/client/broker_connection.h"
#include "connectors/source_offsets.h"

namespace lockstep {

// Lists a table's end offsets, and commits to its 'properties.group.id'. Throws PlanError for invalid options.
std::shared_ptr<SourceOffsets> CreateConsumerOffsets(OptionReader& options, const KafkaClientOptions& client_options);

}  // namespace lockstep
