#include "checkpoint/identity_migration.h"

#include <algorithm>
#include <set>

#include "checkpoint/plan_identity.h"
#include "checkpoint/stored_message.h"
#include "physical/query_nodes.h"
#include "plan/fingerprint.h"

namespace lockstep {
namespace {

using Identity = proto::PlanIdentity;

// Returns the saved index of each unchanged query, by its index in `plan`.
std::map<int, int> MatchVersion1Queries(const Identity& saved, const LogicalPlan& plan) {
  std::map<int, int> saved_indexes;
  for (int saved_index = 0; saved_index < saved.queries_size(); ++saved_index) {
    const Identity::Query& saved_query = saved.queries(saved_index);
    for (int index = 0; index < std::ssize(plan.queries); ++index) {
      const Query& query = plan.queries[index];
      if (query.sink->name == saved_query.sink_name() &&
          ComputeChecksum(query.version1_signature) == saved_query.version1_signature_hash() &&
          saved_indexes.emplace(index, saved_index).second) {
        break;
      }
    }
  }
  return saved_indexes;
}

// A query has the same states with both signature schemes. One that the checkpoint lacks gets no name.
void MigrateStateNames(const PhysicalPlan& plan, const std::map<int, int>& saved_indexes, proto::Manifest& manifest) {
  PlannerOptions options = GetPlannerOptions(manifest.spec());
  const std::vector<QueryStart> saved_starts =
      std::exchange(options.query_starts, std::vector<QueryStart>(plan.logical_plan.queries.size()));
  for (const auto& [index, saved_index] : saved_indexes) {
    if (!saved_starts.empty()) options.query_starts[index].checkpoint_id = saved_starts.at(saved_index).checkpoint_id;
  }
  options.uses_version1_operators = true;
  const PhysicalPlan new_plan = CreatePhysicalPlan(plan.logical_plan, plan.connectors, options);
  options.signature_scheme = &kVersion1Scheme;
  const PhysicalPlan old_plan = CreatePhysicalPlan(plan.logical_plan, plan.connectors, options);

  const auto& saved_hashes = manifest.identity().version1_state_id_hashes();
  StateNames names;
  for (const auto& [index, saved_index] : saved_indexes) {
    const std::vector<StateName> new_names = ListQueryStateNames(new_plan, index);
    const std::vector<StateName> old_names = ListQueryStateNames(old_plan, index);
    LOCKSTEP_CHECK(new_names.size() == old_names.size(), "query {} has {} states, and {} with version 1 signatures",
                   index, new_names.size(), old_names.size());
    for (size_t position = 0; position < new_names.size(); ++position) {
      StateName name = old_names[position];
      name.key = new_names[position].key;
      if (std::ranges::count(saved_hashes, ComputeChecksum(name.state_id)) != 0) names.emplace(name.key, name);
    }
  }
  for (const auto& [key, name] : names) AddStateName(name, *manifest.mutable_spec());
}

void MigrateTable(const Identity::Table& current, bool is_watermark_unchanged, Identity::Table& table) {
  *table.mutable_options() = current.options();
  table.set_column_fingerprint(current.column_fingerprint());
  table.clear_version1_watermark_hash();
  if (!is_watermark_unchanged) return;
  table.set_watermark_fingerprint(current.watermark_fingerprint());
  if (current.has_max_watermark_delay_ms()) table.set_max_watermark_delay_ms(current.max_watermark_delay_ms());
}

}  // namespace

bool MigrateIdentity(const PhysicalPlan& plan, proto::Manifest& manifest) {
  Identity& identity = *manifest.mutable_identity();
  if (identity.fingerprint_version() == kFingerprintVersion) return false;
  if (identity.fingerprint_version() > kFingerprintVersion) {
    throw PlanError("checkpoint {} has fingerprint version {}; this release reads up to version {}",
                    manifest.checkpoint_id(), identity.fingerprint_version(), kFingerprintVersion);
  }
  const Identity current = ComputePlanIdentity(plan);
  const std::map<int, int> saved_indexes = MatchVersion1Queries(identity, plan.logical_plan);
  // With a fraction in between, which only fuzzers use, signatures also choose the operators.
  const double reference_fraction = manifest.spec().reference_fraction();
  if (reference_fraction == 0 || reference_fraction == 1) MigrateStateNames(plan, saved_indexes, manifest);

  for (Identity::Query& query : *identity.mutable_queries()) {
    query.clear_version1_signature_hash();
    query.set_is_stateful(true);
    query.set_sink_index(
        std::ranges::find(identity.tables(), query.sink_name(), &Identity::Table::name)->table_index());
    for (const proto::TablePartitions& table : manifest.tables()) query.add_source_indexes(table.table_index());
    *query.mutable_unordered_source_indexes() = query.source_indexes();
  }
  std::set<int> unchanged_source_indexes;  // A version 1 signature covers the watermarks of the query's tables.
  for (const auto& [index, saved_index] : saved_indexes) {
    const Identity::Query& query = *identity.mutable_queries(saved_index) = current.queries(index);
    unchanged_source_indexes.insert(query.source_indexes().begin(), query.source_indexes().end());
  }
  for (Identity::Table& table : *identity.mutable_tables()) {
    const Identity::Table* same = FindSameTable(current, table);
    if (same == nullptr) continue;
    const ExpressionPtr& watermark = plan.logical_plan.tables[same->table_index()]->watermark;
    const uint64_t watermark_hash = watermark ? ComputeChecksum(ToString(*watermark)) : 0;
    MigrateTable(
        *same,
        unchanged_source_indexes.contains(same->table_index()) || table.version1_watermark_hash() == watermark_hash,
        table);
  }
  *identity.mutable_settings() = current.settings();
  *identity.mutable_time_zones() = current.time_zones();
  identity.clear_version1_state_id_hashes();
  identity.set_fingerprint_version(kFingerprintVersion);
  return true;
}

}  // namespace lockstep
