#include "checkpoint/hinted_tables.h"

#include <algorithm>

#include "sql/compile_job.h"

namespace lockstep {
namespace {

// Returns an empty string unless `name` ends with the digest of a hint (sql/binder/catalog.h).
std::string_view FindBaseName(std::string_view name) {
  constexpr size_t kDigestSize = 16;
  const size_t index = name.find_last_not_of("0123456789abcdef");
  const bool has_digest =
      index != std::string_view::npos && name[index] == '_' && name.size() - index == kDigestSize + 1;
  return has_digest ? name.substr(0, index) : "";
}

}  // namespace

std::map<std::string, int> ListHintedTables(const LogicalPlan& plan) {
  std::map<std::string, int> indexes;
  for (const TablePtr& table : plan.tables) {
    if (!FindBaseName(table->name).empty()) indexes[table->name] = table->table_index;
  }
  return indexes;
}

std::optional<PhysicalPlan> ReserveHintedTables(const PhysicalPlan& plan, const proto::Manifest& manifest,
                                                proto::JobSpec& spec) {
  // Replayed overrides have been read with the indexes of `plan`.
  if (manifest.checkpoint_id() == 0 || spec.replayed_overrides_hash() != 0) return std::nullopt;
  const proto::Manifest& saved = manifest.has_before_change() ? manifest.before_change() : manifest;
  std::map<int, std::string> names;  // By table index.
  for (const proto::HintedTable& table : saved.spec().hinted_tables()) names[table.table_index()] = table.name();
  for (const proto::PlanIdentity::Table& table : saved.identity().tables()) {
    if (!FindBaseName(table.name()).empty()) names[table.table_index()] = table.name();
  }
  const std::map<std::string, int> current_tables = ListHintedTables(plan.logical_plan);
  std::vector<std::string> new_sink_names;
  for (const auto& [index, sink] : plan.connectors.sinks) {
    const std::string& name = plan.logical_plan.tables[index]->name;
    const auto has_name = [&](const auto& entry) { return entry.second == name; };
    if (current_tables.contains(name) && std::ranges::none_of(names, has_name)) new_sink_names.push_back(name);
  }
  // A sink with another hint or name is recognized by its index.
  for (const proto::PlanIdentity::Table& table : saved.identity().tables()) {
    const bool is_source = table.is_read_in_order() || table.is_read_without_order();
    if (is_source || !names.contains(table.table_index()) || current_tables.contains(table.name()) ||
        new_sink_names.empty())
      continue;
    auto successor = std::ranges::find(new_sink_names, FindBaseName(table.name()), FindBaseName);
    if (successor == new_sink_names.end()) successor = new_sink_names.begin();
    names[table.table_index()] = *successor;
    new_sink_names.erase(successor);
  }
  spec.clear_hinted_tables();
  for (const auto& [index, name] : names) {
    proto::HintedTable& table = *spec.add_hinted_tables();
    table.set_name(name);
    table.set_table_index(index);
  }
  LogicalPlan logical_plan = plan.logical_plan;
  JobConnectors connectors = plan.connectors;
  if (!ApplyHintedTables(spec, spec.working_directory(), logical_plan, connectors)) return std::nullopt;
  return CreatePhysicalPlan(std::move(logical_plan), std::move(connectors), plan.options);
}

bool ApplyHintedTables(const proto::JobSpec& spec, const std::filesystem::path& working_directory, LogicalPlan& plan,
                       JobConnectors& connectors) {
  CompileOptions options;
  for (const proto::HintedTable& table : spec.hinted_tables())
    options.reserved_table_indexes[table.name()] = table.table_index();
  if (std::ranges::includes(ListHintedTables(plan), options.reserved_table_indexes)) return false;
  plan = CompileJob(plan.sql, options);
  connectors = CreateConnectors(plan, working_directory);
  return true;
}

}  // namespace lockstep
