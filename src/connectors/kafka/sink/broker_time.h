#pragma once

#include <string>

#include "connectors/kafka/client/kafka_client.h"
#include "connectors/kafka/sink/broker_clock.h"

namespace lockstep {

// Samples the time of the leader of partition 0 of `topic`, whatever its message.timestamp.type: it aborts an empty
// transaction there, and reads the control batch, which that broker has stamped. Blocks. Throws TransientError. After a
// permanent error it logs a warning, and lets the node's clock stand in.
void MeasureBrokerTime(KafkaClient& client, TopicMetadata& topic, const std::string& transactional_id_prefix,
                       BrokerClock& clock);

}  // namespace lockstep
