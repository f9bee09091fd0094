#pragma once

#include "connectors/jdbc/marker_table.h"
#include "connectors/sink_reader.h"

namespace lockstep {

// A payload is a row in the text format of COPY, with one spelling for each value.
std::unique_ptr<SinkReader> CreateJdbcSinkReader(std::shared_ptr<const JdbcSinkOptions> options);

}  // namespace lockstep
