#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "types/order_key.h"

namespace lockstep {

// Returns the OperatorStep::state_id for text that identifies an operator's state and its layout.
std::string ComputeStateId(std::string_view identity);

// The same state has another id in each mode.
std::string MakeModeStateId(const std::string& base_id, ScanMode mode);
std::string_view GetBaseStateId(std::string_view state_id);

// Where checkpoints keep the state behind one output of an operator. The ids are part of the stored blocks and decide
// their placement, so they stay as they were first assigned, even if a later plan would derive others.
struct StateName {
  std::string key;          // Identifies the state's meaning, layout and start, whichever operator holds it.
  std::string state_id;     // Of that operator.
  uint64_t member_id = 0;   // For an aggregate: AggregateMember::member_id.
  bool is_adopted = false;  // An edit has given the state another key.
  // These two are not stored.
  std::string layout;              // How the operator encodes the state, apart from its node's parameters.
  std::string grouping_signature;  // For an aggregate: its input, keys and time.
  // Stored: the ids of the operators that hold its boundary rows (native/consumer_watermark.h), by input. Empty in a
  // name of release 0.4.0.
  std::vector<std::string> input_state_ids;
};

using StateNames = std::map<std::string, StateName>;  // By key.

// Returns the element of `assigned_names` for the state with `layout` of the node with `signature`, or else a new name
// with the state id of `operator_identity`. That is empty if the operator holds no other state.
StateName FindOrCreateStateName(const StateNames& assigned_names, const std::string& layout,
                                const std::string& signature, std::string_view operator_identity = {});

}  // namespace lockstep
