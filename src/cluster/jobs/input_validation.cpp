#include "cluster/jobs/input_validation.h"

#include <algorithm>
#include <map>
#include <set>

#include "checkpoint/manifest.h"
#include "connectors/filesystem/file_source.h"
#include "connectors/record_skips.h"
#include "types/record_error.h"

namespace lockstep {
namespace {

// Returns the offset of the first record none of whose rows has taken effect.
int64_t GetUnreadOffset(const proto::PartitionProgress& progress) {
  const int64_t offset = GetOffset(progress.position());
  return progress.position() == MakePosition(offset) ? offset : offset + 1;
}

// Whether the table has gained its first stateful query, which has no position yet and reads it from the start.
bool AwaitsFirstOrderedRead(const proto::Manifest& manifest, int table_index) {
  const auto is_read_in_order = [&](const proto::PlanIdentity::Table& table) {
    return table.table_index() == table_index && table.is_read_in_order();
  };
  const auto is_ordered_position = [&](const proto::PartitionProgress& progress) {
    return progress.table_index() == table_index && progress.is_ordered();
  };
  return std::ranges::any_of(manifest.identity().tables(), is_read_in_order) &&
         std::ranges::none_of(manifest.progress(), is_ordered_position);
}

void UpdateRecordSkips(const TableDefinition& definition, const Source& source,
                       const std::map<int, int64_t>& unread_offsets, const proto::Manifest& manifest,
                       proto::TablePartitions& table) {
  const std::string text = OptionReader(definition).FindString(RecordSkips::kOptionKey).value_or("");
  if (text == table.skipped_records()) return;
  RecordSkips saved_skips = RecordSkips::Parse(table.skipped_records()).value();
  RecordSkips skips = RecordSkips::Parse(text).value();
  const std::vector<PartitionInfo> partitions = GetPartitions(manifest, table.table_index());
  for (const proto::PartitionProgress& progress : manifest.progress()) {
    if (progress.table_index() != table.table_index()) continue;
    const int index = progress.partition_index();
    ConvertFileSkips(source, index, partitions.at(index), saved_skips);
    ConvertFileSkips(source, index, partitions.at(index), skips);
  }
  for (const auto& [partition_index, offset] : unread_offsets) {
    const std::string name = GetSkipName(definition, partitions.at(partition_index));
    if (skips.GetRangesBefore(name, offset) == saved_skips.GetRangesBefore(name, offset)) continue;
    throw JobError(
        "the option '{}' of table '{}' has changed for '{}' below offset {}, which the job has already consumed. Keep "
        "those offsets as in its previous value, '{}'",
        RecordSkips::kOptionKey, definition.name, name, offset, table.skipped_records());
  }
  for (const proto::PartitionProgress& progress : manifest.progress()) {
    if (progress.table_index() != table.table_index()) continue;
    const std::string name = GetSkipName(definition, partitions.at(progress.partition_index()));
    const int64_t offset = GetUnreadOffset(progress);
    if (skips.GetRangesBefore(name, offset) == saved_skips.GetRangesBefore(name, offset)) continue;
    proto::EarlierSkips& earlier = *table.add_earlier_skips();
    earlier.set_checkpoint_id(manifest.checkpoint_id());
    earlier.set_partition_index(progress.partition_index());
    earlier.set_is_ordered(progress.is_ordered());
    earlier.set_scope(GetScanScope(progress));
    earlier.set_end_offset(offset);
    earlier.set_skipped_records(table.skipped_records());
  }
  table.set_skipped_records(text);
}

}  // namespace

void ValidateConsumedInput(const PhysicalPlan& plan, proto::Manifest& manifest) {
  for (proto::TablePartitions& table : *manifest.mutable_tables()) {
    const auto source = plan.connectors.sources.find(table.table_index());
    if (source == plan.connectors.sources.end()) continue;
    const std::vector<PartitionInfo> partitions = GetPartitions(manifest, table.table_index());
    // The pipeline that is behind counts, because it may fail on a record that another has consumed.
    std::map<int, int64_t> unread_offsets;
    std::map<int, std::pair<int64_t, int64_t>> appended_ranges;  // The first offset, and the one after the last.
    std::set<int> unfinished_indexes;
    for (proto::PartitionProgress& progress : *manifest.mutable_progress()) {
      if (progress.table_index() != table.table_index()) continue;
      const int index = progress.partition_index();
      const int64_t offset = GetUnreadOffset(progress);
      int64_t& unread_offset = unread_offsets.try_emplace(index, offset).first->second;
      unread_offset = std::min(unread_offset, offset);
      if (!progress.is_finished()) {
        unfinished_indexes.insert(index);
        continue;
      }
      const int64_t end_offset =
          source->second->CheckFinishedPartition(index, partitions.at(index), {progress.resume_token(), offset});
      appended_ranges[index] = std::max(appended_ranges[index], {offset, end_offset});
      if (const auto token =
              source->second->MigrateEndToken(index, partitions.at(index), {progress.resume_token(), offset}))
        progress.set_resume_token(*token);
    }
    table.clear_appended_skips();
    for (const auto& [index, range] : appended_ranges) {
      // A pipeline that still reads the file lists the records in the audit trail.
      if (range.first == range.second || unfinished_indexes.contains(index)) continue;
      proto::AppendedSkip& skip = *table.add_appended_skips();
      skip.set_partition_index(index);
      skip.set_first_offset(range.first);
      skip.set_record_count(range.second - range.first);
    }
    if (AwaitsFirstOrderedRead(manifest, table.table_index())) unread_offsets.clear();
    UpdateRecordSkips(*plan.logical_plan.tables.at(table.table_index()), *source->second, unread_offsets, manifest,
                      table);
  }
}

std::exception_ptr LocateRecordError(const std::exception_ptr& error, const LogicalPlan& plan,
                                     const google::protobuf::RepeatedPtrField<proto::TablePartitions>& tables) {
  try {
    std::rethrow_exception(error);
  } catch (const RecordError& cause) {
    const int table_index = GetTableIndex(cause.partition_id());
    const int partition_index = GetPartitionIndex(cause.partition_id());
    const auto table = std::ranges::find(tables, table_index, &proto::TablePartitions::table_index);
    if (table == tables.end() || partition_index >= table->partitions_size()) return error;
    const std::string& table_name = plan.tables.at(table_index)->name;
    const std::string& partition_name = table->partitions(partition_index).name();
    const std::string skip_name = GetSkipName(
        *plan.tables.at(table_index), {partition_name, table->partitions(partition_index).connector_descriptor()});
    return std::make_exception_ptr(JobError("table '{}', partition {}, offset {} ({}): {}. {}", table_name,
                                            partition_index, cause.offset(), partition_name, cause.what(),
                                            DescribeSkipRemedy(table_name, skip_name, cause.offset(), cause.offset())));
  } catch (...) {
    return error;
  }
}

}  // namespace lockstep
