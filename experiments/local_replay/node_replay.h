#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "cluster/attempt_runner.h"
#include "runtime/epoch_messages.h"

namespace lockstep {

// On the leader: takes the place of a lost node in a running attempt. It restores that node's key groups and partitions
// from the last checkpoint, repeats its epochs with the recorded cuts and the survivors' frames, and then takes part in
// the next checkpoint. It publishes nothing; the next attempt does. Use it on the executor.
class NodeReplay final : private AttemptChannel {
 public:
  // Epoch numbers of the attempt. The replay's engine counts from 0 instead of `first`.
  struct Epochs {
    uint64_t first = 0;
    uint64_t first_unplanned = 0;   // The lost node may have sent frames for the earlier ones.
    uint64_t first_unreported = 0;  // Node 0 has the lost node's reports for the earlier ones.
  };

  struct Callbacks {
    std::function<void(int node_index, std::string frame)> send_frame;
    std::function<void(proto::Report report)> send_report;
  };

  // `start` began the attempt.
  NodeReplay(NodeContext& context, const proto::StartAttempt& start, const proto::ReplayRequest& request,
             const CompiledPlan& plan, Epochs epochs, Callbacks callbacks);
  ~NodeReplay() override;

  // Takes the frames for the lost node from `Epochs::first` on, each sender's in their order. Throws JobError.
  void ReceiveFrame(int node_index, std::string frame);

 private:
  int node_index() const override { return node_index_; }
  int node_count() const override { return node_count_; }
  void SendReport(proto::Report report) override;
  void SendFrame(int node_index, uint64_t attempt_id, std::string frame) override;

  void HandleEpochReport(std::string frame);
  void StartNextEpoch();
  void Fail(std::string_view reason);

  const int node_index_;
  const int node_count_;
  const uint64_t attempt_id_;
  const size_t pipeline_count_;
  const Epochs epochs_;
  Callbacks callbacks_;
  std::shared_ptr<AttemptRunner> runner_;

  uint64_t next_epoch_;
  std::optional<EpochReport> report_;  // For `next_epoch_`.
  std::deque<std::string> plans_;      // From `next_epoch_` on.
  // An engine accepts no frame beyond its next epoch. By epoch number, with the sender's node index.
  std::multimap<uint64_t, std::pair<int, std::string>> early_frames_;
  int report_request_count_ = 0;  // For `next_epoch_`.
  bool has_failed_ = false;
  TaskScope scope_;
};

}  // namespace lockstep
