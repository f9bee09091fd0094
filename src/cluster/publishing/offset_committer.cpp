#include "cluster/publishing/offset_committer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "checkpoint/manifest.h"

namespace lockstep {
namespace {

constexpr Duration kCommitWaitTimeout = std::chrono::seconds(5);

}  // namespace

OffsetCommitter::OffsetCommitter(NodeContext& context, const PhysicalPlan& plan, const proto::JobRecord& job,
                                 Task on_progress)
    : job_id_(job.offset_committer_id().empty() ? job.job_id() : job.offset_committer_id()),
      on_progress_(std::move(on_progress)),
      timeout_scope_(context.executor),
      scope_(context.executor) {
  // A replay has the SQL of a live job, and must not rewind that job's group.
  if (plan.replayed_overrides) return;
  for (const auto& [table_index, source] : plan.connectors.sources) {
    if (std::shared_ptr<SourceOffsets> offsets = source->GetOffsets()) {
      tables_[table_index] = {.name = plan.logical_plan.tables.at(table_index)->name, .offsets = std::move(offsets)};
    }
  }
}

void OffsetCommitter::CommitCheckpoint(const std::shared_ptr<const proto::Manifest>& manifest) {
  if (tables_.empty()) return;
  for (auto& [table_index, table] : tables_) {
    table.next_manifest = manifest;
    StartCommit(table_index);
  }
  has_timed_out_ = false;
  timeout_scope_.Reset();
  timeout_scope_.PostDelayed(kCommitWaitTimeout, [this] {
    has_timed_out_ = true;
    on_progress_();
  });
}

void OffsetCommitter::StartCommit(int table_index) {
  Table& table = tables_.at(table_index);
  if (table.is_committing || table.next_manifest == nullptr) return;
  table.is_committing = true;
  const auto finish_commit = [this, table_index, &table](const std::string& error) {
    if (!error.empty() && error != table.error)
      spdlog::warn("table '{}': offsets are not committed: {}", table.name, error);
    table.error = error;
    table.is_committing = false;
    StartCommit(table_index);
    on_progress_();
  };
  scope_.RunBlocking(
      [job_id = job_id_, offsets = table.offsets, manifest = std::exchange(table.next_manifest, nullptr), table_index] {
        offsets->CommitOffsets(job_id, GetPartitions(*manifest, table_index), GetResumeOffsets(*manifest, table_index));
      },
      [finish_commit] { finish_commit(""); },
      [finish_commit](const proto::Failure& failure) { finish_commit(failure.message()); });
}

bool OffsetCommitter::IsPending() const {
  return !has_timed_out_ && std::ranges::any_of(tables_, [](const auto& item) { return item.second.is_committing; });
}

std::map<int, std::string> OffsetCommitter::GetErrors() const {
  std::map<int, std::string> errors;
  for (const auto& [table_index, table] : tables_) {
    if (!table.error.empty()) errors[table_index] = table.error;
  }
  return errors;
}

}  // namespace lockstep
