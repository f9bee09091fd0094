#pragma once

#include <cstdint>
#include <string>

#include "cluster/control.pb.h"

namespace lockstep {

// How one node's share of an attempt reaches the other nodes and the leader. Use it on the executor.
class AttemptChannel {
 public:
  virtual ~AttemptChannel() = default;

  virtual int node_index() const = 0;
  virtual int node_count() const = 0;

  // Sets the report's node index.
  virtual void SendReport(proto::Report report) = 0;
  virtual void SendFrame(int node_index, uint64_t attempt_id, std::string frame) = 0;
};

}  // namespace lockstep
