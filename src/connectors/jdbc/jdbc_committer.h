#pragma once

#include "connectors/jdbc/marker_table.h"

namespace lockstep {

// Publishes each part of an OutputUnit in one transaction, with its entry in the unit table.
std::unique_ptr<SinkCommitter> CreateJdbcCommitter(std::shared_ptr<const JdbcSinkOptions> options);

}  // namespace lockstep
