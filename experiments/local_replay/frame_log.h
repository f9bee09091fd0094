#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/attempt_runner.h"
#include "cluster/replay/node_replay.h"
#include "cluster/view_channel.h"

namespace lockstep {

// Whether attempts on `view` log their frames. Relays in the exchange or the control tree cannot be replayed.
bool SupportsReplay(const NodeOptions& options, const proto::View& view);

// Stands between one node's AttemptRunner and its view, and keeps the frames that it has sent since the last
// checkpoint.
//
// When a follower is lost, each survivor sends those for it to a NodeReplay on the leader, and from then on exchanges
// frames with that instead. The survivors' engines notice only a delay. The replay sends frames that the lost node had
// already sent; they are equivalent if neither node's timing has affected them, and are dropped here. If that or any
// other precondition fails, the attempt fails, and the job is rolled back. Use it on the executor.
class FrameLog final : public AttemptChannel {
 public:
  FrameLog(NodeContext& context, ViewChannel& channel, proto::StartAttempt start);

  // Must precede every other call. `runner` must outlive the log, or be stopped first.
  void SetRunner(AttemptRunner& runner) { runner_ = &runner; }

  int node_index() const override { return channel_.node_index(); }
  int node_count() const override { return channel_.node_count(); }
  void SendReport(proto::Report report) override { channel_.SendReport(std::move(report)); }
  void SendFrame(int node_index, uint64_t attempt_id, std::string frame) override;

  void ReceiveFrame(int node_index, std::string frame);
  void HandleCommand(const proto::Command& command);

  // Exchanges no further frame with this node.
  void IsolatePeer(int node_index) { peers_.at(node_index).is_isolated = true; }

 private:
  struct Peer {
    std::multimap<uint64_t, std::string> sent_frames;  // By epoch number.
    std::set<std::pair<uint64_t, HopId>> received_hops;
    uint64_t sent_plan_count = 0;
    uint64_t received_report_count = 0;
    uint64_t first_reproducible_epoch = 0;
    bool is_isolated = false;
  };

  void RecordFrame(Peer& peer, const std::string& frame);
  void RecordPlan(std::string_view frame, uint64_t epoch_number);
  void DiscardFramesBefore(uint64_t epoch_number);
  void DispatchFrame(int node_index, std::string frame);
  void DeliverFrame(int node_index, std::string frame);
  std::optional<std::string> FindReplayObstacle(const Peer& lost_peer) const;
  void StartReplay(const proto::ReplayRequest& request);
  void SendToReplay(std::string frame);
  void SendFromReplay(int node_index, std::string frame);
  void Fail(const proto::Failure& failure);

  NodeContext& context_;
  ViewChannel& channel_;
  const proto::StartAttempt start_;
  AttemptRunner* runner_ = nullptr;
  std::vector<Peer> peers_;  // By node index.
  size_t byte_count_ = 0;
  uint64_t plan_count_ = 0;
  uint64_t first_epoch_ = 0;         // The one after the last saved checkpoint.
  uint64_t first_logged_epoch_ = 0;  // Later than that if the log has outgrown its memory.
  std::deque<uint64_t> unsaved_checkpoint_epochs_;
  std::optional<int> lost_node_index_;
  std::vector<std::string> early_frames_;  // From the replay. They have overtaken its ReplayRequest.
  std::unique_ptr<NodeReplay> replay_;     // On the leader.
  bool has_failed_ = false;
};

}  // namespace lockstep
