#pragma once

#include <functional>
#include <string>
#include <vector>

#include "audit/record_spool.h"
#include "connectors/sink.h"
#include "connectors/sink_reader.h"

namespace lockstep {

// For a sink that keeps the last row of each key: returns, for each of `expected_rows`, whether a later one with its
// key is among `committed_rows`.
std::vector<bool> FindReplacedRows(RecordSpool& expected_rows, RecordSpool& committed_rows,
                                   const std::function<std::string(std::string_view row)>& extract_key);

// For a sink with SinkProperties::extract_primary_key: passes to `consume` the last row of each key among those that
// `scan_rows` gives, unless that row is a tombstone. It sorts them in temporary files.
void ScanLastRows(const Sink& sink, const std::function<void(const AttributedRowConsumer&)>& scan_rows,
                  const AttributedRowConsumer& consume);

}  // namespace lockstep
