#pragma once

#include <map>
#include <string>
#include <vector>

#include "native/chain/chain_operator.h"
#include "physical/operator_steps.h"

namespace lockstep {

// Plans the timeline of one chain (native/chain/timeline.h), and connects the chain's operators to it.
class ChainPlanner {
 public:
  // Adds the timeline to `nodes`. `streams` has the watermarks of all tables below `root`, and as its only input the
  // rows of ListChainScans(root). The references must outlive the planner.
  ChainPlanner(const ReplacedNode& root, const OperatorStreams& streams, std::vector<int> query_indexes,
               const StateNames& state_names, StreamBuilder& builder, std::vector<PhysicalNode>& nodes);

  const std::vector<int>& query_indexes() const { return query_indexes_; }

  // Identifies the state of `node`, which is the root or one of its joins.
  std::string GetIdentity(const ReplacedNode& node) const;

  // In both, each input of `step` has one stream for each producer.
  // Adds the operators of a join, for which `step` has the name and the inputs. Returns the streams of its results.
  std::vector<StreamId> AddJoin(const ReplacedNode& node, OperatorStep step);
  // Changes the step of any other root so that it receives its rows in canonical order and with exact watermarks.
  void ConnectRoot(OperatorStep& step);

 private:
  using StageFactory = std::function<std::unique_ptr<Operator>(const OperatorContext& context, TimelineView& timeline)>;

  std::vector<ChainProducer> ListChainProducers(const ReplacedNode& node) const;
  void IndexNodes(const ReplacedNode& node, size_t node_index);
  void ConnectStep(const ReplacedNode& node, const std::vector<ChainProducer>& producers, OperatorStep& step,
                   StageFactory create_stage);
  StreamId AddNode(std::string description, OperatorStep step);

  const ReplacedNode& root_;
  std::vector<int> query_indexes_;
  StreamBuilder& builder_;
  std::vector<PhysicalNode>& nodes_;
  std::vector<WatermarkNode> watermark_nodes_;
  std::map<const ReplacedNode*, size_t> node_indexes_;  // Into `watermark_nodes_`.
  StreamId timeline_;
};

// The scans that the operators of the chain of `root` read directly.
std::vector<const ReplacedNode*> ListChainScans(const ReplacedNode& root);

// Whether the operator of `root`, or another of its chain, has a state TTL.
bool NeedsTicks(const ReplacedNode& root);

}  // namespace lockstep
