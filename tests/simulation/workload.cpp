#include "simulation/workload.h"

#include <algorithm>
#include <fstream>

#include "connectors/sink_reader.h"
#include "physical/physical_plan.h"
#include "plan/updating_results.h"
#include "sql/compile_job.h"

namespace lockstep {

ReferenceOptions IsolateQuery(const LogicalPlan& plan, int query_index, ReferenceOptions options) {
  const std::map<int, TablePtr> tables = ListScannedTables(*plan.queries[query_index].root);
  options.query_indexes = {query_index};
  std::erase_if(options.overrides, [&](const WatermarkOverride& entry) {
    return !tables.contains(GetTableIndex(entry.partition_id)) ||
           (entry.kind == WatermarkOverride::Kind::kPassTable && tables.size() == 1);
  });
  return options;
}

Workload LoadWorkload(const std::filesystem::path& directory) {
  std::ifstream file(directory / "job.sql");
  Workload workload{directory, CompileJob(std::string(std::istreambuf_iterator<char>(file), {}))};
  workload.connectors = CreateConnectors(workload.plan, std::filesystem::absolute(directory));
  CreatePhysicalPlan(workload.plan, workload.connectors, {});
  for (const auto& [table_index, source] : workload.connectors.sources) {
    if (!source->IsBounded()) throw PlanError("the simulator needs bounded input");
    workload.tables[table_index] = RecordTable(source);
  }
  workload.expected_rows = ComputeReferenceRows(workload.plan, workload.connectors, {});
  return workload;
}

std::optional<SinkRows> ComputeReferenceRows(const LogicalPlan& plan, const JobConnectors& connectors,
                                             const ReferenceOptions& options) {
  SinkRows rows;
  const auto append_rows = [&](int query_index, const std::string& staged_bytes) {
    const int table_index = plan.queries[query_index].sink->table_index;
    connectors.sinks.at(table_index)->GetReader().ReadStaged(staged_bytes, [&](std::string_view payload) {
      rows[table_index].emplace_back(payload);
    });
  };
  try {
    for (int query_index = 0; query_index < std::ssize(plan.queries); ++query_index) {
      RunReference(plan, connectors, IsolateQuery(plan, query_index, options), append_rows);
    }
  } catch (const JobError&) {
    return std::nullopt;
  }
  for (auto& [table_index, payloads] : rows) {
    if (!IsUpdatedSink(plan, table_index)) std::ranges::sort(payloads);
  }
  return rows;
}

}  // namespace lockstep
