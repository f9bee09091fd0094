#include "audit/flink_row_origins.h"

#include <algorithm>
#include <set>

#include "common/error.h"

namespace lockstep {
namespace {

using LoggedOutput = proto::Reconciliation::FlinkRows;
using PayloadMultiset = std::multiset<std::string, std::less<>>;
using PayloadList = google::protobuf::RepeatedPtrField<std::string>;

PayloadMultiset MakeMultiset(const auto& rows) { return {rows.begin(), rows.end()}; }

void EraseOneRow(std::string_view row, PayloadMultiset& rows) {
  if (const auto found = rows.find(row); found != rows.end()) rows.erase(found);
}

PayloadMultiset SubtractRows(const auto& rows, const auto& subtracted_rows) {
  PayloadMultiset difference = MakeMultiset(rows);
  for (const std::string& row : subtracted_rows) EraseOneRow(row, difference);
  return difference;
}

// Makes `list` the union of the two multisets.
void MergeRows(const auto& rows, PayloadList& list) {
  for (const std::string& row : SubtractRows(rows, list)) list.Add(std::string(row));
}

LoggedOutput& FindOrAddOutput(const std::string& location, proto::Reconciliation& entry) {
  const auto found = std::ranges::find(*entry.mutable_flink_outputs(), location, &LoggedOutput::location);
  if (found != entry.mutable_flink_outputs()->end()) return *found;
  LoggedOutput& output = *entry.add_flink_outputs();
  output.set_location(location);
  return output;
}

void DiscardOutput(const std::string& location, proto::Reconciliation& entry) {
  const auto discarded = std::ranges::find(entry.flink_outputs(), location, &LoggedOutput::location);
  if (discarded == entry.flink_outputs().end()) return;
  const PayloadMultiset remaining_rows = SubtractRows(entry.committed_rows(), discarded->rows());
  entry.mutable_flink_outputs()->erase(discarded);

  PayloadList confirmed_rows = entry.published_rows();
  for (const LoggedOutput& output : entry.flink_outputs()) MergeRows(output.rows(), confirmed_rows);
  entry.set_is_cutover_reconciled(std::ranges::any_of(entry.flink_outputs(), &LoggedOutput::is_cutover_reconciled));
  // The rows that were pruned after the cutover are needed again only if it is no longer reconciled.
  const PayloadMultiset pruned_rows =
      entry.is_cutover_reconciled() ? SubtractRows(confirmed_rows, entry.committed_rows()) : PayloadMultiset();
  entry.mutable_committed_rows()->Assign(remaining_rows.begin(), remaining_rows.end());
  MergeRows(SubtractRows(confirmed_rows, pruned_rows), *entry.mutable_committed_rows());
}

}  // namespace

proto::Reconciliation ResolveFlinkOutputs(proto::Reconciliation entry, const std::string& location,
                                          const RowScanner& scan_visible, const FlinkOutputDecisions& decisions) {
  for (const std::string& discarded_location : decisions.discarded_locations) DiscardOutput(discarded_location, entry);
  LoggedOutput& current_output = FindOrAddOutput(location, entry);
  for (const LoggedOutput& output : entry.flink_outputs()) {
    if (std::ranges::count(decisions.kept_locations, output.location()) == 0) continue;
    MergeRows(output.rows(), *current_output.mutable_rows());
  }
  for (const LoggedOutput& output : entry.flink_outputs()) {
    PayloadMultiset absent_rows = SubtractRows(output.rows(), current_output.rows());
    if (!absent_rows.empty()) scan_visible([&](std::string_view row) { EraseOneRow(row, absent_rows); });
    if (absent_rows.empty()) continue;
    throw PlanError(
        "an earlier `reconcile --publish` took {0} rows in '{1}' as committed by Flink, and '{2}' does not have them. "
        "If Flink committed them, add --keep-flink-output '{1}'. If that was not its output, add "
        "--discard-flink-output '{1}', which makes their sessions missing",
        absent_rows.size(), output.location(), location);
  }
  return entry;
}

void RecordFlinkRows(const std::string& location, const std::vector<std::string>& rows, proto::Reconciliation& entry) {
  LoggedOutput& output = FindOrAddOutput(location, entry);
  MergeRows(rows, *output.mutable_rows());
  output.set_is_cutover_reconciled(entry.is_cutover_reconciled());
}

}  // namespace lockstep
