#include "server/monitoring/node_status.h"

#include <future>

#include "cluster/node.h"

namespace lockstep {

std::string DescribeMissingLeader(const std::string& store_error) {
  return "the cluster has no leader at the moment" +
         (store_error.empty() ? "" : ", or this node cannot find it; its last error of the store: " + store_error);
}

std::optional<NodeStatus> QueryNodeStatus(Node& node) {
  constexpr std::chrono::seconds kExecutorTimeout{5};
  // This reference keeps the promise unbroken if the executor drops the task.
  const auto promise = std::make_shared<std::promise<NodeStatus>>();
  std::future<NodeStatus> future = promise->get_future();
  node.CallLeader([&node, promise](Leader* leader, const std::string& leader_url) {
    NodeStatus status{.is_member = node.HasView(), .leader_url = node.KnowsLiveLeader() ? leader_url : ""};
    status.awaits_older_nodes = node.AwaitsOlderNodes();
    if (!status.is_member) status.store_error = node.store_failure().message();
    if (leader != nullptr) status.cluster = leader->GetStatus();
    promise->set_value(std::move(status));
  });
  if (future.wait_for(kExecutorTimeout) != std::future_status::ready) return std::nullopt;
  return future.get();
}

}  // namespace lockstep
