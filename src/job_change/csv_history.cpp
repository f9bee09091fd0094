#include "job_change/csv_history.h"

#include <algorithm>

#include "checkpoint/repeated_field.h"
#include "connectors/filesystem/file_skips.h"
#include "connectors/filesystem/file_source.h"
#include "job_change/source_starts.h"

namespace lockstep {
namespace {

using SavedTable = proto::PlanIdentity::Table;
using Histories = google::protobuf::RepeatedPtrField<proto::CsvHistory>;

// Scans with different hints may share a name.
enum class HistoryMatch : uint8_t { kNone, kLocation, kTableName, kExact };

HistoryMatch MatchHistory(const proto::CsvHistory& history, const SavedTable& table) {
  if (history.table_name() == table.name())
    return history.table_index() == table.table_index() ? HistoryMatch::kExact : HistoryMatch::kTableName;
  return history.location_hash() == table.location_hash() ? HistoryMatch::kLocation : HistoryMatch::kNone;
}

// Returns the union of the histories that match `table` best. A renamed or copied table has the original's entries.
proto::CsvHistory InheritHistory(const Histories& histories, const SavedTable& table) {
  HistoryMatch best_match = HistoryMatch::kLocation;
  for (const proto::CsvHistory& history : histories) best_match = std::max(best_match, MatchHistory(history, table));
  proto::CsvHistory result;
  for (const proto::CsvHistory& history : histories) {
    if (MatchHistory(history, table) == best_match) result.MergeFrom(history);
  }
  result.set_table_index(table.table_index());
  result.set_table_name(table.name());
  result.set_location_hash(table.location_hash());
  return result;
}

Histories ListLegacyHistories(const proto::Manifest& manifest) {
  Histories histories;
  for (const SavedTable& table : manifest.identity().tables()) {
    const auto listing =
        std::ranges::find(manifest.tables(), table.table_index(), &proto::TablePartitions::table_index);
    if (table.has_source_layout() || listing == manifest.tables().end()) continue;
    proto::CsvHistory& history = *histories.Add() = InheritHistory({}, table);
    // Those releases did not store whether the format counted blank lines.
    const bool is_unread = IsUnread(manifest, table.table_index());
    history.set_may_have_omitted_blank_lines(is_unread);
    history.set_has_legacy_entries(is_unread || !listing->skipped_records().empty());
  }
  return histories;
}

bool ArePlainEntriesAmbiguous(const proto::CsvHistory& history, const SavedTable& table) {
  return history.may_have_omitted_blank_lines() && table.source_layout().reads_blank_lines();
}

void RefusePlainEntries(const TableDefinition& table) {
  OptionReader options(table);
  for (const std::string& name : RecordSkips::ReadOption(options).ListPartitionNames("")) {
    if (NamesNumbering(name)) continue;
    throw PlanError(table.location,
                    "the entries for '{}' in the option '{}' of table '{}' are ambiguous, because blank lines have "
                    "offsets now, but may have had none in an earlier run. Remove those entries, and add only those "
                    "that the job suggests afterwards. For offsets that do count blank lines, use the name '{}'",
                    name, RecordSkips::kOptionKey, table.name, FormatSkipName(name, {.includes_blank_lines = true}));
  }
}

}  // namespace

bool IsCsvFileTable(const TableDefinition& table) {
  OptionReader options(table);
  return options.FindString("connector") == "filesystem" && options.FindString("format") == "csv";
}

void RecordCsvHistories(const PhysicalPlan& plan, const proto::Manifest& manifest, proto::JobSpec& spec) {
  Histories saved_histories = manifest.spec().csv_histories();
  if (saved_histories.empty()) saved_histories = ListLegacyHistories(manifest);
  Histories& histories = *spec.mutable_csv_histories() = saved_histories;
  const proto::PlanIdentity identity = ComputePlanIdentity(plan);
  for (const SavedTable& table : identity.tables()) {
    const TableDefinition& definition = *plan.logical_plan.tables.at(table.table_index());
    if (!plan.connectors.sources.contains(table.table_index()) || !IsCsvFileTable(definition)) continue;
    proto::CsvHistory history = InheritHistory(saved_histories, table);
    if (ArePlainEntriesAmbiguous(history, table)) RefusePlainEntries(definition);
    if (!table.source_layout().reads_blank_lines()) history.set_may_have_omitted_blank_lines(true);
    EraseIf(histories, [&](const auto& saved) { return MatchHistory(saved, table) == HistoryMatch::kExact; });
    histories.Add(std::move(history));
  }
}

void ApplyCsvHistory(const proto::Manifest& manifest, const TableDefinition& table,
                     std::vector<PartitionInfo>& partitions) {
  const auto& saved_tables = manifest.identity().tables();
  const auto saved = std::ranges::find(saved_tables, table.table_index, &SavedTable::table_index);
  if (saved == saved_tables.end() || !IsCsvFileTable(table)) return;
  const proto::CsvHistory history = InheritHistory(manifest.spec().csv_histories(), *saved);
  if (history.has_legacy_entries() && !ArePlainEntriesAmbiguous(history, *saved))
    std::ranges::for_each(partitions, SetLegacyRecordBoundaries);
}

}  // namespace lockstep
