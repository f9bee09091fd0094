#pragma once

#include <string>
#include <vector>

#include "checkpoint/checkpoint.pb.h"
#include "connectors/sink.h"
#include "shadow/session_handover.h"

namespace lockstep {

// Keeps a session that is published out of order from replacing a later one of its key. For a sink in which no session
// replaces another, it changes and refuses nothing. The methods that find replaced rows read the sink, and block.
class UpsertedSessions {
 public:
  // `sink` must outlive the object.
  UpsertedSessions(const LogicalPlan& plan, const TablePtr& table, const Sink& sink);

  // Removes the missing rows whose key has a later session, in the sink or among them, and returns them.
  std::vector<Row> ExtractReplacedRows(HandoverResult& result) const;

  // Returns `staged_bytes` without such rows.
  std::string RemoveReplacedRows(std::string_view staged_bytes) const;

  // Throws PlanError if the job could publish a later session between the reading of the sink and a publication.
  void CheckJobIsStopped(const proto::JobRecord& job) const;

 private:
  std::vector<bool> FindReplacedRows(const std::vector<std::string>& staged_rows) const;

  const SinkLayout layout_;
  const Sink& sink_;
  bool replaces_sessions_ = false;
  bool has_start_in_key_ = false;
};

}  // namespace lockstep
