#include "checkpoint/hinted_tables.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "checkpoint/plan_identity.h"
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

using Identity = proto::PlanIdentity;
using NamesByIndex = std::map<int, std::string>;

bool IsRead(const Identity::Table& table) { return table.is_read_in_order() || table.is_read_without_order(); }

// Returns the tables of `identity` that it only writes, and that `other` has neither by name nor by index.
std::vector<Identity::Table> ListUnmatchedSinks(const Identity& identity, const Identity& other) {
  std::vector<Identity::Table> sinks;
  std::ranges::copy_if(identity.tables(), std::back_inserter(sinks), [&](const Identity::Table& table) {
    return !IsRead(table) && FindSameTable(other, table) == nullptr &&
           std::ranges::count(other.tables(), table.name(), &Identity::Table::name) == 0;
  });
  return sinks;
}

// Pairs the removed sinks of `saved` with the new sinks of `plan` that have their locations.
std::vector<std::pair<Identity::Table, Identity::Table>> MatchSinksByLocation(const Identity& saved,
                                                                              const PhysicalPlan& plan) {
  const Identity current = ComputePlanIdentity(plan);
  std::vector<Identity::Table> new_sinks = ListUnmatchedSinks(current, saved);
  std::vector<std::pair<Identity::Table, Identity::Table>> pairs;
  for (const Identity::Table& sink : ListUnmatchedSinks(saved, current)) {
    const auto successor = std::ranges::find(new_sinks, sink.location_hash(), &Identity::Table::location_hash);
    if (successor == new_sinks.end()) continue;
    pairs.emplace_back(sink, *successor);
    new_sinks.erase(successor);
  }
  return pairs;
}

// Returns the name of the new sink of `plan` that has the location of the removed `sink`. Otherwise it returns the
// first of `candidate_names` that continues no other removed sink, or an empty string.
std::string FindRenamedSink(const Identity& saved, const Identity::Table& sink, const PhysicalPlan& plan,
                            std::vector<std::string> candidate_names) {
  const Identity current = ComputePlanIdentity(plan);
  const auto is_missing_sink = [](const Identity& identity, const Identity::Table& table) {
    return !IsRead(table) && std::ranges::count(identity.tables(), table.name(), &Identity::Table::name) == 0;
  };
  std::string declared_name;
  for (const Identity::Table& table : current.tables()) {
    if (!is_missing_sink(saved, table)) continue;
    const auto is_predecessor = [&](const Identity::Table& other) {
      return is_missing_sink(current, other) && other.location_hash() == table.location_hash();
    };
    if (table.location_hash() == sink.location_hash()) {
      if (std::ranges::count(candidate_names, table.name()) != 0) return table.name();
      declared_name = table.name();
    } else if (std::ranges::any_of(saved.tables(), is_predecessor)) {
      std::erase(candidate_names, table.name());
    }
  }
  return !declared_name.empty() || candidate_names.empty() ? declared_name : candidate_names.front();
}

// A new hint in a view shifts the tables that are declared after the view. If `plan` has moved a saved table, its new
// hinted sources get indexes after all tables. Returns whether `names` have changed.
bool AppendHintedSources(const Identity& saved, const PhysicalPlan& plan, NamesByIndex& names) {
  const std::vector<TablePtr>& tables = plan.logical_plan.tables;
  const auto has_moved = [&](const Identity::Table& table) {
    const auto same = std::ranges::find(tables, table.name(), &TableDefinition::name);
    return same != tables.end() && (*same)->table_index > table.table_index();
  };
  if (std::ranges::none_of(saved.tables(), has_moved)) return false;
  int next_index = static_cast<int>(tables.size());
  for (const TablePtr& table : tables) {
    if (!FindBaseName(table->name).empty() && !names.contains(table->table_index) &&
        !plan.connectors.sinks.contains(table->table_index))
      names[next_index++] = table->name;
  }
  return next_index > std::ssize(tables);
}

// A sink that gains or loses its hint takes the saved sink's index. The table of `plan` with that index gets the sink's
// in exchange, so that no other table moves. Returns whether `names` have changed.
bool SwapSinkIndexes(const Identity& saved, const PhysicalPlan& plan, NamesByIndex& names) {
  const std::map<std::string, int> reservable_tables = ListHintedTables(plan.logical_plan);
  if (reservable_tables.empty()) return false;
  std::set<int> swapped_indexes;
  for (const auto& [sink, successor] : MatchSinksByLocation(saved, plan)) {
    const int index = sink.table_index();
    if (index >= std::ssize(plan.logical_plan.tables) || plan.connectors.sources.contains(index) ||
        swapped_indexes.contains(index) || swapped_indexes.contains(successor.table_index()) ||
        (!names.contains(index) && FindBaseName(successor.name()).empty()))
      continue;
    const std::string& displaced_name = plan.logical_plan.tables[index]->name;
    if (!reservable_tables.contains(displaced_name) || !reservable_tables.contains(successor.name())) continue;
    names[index] = successor.name();
    names[successor.table_index()] = displaced_name;
    swapped_indexes.insert({index, successor.table_index()});
  }
  return !swapped_indexes.empty();
}

// Records `names` in `spec`. Returns `plan` with their indexes, if it has others.
std::optional<PhysicalPlan> ReserveIndexes(const PhysicalPlan& plan, const NamesByIndex& names, proto::JobSpec& spec) {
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

// The table index is part of the canonical order, and a backfill has the indexes of `plan`.
void CheckSourceOrder(const LogicalPlan& plan, const LogicalPlan& renumbered_plan) {
  const auto get_name = [](const auto& entry) -> const std::string& { return entry.second->name; };
  for (size_t index = 0; index < plan.queries.size(); ++index) {
    const std::map<int, TablePtr> tables = ListScannedTables(*plan.queries[index].root);
    const std::map<int, TablePtr> renumbered_tables = ListScannedTables(*renumbered_plan.queries.at(index).root);
    const auto [table, renumbered_table] = std::ranges::mismatch(tables, renumbered_tables, {}, get_name, get_name);
    if (table == tables.end() || renumbered_table == renumbered_tables.end()) continue;
    throw PlanError(
        "the query of `{0}` would read `{1}` before `{2}` in this job, but after it in a backfill. Declare `{1}` "
        "before `{2}`; an OPTIONS hint declares its table where it first appears, which can be a view",
        plan.queries[index].sink->name, get_name(*renumbered_table), get_name(*table));
  }
}

}  // namespace

std::map<std::string, int> ListHintedTables(const LogicalPlan& plan) {
  std::map<std::string, int> indexes;
  if (std::ranges::all_of(plan.tables, [](const TablePtr& table) { return FindBaseName(table->name).empty(); }))
    return indexes;
  // SwapSinkIndexes also moves declared tables. A redeclared one is named after an earlier table and the first free
  // index, and takes that index again.
  for (const TablePtr& table : plan.tables) {
    if (!table->name.empty() && !table->is_redeclared) indexes[table->name] = table->table_index;
  }
  return indexes;
}

std::optional<PhysicalPlan> ReserveHintedTables(const PhysicalPlan& plan, const proto::Manifest& manifest,
                                                proto::JobSpec& spec) {
  if (manifest.checkpoint_id() == 0) return std::nullopt;
  const proto::Manifest& saved = manifest.has_before_change() ? manifest.before_change() : manifest;
  NamesByIndex names;
  for (const proto::HintedTable& table : saved.spec().hinted_tables()) names[table.table_index()] = table.name();
  for (const proto::PlanIdentity::Table& table : saved.identity().tables()) {
    if (!FindBaseName(table.name()).empty()) names[table.table_index()] = table.name();
  }
  std::set<std::string> current_tables;
  for (const TablePtr& table : plan.logical_plan.tables) current_tables.insert(table->name);
  std::vector<std::string> new_sink_names;
  for (const auto& [index, sink] : plan.connectors.sinks) {
    const std::string& name = plan.logical_plan.tables[index]->name;
    const auto has_name = [&](const auto& entry) { return entry.second == name; };
    if (!FindBaseName(name).empty() && std::ranges::none_of(names, has_name)) new_sink_names.push_back(name);
  }
  // A sink with another hint or name is recognized by its index.
  for (const proto::PlanIdentity::Table& table : saved.identity().tables()) {
    if (IsRead(table) || FindBaseName(table.name()).empty() || current_tables.contains(table.name()) ||
        new_sink_names.empty())
      continue;
    auto successor = std::ranges::find(new_sink_names, FindBaseName(table.name()), FindBaseName);
    if (successor == new_sink_names.end()) {
      successor = std::ranges::find(new_sink_names, FindRenamedSink(saved.identity(), table, plan, new_sink_names));
      if (successor == new_sink_names.end()) continue;
    }
    names[table.table_index()] = *successor;
    new_sink_names.erase(successor);
  }
  // A declared sink with a reserved index keeps it under another name.
  const auto is_undeclared = [&](const std::string& name) {
    return FindBaseName(name).empty() && !current_tables.contains(name);
  };
  if (std::ranges::any_of(names | std::views::values, is_undeclared)) {
    for (const auto& [sink, successor] : MatchSinksByLocation(saved.identity(), plan)) {
      if (names.contains(sink.table_index()) && is_undeclared(sink.name()) &&
          std::ranges::count(names | std::views::values, successor.name()) == 0)
        names[sink.table_index()] = successor.name();
    }
    for (auto& [index, name] : names) {
      if (!is_undeclared(name) || index >= std::ssize(plan.logical_plan.tables)) continue;
      const std::string& new_name = plan.logical_plan.tables[index]->name;
      if (std::ranges::count(names | std::views::values, new_name) == 0) name = new_name;
    }
  }
  std::optional<PhysicalPlan> renumbered_plan = ReserveIndexes(plan, names, spec);
  if (AppendHintedSources(saved.identity(), renumbered_plan ? *renumbered_plan : plan, names))
    renumbered_plan = ReserveIndexes(plan, names, spec);
  if (SwapSinkIndexes(saved.identity(), renumbered_plan ? *renumbered_plan : plan, names))
    renumbered_plan = ReserveIndexes(plan, names, spec);
  if (renumbered_plan) CheckSourceOrder(plan.logical_plan, renumbered_plan->logical_plan);
  // Replayed overrides have been read with the source indexes of `plan`.
  const auto keeps_index = [&](int index) {
    return renumbered_plan->logical_plan.tables.at(index)->name == plan.logical_plan.tables[index]->name;
  };
  if (!renumbered_plan || spec.replayed_overrides_hash() == 0 ||
      std::ranges::all_of(plan.connectors.sources | std::views::keys, keeps_index))
    return renumbered_plan;
  spec.clear_hinted_tables();
  return std::nullopt;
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
