#include "cluster/replay/node_replay.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/backoff.h"
#include "cluster/replay/replay_frames.h"
#include "formats/compression.h"

namespace lockstep {
namespace {

constexpr uint64_t kUnlimitedBatchSize = uint64_t{1} << 40;

// The lost node can have passed a cut that the replay never reaches, with more memory or an override that it had not
// used.
constexpr int kMaxReportRequestCount = 25;
constexpr Duration kFirstReportRequestDelay = std::chrono::milliseconds(1);
constexpr Duration kMaxReportRequestDelay = std::chrono::milliseconds(50);

std::shared_ptr<AttemptRunner> CreateRunner(NodeContext& context, AttemptChannel& channel, proto::StartAttempt start,
                                            const proto::ReplayRequest& request, CompiledPlan plan) {
  proto::Manifest manifest;
  LOCKSTEP_CHECK(manifest.ParseFromString(request.manifest()), "the leader's own manifest cannot be parsed");
  manifest.clear_pending();
  // The recorded cuts set the size and the pace of epochs, so the engine must report all that it has, without waiting.
  manifest.mutable_spec()->set_batch_size(kUnlimitedBatchSize);
  manifest.mutable_spec()->set_checkpoint_interval_ms(1);
  plan.spec_bytes = manifest.spec().SerializeAsString();
  start.set_manifest(Compress(Codec::kZstd, manifest.SerializeAsString()));
  start.mutable_job()->set_attempt_id(request.part_attempt_id());
  return std::make_shared<AttemptRunner>(context, channel, std::move(start), std::move(plan));
}

}  // namespace

NodeReplay::NodeReplay(NodeContext& context, const proto::StartAttempt& start, const proto::ReplayRequest& request,
                       const CompiledPlan& plan, Epochs epochs, Callbacks callbacks)
    : node_index_(static_cast<int>(request.node_index())),
      node_count_(start.key_group_ends_size()),
      attempt_id_(start.job().attempt_id()),
      pipeline_count_(plan.plan->pipelines.size()),
      epochs_(epochs),
      callbacks_(std::move(callbacks)),
      runner_(CreateRunner(context, *this, start, request, plan)),
      next_epoch_(epochs.first),
      scope_(context.executor) {
  spdlog::info("job '{}': replaying {} epochs of node {}", start.job().name(), epochs.first_unplanned - epochs.first,
               node_index_);
  runner_->Start();
}

NodeReplay::~NodeReplay() {
  runner_->Stop([] {});
}

void NodeReplay::ReceiveFrame(int node_index, std::string frame) {
  if (GetFrameKind(frame) == FrameKind::kPlan) {
    plans_.push_back(std::move(frame));
    return StartNextEpoch();
  }
  const uint64_t epoch_number = GetTrailer(frame).epoch_number;
  SetEpochNumber(frame, epoch_number - epochs_.first);
  if (epoch_number <= next_epoch_) return runner_->ReceiveFrame(node_index, std::move(frame));
  early_frames_.emplace(epoch_number, std::pair(node_index, std::move(frame)));
}

void NodeReplay::SendFrame(int node_index, uint64_t /*attempt_id*/, std::string frame) {
  if (has_failed_) return;
  if (GetFrameKind(frame) == FrameKind::kReport) return HandleEpochReport(std::move(frame));
  const FrameTrailer trailer = GetTrailer(frame);
  const uint64_t epoch_number = epochs_.first + trailer.epoch_number;
  if (epoch_number < epochs_.first_unplanned && trailer.first_reproducible_epoch > 0) {
    return Fail("its replay has spilled or made an override");
  }
  SetEpochNumber(frame, epoch_number);
  callbacks_.send_frame(node_index, std::move(frame));
}

void NodeReplay::HandleEpochReport(std::string frame) {
  report_ = ParseFrame<EpochReport>(frame, pipeline_count_);
  if (next_epoch_ >= epochs_.first_unreported) callbacks_.send_frame(0, std::move(frame));
  StartNextEpoch();
}

void NodeReplay::StartNextEpoch() {
  if (!report_ || plans_.empty()) return;
  const EpochReport report = *std::exchange(report_, std::nullopt);
  const auto plan = ParseFrame<EpochPlan>(plans_.front(), pipeline_count_);
  const bool is_cut_buffered = std::ranges::equal(report.pipelines, plan.pipelines, std::greater_equal(),
                                                  &PipelineReport::max_cut, &PipelinePlan::cut);
  if (next_epoch_ < epochs_.first_unreported && !is_cut_buffered) {
    if (++report_request_count_ > kMaxReportRequestCount) return Fail("its replay does not reach a recorded cut");
    return scope_.PostDelayed(ComputeBackoff(report_request_count_, kFirstReportRequestDelay, kMaxReportRequestDelay),
                              [this] { runner_->ReceiveFrame(0, PrependKind(FrameKind::kReportRequest, "")); });
  }
  runner_->ReceiveFrame(0, std::move(plans_.front()));
  plans_.pop_front();
  ++next_epoch_;
  report_request_count_ = 0;
  while (auto entry = early_frames_.extract(next_epoch_)) {
    runner_->ReceiveFrame(entry.mapped().first, std::move(entry.mapped().second));
  }
}

void NodeReplay::SendReport(proto::Report report) {
  if (has_failed_ || (!report.has_part_saved() && !report.has_attempt_failure())) return;
  report.set_node_index(node_index_);
  report.set_attempt_id(attempt_id_);
  callbacks_.send_report(std::move(report));
}

void NodeReplay::Fail(std::string_view reason) {
  proto::Report report;
  *report.mutable_attempt_failure() = DescribeFailure(
      std::make_exception_ptr(TransientError("node {} cannot be replayed alone: {}", node_index_, reason)));
  SendReport(std::move(report));
  has_failed_ = true;
}

}  // namespace lockstep
