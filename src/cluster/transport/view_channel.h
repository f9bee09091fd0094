#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "cluster/node_context.h"
#include "cluster/transport/peer_links.h"

namespace lockstep {

// The control tree has two levels. The members after the leader form groups of `group_size`, and the first of each
// group relays between the leader and the rest. With a size of sqrt(N), no node has more than sqrt(N) neighbours.
int ChooseGroupSize(int node_count, int tree_min_node_count);
int GetParentIndex(int node_index, int group_size);

// One member's connections within one view. Every peer that it sends to is watched, and a failed link ends the view,
// so messages need no acknowledgement. Use it on the executor.
class ViewChannel {
 public:
  using ReportHandler = std::function<void(const proto::Report& report)>;

  // On the leader, `on_report` receives the reports of all members, never inside a call.
  ViewChannel(NodeContext& context, PeerLinks& links, proto::View view, int node_index, ReportHandler on_report);
  ~ViewChannel() { links_.UnwatchAll(); }

  const proto::View& view() const { return view_; }
  int node_index() const { return node_index_; }
  int node_count() const { return view_.members_size(); }
  uint64_t GetParentId() const;  // 0 on the leader.
  std::optional<int> FindNodeIndex(uint64_t node_id) const;

  // Whether the node has several children and hears none of them.
  bool IsIsolated() const;

  // These set the message's view id.
  void SendToChildren(proto::ControlMessage message);
  void SendToParent(proto::ControlMessage message);

  void SendReport(proto::Report report);
  void ForwardReport(proto::Report report);
  void SendFrame(int node_index, uint64_t attempt_id, std::string frame);

 private:
  void FlushReports();

  PeerLinks& links_;
  proto::View view_;
  int node_index_;
  ReportHandler on_report_;
  std::vector<Endpoint> endpoints_;
  absl::flat_hash_map<uint64_t, int> node_indexes_;
  std::vector<int> child_indexes_;
  proto::ReportBatch unsent_reports_;
  TaskScope scope_;
};

}  // namespace lockstep
