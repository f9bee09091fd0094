#pragma once

#include <memory>

#include "connectors/kafka/client/client_options.h"
#include "connectors/source.h"

namespace lockstep {

// Returns a monitor whose thread polls the leaders of `partitions`. It starts as after SetOutage(outage_duration).
// `options` tell how long after an outage the retries of producers can become readable.
std::shared_ptr<OutageMonitor> StartLeaderMonitor(const KafkaClientOptions& client_options,
                                                  const WatermarkOptions& options,
                                                  const std::vector<PartitionInfo>& partitions,
                                                  Duration outage_duration);

}  // namespace lockstep
