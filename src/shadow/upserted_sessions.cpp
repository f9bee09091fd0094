#include "shadow/upserted_sessions.h"

#include <map>

#include "connectors/sink_partitioner.h"

namespace lockstep {

UpsertedSessions::UpsertedSessions(const LogicalPlan& plan, const TablePtr& table, const Sink& sink)
    : layout_(DescribeSink(plan, table)), sink_(sink) {
  const Query& query = plan.queries.at(layout_.query_indexes.front());
  replaces_sessions_ = sink.GetProperties().extract_primary_key && query.NeedsOrderedPublication();
  has_start_in_key_ =
      layout_.lineage.window && query.ordered_key_columns.contains(layout_.lineage.window->start_column);
}

std::vector<Row> UpsertedSessions::ExtractReplacedRows(HandoverResult& result) const {
  if (!replaces_sessions_) return {};
  const std::unique_ptr<SinkEncoder> encoder = sink_.CreateEncoder();
  std::vector<std::string> staged_rows;
  staged_rows.reserve(result.missing_rows.size());
  for (const Row& row : result.missing_rows) staged_rows.push_back(EncodeRows(*encoder, layout_.root->schema, {row}));
  const std::vector<bool> is_replaced = FindReplacedRows(staged_rows);
  std::vector<Row> rows = std::exchange(result.missing_rows, {});
  const std::vector<TimeRange> sessions = std::exchange(result.missing_sessions, {});
  std::vector<Row> replaced_rows;
  for (size_t index = 0; index < rows.size(); ++index) {
    (is_replaced[index] ? replaced_rows : result.missing_rows).push_back(std::move(rows[index]));
    if (!is_replaced[index]) result.missing_sessions.push_back(sessions.at(index));
  }
  return replaced_rows;
}

std::string UpsertedSessions::RemoveReplacedRows(std::string_view staged_bytes) const {
  if (!replaces_sessions_) return std::string(staged_bytes);
  std::vector<std::string> staged_rows;
  for (; !staged_bytes.empty(); staged_bytes.remove_prefix(staged_rows.back().size()))
    staged_rows.emplace_back(sink_.GetProperties().partitioner->GetFirstRow(staged_bytes));
  const std::vector<bool> is_replaced = FindReplacedRows(staged_rows);
  std::string kept_bytes;
  for (size_t index = 0; index < staged_rows.size(); ++index) {
    if (!is_replaced[index]) kept_bytes += staged_rows[index];
  }
  return kept_bytes;
}

void UpsertedSessions::CheckJobIsStopped(const proto::JobRecord& job) const {
  if (!replaces_sessions_ || has_start_in_key_ || job.is_drained() || job.state() == proto::JobRecord::FINISHED) return;
  throw PlanError(
      "the PRIMARY KEY of sink `{}` has no window column, so a missing session could replace a later one that the job "
      "publishes meanwhile. Stop the job, repeat this command, and resume the job",
      layout_.table->name);
}

std::vector<bool> UpsertedSessions::FindReplacedRows(const std::vector<std::string>& staged_rows) const {
  std::vector<bool> is_replaced(staged_rows.size());
  if (staged_rows.empty()) return is_replaced;
  const WindowEndFinder find_window_end = CreateWindowEndFinder(layout_);
  const auto& extract_key = sink_.GetProperties().extract_primary_key;
  std::map<std::string, std::map<size_t, std::optional<int64_t>>> window_ends;  // By key and row index.
  for (size_t index = 0; index < staged_rows.size(); ++index) {
    sink_.GetReader().ReadStagedWithAttributes(
        staged_rows[index], [&](std::string_view payload, std::string_view attributes) {
          window_ends[extract_key(payload, attributes)][index] = find_window_end(payload);
        });
  }
  const auto mark_earlier_rows = [&](std::string_view payload, std::string_view attributes) {
    const auto entry = window_ends.find(extract_key(payload, attributes));
    if (entry == window_ends.end()) return;
    const std::optional<int64_t> other_end = find_window_end(payload);
    for (const auto& [index, end] : entry->second) is_replaced[index] = is_replaced[index] || other_end > end;
  };
  for (const std::string& row : staged_rows) sink_.GetReader().ReadStagedWithAttributes(row, mark_earlier_rows);
  sink_.GetReader().ReadCommittedWithAttributes(mark_earlier_rows);
  return is_replaced;
}

}  // namespace lockstep
