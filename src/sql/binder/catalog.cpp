#include "sql/binder/catalog.h"

#include <xxhash.h>

#include <algorithm>

#include "common/nearest_name.h"
#include "plan/fingerprint.h"
#include "sql/binder/query_binder.h"
#include "sql/plan_limits.h"

namespace lockstep {

bool Catalog::CreateTable(CreateTableStatement statement) {
  const SyntaxName name = statement.name;
  const CreateMode mode = statement.mode;
  if (!IsNameFree(name, mode)) return false;
  if (statement.like) {
    const BoundTable& base = GetTable({statement.like->table});
    statement = ApplyLikeClause(std::move(statement), base.statement);
  }
  statement.name = {name.GetCatalogName(), name.location};
  const BoundTable& table = AddTable(std::move(statement), name.GetCatalogName());
  AddEntry(name.GetCatalogName(), mode,
           {.relation = table.relation, .table = &table, .source_digest = table.definition->source_digest});
  return true;
}

bool Catalog::CreateView(const CreateViewStatement& statement) {
  Entry entry{.view = statement.view, .token_digest = statement.token_digest};
  BindView(entry);
  if (!IsNameFree(statement.view.name, statement.mode)) return false;
  AddEntry(statement.view.name.GetCatalogName(), statement.mode, std::move(entry));
  return true;
}

std::string Catalog::HashResolvedSource(const std::string& token_digest, const std::function<void()>& bind) {
  std::string outer_digests = std::exchange(resolved_digests_, {});
  bind();
  return FingerprintBuilder(token_digest).Add(std::exchange(resolved_digests_, std::move(outer_digests))).Finish();
}

void Catalog::BindView(Entry& entry) {
  entry.source_digest =
      HashResolvedSource(entry.token_digest, [&] { entry.relation = QueryBinder(*this).BindNamedQuery(entry.view); });
  entry.name_version = name_version_;
}

void Catalog::AddEntry(const std::string& name, CreateMode mode, Entry entry) {
  if (mode.is_temporary && permanent_entries_.contains(name)) ++name_version_;
  (mode.is_temporary ? temporary_entries_ : permanent_entries_)[name] = std::move(entry);
}

// Flink resolves the names in a view when a query reads it.
void Catalog::RebindView(Entry& entry, SqlLocation location) {
  const std::string& name = entry.view.name.text;
  if (++rebinding_depth_ > kMaxNestingDepth) {
    throw PlanError(location, "the view '{}' reads itself, or lies below over {} views since a name was redefined",
                    name, kMaxNestingDepth);
  }
  const RelationPtr earlier_relation = entry.relation;
  BindView(entry);
  --rebinding_depth_;
  const auto is_same_column = [](const RelationColumn& left, const RelationColumn& right) {
    return left.name == right.name && left.type == right.type &&
           left.constraints.is_not_null == right.constraints.is_not_null &&
           left.constraints.length == right.constraints.length;
  };
  if (!std::ranges::equal(earlier_relation->columns, entry.relation->columns, is_same_column)) {
    throw PlanError(location,
                    "the view '{}' reads a table or view that was redefined, which changes its columns; drop it and "
                    "create it again",
                    name);
  }
}

void Catalog::Drop(const DropStatement& statement) {
  const size_t count =
      (statement.is_temporary ? temporary_entries_ : permanent_entries_).erase(statement.name.GetCatalogName());
  if (count == 0 && !statement.ignores_missing) {
    throw PlanError(statement.name.location, "there is no {} table or view '{}'",
                    statement.is_temporary ? "temporary" : "permanent", statement.name.text);
  }
  if (count != 0) ++name_version_;
}

const BoundTable& Catalog::GetTable(const NamedTable& table) {
  const BoundTable* base = ResolveEntry(table.name).table;
  if (base == nullptr) throw PlanError(table.name.location, "expected a table, but '{}' is a view", table.name.text);
  resolved_digests_ += base->definition->source_digest;
  if (table.hinted_options.empty()) return *base;

  CreateTableStatement statement = base->statement;
  std::string hint;
  for (const auto& [key, option] : table.hinted_options) {
    statement.options[key] = option;
    hint += fmt::format("{:?}={:?},", key, option.value);
  }
  const std::string hint_suffix = fmt::format("_{:016x}", XXH3_64bits(hint.data(), hint.size()));
  statement.name.text += hint_suffix;
  const auto existing = tables_by_unique_name_.find(statement.name.text);
  if (existing != tables_by_unique_name_.end()) return *existing->second;
  return AddTable(std::move(statement), base->definition->declared_name, hint_suffix);
}

RelationPtr Catalog::GetRelation(const NamedTable& table) {
  if (!table.hinted_options.empty()) return GetTable(table).relation;
  Entry& entry = ResolveEntry(table.name);
  if (entry.table == nullptr && entry.name_version != name_version_) RebindView(entry, table.name.location);
  resolved_digests_ += entry.source_digest;
  return entry.relation;
}

void Catalog::ChargeSize(int64_t size, SqlLocation location) {
  job_size_ += size;
  if (job_size_ > kMaxJobSize) {
    throw PlanError(location, "with its views expanded, the job exceeds the limit of {} operators, columns and terms",
                    kMaxJobSize);
  }
}

std::vector<TablePtr> Catalog::CollectDefinitions() const {
  std::vector<TablePtr> definitions;
  definitions.reserve(tables_.size());
  for (const auto& table : tables_) definitions.push_back(table->definition);
  return definitions;
}

Catalog::Entry& Catalog::ResolveEntry(const SyntaxName& name) {
  resolved_digests_ += name.database_prefix;  // USE changes the meaning of the same tokens.
  for (auto* entries : {&temporary_entries_, &permanent_entries_}) {
    if (const auto entry = entries->find(name.GetCatalogName()); entry != entries->end()) return entry->second;
  }
  std::vector<std::string> names;
  for (const auto* entries : {&temporary_entries_, &permanent_entries_}) {
    for (const auto& entry : *entries) names.push_back(entry.first);
  }
  throw PlanError(name.location, "there is no table or view '{}'{}", name.GetCatalogName(),
                  SuggestNearestName(name.GetCatalogName(), names));
}

bool Catalog::IsNameFree(const SyntaxName& name, CreateMode mode) const {
  if (!(mode.is_temporary ? temporary_entries_ : permanent_entries_).contains(name.GetCatalogName())) return true;
  if (mode.ignores_existing) return false;
  throw PlanError(name.location, "a table or view named '{}' already exists", name.text);
}

// Fingerprints identify a table by its name, so a table that reuses a dropped or hidden one's name gets a suffix.
const BoundTable& Catalog::AddTable(CreateTableStatement statement, std::string declared_name,
                                    std::string hint_suffix) {
  const auto table_index = static_cast<int>(tables_.size());
  while (tables_by_unique_name_.contains(statement.name.text)) statement.name.text += fmt::format("_{}", table_index);
  TableDefinition definition{.name = statement.name.text,
                             .table_index = table_index,
                             .location = statement.name.location,
                             .time_zone = time_zone_,
                             .declaration_index = table_index,
                             .declared_name = std::move(declared_name),
                             .hint_suffix = std::move(hint_suffix)};
  const BoundTable& table =
      *tables_.emplace_back(std::make_unique<BoundTable>(BindTable(std::move(statement), std::move(definition))));
  tables_by_unique_name_[table.definition->name] = &table;
  ChargeSize(table.relation->size + std::ssize(table.statement.options), table.definition->location);
  return table;
}

}  // namespace lockstep
