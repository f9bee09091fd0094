#include "audit/table_edits.h"

#include <algorithm>
#include <filesystem>

#include "checkpoint/manifest.h"
#include "checkpoint/position_history.h"
#include "plan/option_reader.h"

namespace lockstep {
namespace {

LogicalNodePtr ReplaceTables(const LogicalNode& node, const std::vector<TablePtr>& tables,
                             const std::set<int>& table_indexes) {
  auto copy = std::make_shared<LogicalNode>(node);
  for (LogicalNodePtr& input : copy->inputs) input = ReplaceTables(*input, tables, table_indexes);
  auto* scan = std::get_if<ScanNode>(&copy->operation);
  if (scan != nullptr && table_indexes.contains(scan->table->table_index))
    scan->table = tables[scan->table->table_index];
  return copy;
}

const proto::PlanIdentity::Table* FindTable(const proto::Manifest& manifest, int table_index) {
  const auto& tables = manifest.identity().tables();
  const auto table = std::ranges::find(tables, table_index, &proto::PlanIdentity::Table::table_index);
  return table == tables.end() ? nullptr : &*table;
}

// Earlier releases have not recorded every fingerprint.
bool IsKnownToDiffer(const std::string& first, const std::string& second) {
  return !first.empty() && !second.empty() && first != second;
}

}  // namespace

PhysicalPlan IgnoreParseErrors(PhysicalPlan plan, const std::set<int>& table_indexes) {
  static const std::set<std::string> kFormatNames = {"csv", "debezium-json", "json", "protobuf"};
  LogicalPlan& logical_plan = plan.logical_plan;
  for (const int index : table_indexes) {
    auto table = std::make_shared<TableDefinition>(*logical_plan.tables[index]);
    for (const std::string prefix : {"", "key.", "value."}) {
      const std::string format = OptionReader(*table).FindString(prefix + "format").value_or("");
      if (!kFormatNames.contains(format)) continue;
      table->options[prefix + format + ".ignore-parse-errors"].value = "true";
      table->options.erase(prefix + format + ".fail-on-missing-field");
    }
    logical_plan.tables[index] = std::move(table);
  }
  for (Query& query : logical_plan.queries) query.root = ReplaceTables(*query.root, logical_plan.tables, table_indexes);
  plan.connectors = CreateConnectors(logical_plan, std::filesystem::current_path(), plan.connectors.snapshot_store);
  return plan;
}

// The replay takes the watermark from the records before the query's start too. An earlier delay no longer matters by
// then, but an earlier event time can have been far from the present one.
TablePtr FindRetimedTable(ObjectStore& store, const StoredJob& job, const LogicalPlan& plan, int query_index,
                          const std::map<int, uint64_t>& start_checkpoint_ids) {
  const std::vector<std::string> keys = ListPositionKeys(store, job.record, job.manifest.checkpoint_id());
  const auto read_first_entry = [&](uint64_t min_checkpoint_id) {
    const auto key = std::ranges::partition_point(keys, [&](const std::string& candidate) {
      return ReadManifest(store, candidate).checkpoint_id() < min_checkpoint_id;
    });
    return key == keys.end() ? proto::Manifest() : ReadManifest(store, *key);
  };
  const uint64_t query_start_id = job.manifest.spec().queries().at(query_index).start_checkpoint_id();
  for (const auto& [index, table] : ListScannedTables(*plan.queries[query_index].root)) {
    const uint64_t replay_start_id = start_checkpoint_ids.contains(index) ? start_checkpoint_ids.at(index) : 0;
    const proto::Manifest replay_start = read_first_entry(replay_start_id);
    const proto::Manifest query_start = read_first_entry(std::max(replay_start_id, query_start_id + 1));
    const auto* present = FindTable(job.manifest, index);
    const auto* first = FindTable(replay_start, index);
    const auto* queried = FindTable(query_start, index);
    if (present == nullptr) continue;
    if ((first != nullptr && IsKnownToDiffer(first->source_layout().event_time_fingerprint(),
                                             present->source_layout().event_time_fingerprint())) ||
        (queried != nullptr && IsKnownToDiffer(queried->watermark_fingerprint(), present->watermark_fingerprint()))) {
      return table;
    }
  }
  return nullptr;
}

}  // namespace lockstep
