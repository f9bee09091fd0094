#include "cluster/transport/view_channel.h"

namespace lockstep {
namespace {

// A relay collects its group's reports for this long, so that the leader receives few messages.
constexpr Duration kRelayDelay = std::chrono::milliseconds(20);

}  // namespace

ViewChannel::ViewChannel(NodeContext& context, PeerLinks& links, proto::View view, int node_index,
                         ReportHandler on_report)
    : links_(links),
      view_(std::move(view)),
      node_index_(node_index),
      parent_index_(GetControlTree(view_).GetParent(node_index)),
      child_indexes_(GetControlTree(view_).ListChildren(node_index)),
      on_report_(std::move(on_report)),
      scope_(context.executor) {
  for (int index = 0; index < node_count(); ++index) {
    endpoints_.push_back(GetEndpoint(view_.members(index)));
    node_indexes_[endpoints_.back().node_id] = index;
  }
  links_.BeginView(node_count());
  for (const int index : child_indexes_) links_.Watch(endpoints_[index], true);
  if (node_index_ > 0) {
    const Endpoint& parent = endpoints_[parent_index_];
    links_.Watch(parent, true);
    // An open connection reveals the death of the parent's process without a timeout.
    links_.SendPing(parent);
  }
}

uint64_t ViewChannel::GetParentId() const { return node_index_ == 0 ? 0 : endpoints_[parent_index_].node_id; }

std::optional<int> ViewChannel::FindNodeIndex(uint64_t node_id) const {
  const auto found = node_indexes_.find(node_id);
  return found == node_indexes_.end() ? std::nullopt : std::optional(found->second);
}

void ViewChannel::SendToChildren(proto::ControlMessage message) {
  message.set_view_id(view_.view_id());
  for (const int index : child_indexes_) links_.SendControl(endpoints_[index], message);
}

void ViewChannel::SendToParent(proto::ControlMessage message) {
  message.set_view_id(view_.view_id());
  links_.SendControl(endpoints_.at(parent_index_), message);
}

void ViewChannel::SendReport(proto::Report report) {
  report.set_node_index(node_index_);
  ForwardReport(std::move(report));
}

void ViewChannel::ForwardReport(proto::Report report) {
  *unsent_reports_.add_reports() = std::move(report);
  if (unsent_reports_.reports_size() > 1) return;
  if (node_index_ > 0 && !child_indexes_.empty()) {
    scope_.PostDelayed(kRelayDelay, [this] { FlushReports(); });
  } else {
    scope_.Post([this] { FlushReports(); });
  }
}

void ViewChannel::FlushReports() {
  proto::ControlMessage message;
  message.mutable_reports()->Swap(&unsent_reports_);
  if (node_index_ > 0) return SendToParent(std::move(message));
  for (const proto::Report& report : message.reports().reports()) on_report_(report);
}

void ViewChannel::SendFrame(int node_index, uint64_t attempt_id, std::string frame, bool is_urgent) {
  links_.Watch(endpoints_[node_index], false);
  links_.SendBytes(endpoints_[node_index], is_urgent ? attempt_id | kUrgentChannelFlag : attempt_id, std::move(frame));
}

}  // namespace lockstep
