#include "job_change/updated_tables.h"

#include "connectors/connector.h"
#include "plan/updating_results.h"

namespace lockstep {

void CheckUpdatedTableIsComplete(const Query& query, const proto::Manifest& manifest, std::string_view edit,
                                 bool has_predecessor) {
  if (!HasUpdatingResult(*query.root)) return;
  const std::map<int, TablePtr> tables = ListScannedTables(*query.root);
  const auto has_read_rows = [&](const proto::PartitionProgress& progress) {
    return tables.contains(progress.table_index()) && progress.row_count() != 0;
  };
  if (!has_predecessor && std::ranges::none_of(manifest.progress(), has_read_rows)) return;
  throw PlanError(query.location,
                  "this query updates its results, so after {} table '{}' would not be its result over all input; run "
                  "it in a job of its own, with a new sink",
                  edit, query.sink->name);
}

}  // namespace lockstep
