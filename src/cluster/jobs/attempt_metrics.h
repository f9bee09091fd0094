#pragma once

#include "cluster/control.pb.h"
#include "runtime/engine_metrics.h"

namespace lockstep {

proto::AttemptMetrics EncodeMetrics(const EngineMetrics& metrics);

// Adds the figures of other nodes to `total`, whose size does not grow with their number.
void MergeMetrics(const proto::AttemptMetrics& metrics, proto::AttemptMetrics& total);

}  // namespace lockstep
