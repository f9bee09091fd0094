#pragma once

#include <memory>

#include "connectors/kafka/client/kafka_client.h"
#include "connectors/source_retention.h"

namespace lockstep {

std::shared_ptr<const SourceRetention> CreateTopicRetention(std::shared_ptr<ConnectionContext> context);

}  // namespace lockstep
