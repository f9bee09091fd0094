#include "cluster/replay/frame_log.h"

#include <algorithm>

#include "cluster/replay/replay_frames.h"

namespace lockstep {
namespace {

constexpr size_t kMemoryShareDivisor = 4;

}  // namespace

bool SupportsReplay(const NodeOptions& options, const proto::View& view) {
  return options.replays_lost_node && view.group_size() == 1 && view.members_size() > 1 &&
         view.members_size() < options.engine.grid_min_node_count;
}

FrameLog::FrameLog(NodeContext& context, ViewChannel& channel, proto::StartAttempt start)
    : context_(context), channel_(channel), start_(std::move(start)), peers_(channel.node_count()) {}

void FrameLog::SendFrame(int node_index, uint64_t attempt_id, std::string frame) {
  if (has_failed_) return;
  if (node_index == lost_node_index_) return SendToReplay(std::move(frame));
  Peer& peer = peers_.at(node_index);
  // The loss of the leader always rolls the job back.
  if (node_index > 0) RecordFrame(peer, frame);
  if (!peer.is_isolated) channel_.SendFrame(node_index, attempt_id, std::move(frame));
}

void FrameLog::RecordFrame(Peer& peer, const std::string& frame) {
  const bool is_plan = GetFrameKind(frame) == FrameKind::kPlan;
  const uint64_t epoch_number = is_plan ? peer.sent_plan_count++ : GetTrailer(frame).epoch_number;
  if (is_plan) RecordPlan(frame, epoch_number);
  if (epoch_number < first_logged_epoch_) return;
  peer.sent_frames.emplace(epoch_number, frame);
  byte_count_ += frame.size();
  const size_t max_bytes =
      context_.options.engine.memory_limit / std::max(start_.job_count(), 1U) / kMemoryShareDivisor;
  if (byte_count_ > max_bytes) DiscardFramesBefore(epoch_number + 1);
}

void FrameLog::RecordPlan(std::string_view frame, uint64_t epoch_number) {
  if (epoch_number < plan_count_) return;  // The leader sends each plan to every follower.
  ++plan_count_;
  const size_t pipeline_count = runner_->compiled_plan().plan->pipelines.size();
  if (ParseFrame<EpochPlan>(frame, pipeline_count).is_checkpoint) unsaved_checkpoint_epochs_.push_back(epoch_number);
}

void FrameLog::DiscardFramesBefore(uint64_t epoch_number) {
  first_logged_epoch_ = std::max(first_logged_epoch_, epoch_number);
  for (Peer& peer : peers_) {
    const auto end = peer.sent_frames.lower_bound(epoch_number);
    for (auto entry = peer.sent_frames.begin(); entry != end; ++entry) byte_count_ -= entry->second.size();
    peer.sent_frames.erase(peer.sent_frames.begin(), end);
  }
}

void FrameLog::ReceiveFrame(int node_index, std::string frame) {
  if (has_failed_ || peers_.at(node_index).is_isolated) return;
  try {
    DispatchFrame(node_index, std::move(frame));
  } catch (const std::runtime_error&) {
    Fail(DescribeFailure(std::current_exception()));
  }
}

void FrameLog::DispatchFrame(int node_index, std::string frame) {
  if (GetFrameKind(frame) != FrameKind::kReplay) return DeliverFrame(node_index, std::move(frame));
  if (!lost_node_index_) return early_frames_.push_back(std::move(frame));
  frame.erase(0, sizeof(FrameKind));
  replay_ != nullptr ? replay_->ReceiveFrame(node_index, std::move(frame))
                     : DeliverFrame(*lost_node_index_, std::move(frame));
}

void FrameLog::DeliverFrame(int node_index, std::string frame) {
  Peer& peer = peers_.at(node_index);
  const FrameKind kind = GetFrameKind(frame);
  if (kind == FrameKind::kReport) ++peer.received_report_count;
  // A plan follows this node's report, so the runner has compiled the job.
  if (kind == FrameKind::kPlan && runner_->compiled_plan().plan != nullptr) RecordPlan(frame, plan_count_);
  if (kind == FrameKind::kData) {
    const FrameTrailer trailer = GetTrailer(frame);
    if (!peer.received_hops.emplace(trailer.epoch_number, trailer.hop).second) return;
    peer.first_reproducible_epoch = std::max(peer.first_reproducible_epoch, trailer.first_reproducible_epoch);
  }
  runner_->ReceiveFrame(node_index, std::move(frame));
}

void FrameLog::HandleCommand(const proto::Command& command) {
  if (command.has_replay_node()) return StartReplay(command.replay_node());
  if (!command.has_commit_checkpoint() || unsaved_checkpoint_epochs_.empty()) return;
  first_epoch_ = unsaved_checkpoint_epochs_.front() + 1;
  unsaved_checkpoint_epochs_.pop_front();
  DiscardFramesBefore(first_epoch_);
  for (Peer& peer : peers_) {
    peer.received_hops.erase(peer.received_hops.begin(), peer.received_hops.lower_bound({first_epoch_, {}}));
  }
}

std::optional<std::string> FrameLog::FindReplayObstacle(const Peer& lost_peer) const {
  // The lost node's part might be saved, and the other parts might depend on its frames without a check here.
  if (node_index() == 0 && !unsaved_checkpoint_epochs_.empty()) return "a checkpoint is in progress";
  if (node_index() == 0 && lost_peer.sent_plan_count == 0) return "the attempt has only just begun";
  if (lost_peer.first_reproducible_epoch > first_epoch_) return "it has spilled, or made an override that is not saved";
  if (first_logged_epoch_ > first_epoch_) return "the frames since the last checkpoint exceeded their memory";
  return std::nullopt;
}

void FrameLog::StartReplay(const proto::ReplayRequest& request) {
  const auto lost_index = static_cast<int>(request.node_index());
  Peer& peer = peers_.at(lost_index);
  peer.is_isolated = true;
  channel_.RemoveChild(lost_index);
  if (const std::optional<std::string> obstacle = FindReplayObstacle(peer)) {
    return Fail(DescribeFailure(
        std::make_exception_ptr(TransientError("node {} cannot be replayed alone: {}", lost_index, *obstacle))));
  }
  lost_node_index_ = lost_index;
  if (node_index() == 0) {
    replay_ = std::make_unique<NodeReplay>(
        context_, start_, request, runner_->compiled_plan(),
        NodeReplay::Epochs{first_epoch_, peer.sent_plan_count, peer.received_report_count},
        NodeReplay::Callbacks{[this](int index, std::string frame) { SendFromReplay(index, std::move(frame)); },
                              [this](proto::Report report) { channel_.ForwardReport(std::move(report)); }});
  }
  for (const auto& [epoch_number, frame] : peer.sent_frames) SendToReplay(frame);
  for (std::string& frame : std::exchange(early_frames_, {})) ReceiveFrame(0, std::move(frame));
}

void FrameLog::SendToReplay(std::string frame) {
  if (replay_ != nullptr) return replay_->ReceiveFrame(0, std::move(frame));
  channel_.SendFrame(0, start_.job().attempt_id(), PrependKind(FrameKind::kReplay, frame));
}

void FrameLog::SendFromReplay(int node_index, std::string frame) {
  if (has_failed_ || peers_.at(node_index).is_isolated) return;
  if (node_index == 0) return DeliverFrame(*lost_node_index_, std::move(frame));
  channel_.SendFrame(node_index, start_.job().attempt_id(), PrependKind(FrameKind::kReplay, frame));
}

void FrameLog::Fail(const proto::Failure& failure) {
  has_failed_ = true;
  proto::Report report;
  report.set_attempt_id(start_.job().attempt_id());
  *report.mutable_attempt_failure() = failure;
  SendReport(std::move(report));
}

}  // namespace lockstep
