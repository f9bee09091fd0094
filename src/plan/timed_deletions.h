#pragma once

#include "plan/connector_traits.h"
#include "plan/node_kinds.h"

namespace lockstep {

// Whether the deletions of `versions`, the right input of a temporal join, have an event time and so can be late.
// A change event has one, and a tombstone of 'upsert-kafka' does not.
inline bool HasTimedDeletions(const LogicalNode& versions) {
  return GetConnectorTraits(*std::get<ScanNode>(CollectScans(versions).at(0)->operation).table).has_change_events;
}

}  // namespace lockstep
