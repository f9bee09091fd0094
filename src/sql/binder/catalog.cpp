#include "sql/binder/catalog.h"

#include <xxhash.h>

#include <algorithm>

#include "common/nearest_name.h"
#include "sql/binder/query_binder.h"
#include "sql/plan_limits.h"

namespace lockstep {
namespace {

TablePtr CreateUnusedTable(const std::string& name, int table_index, const TimeZone& time_zone) {
  return std::make_shared<TableDefinition>(
      TableDefinition{.name = name, .table_index = table_index, .time_zone = time_zone});
}

}  // namespace

Catalog::Catalog(TimeZone time_zone, std::map<std::string, int> reserved_indexes)
    : time_zone_(std::move(time_zone)), reserved_indexes_(std::move(reserved_indexes)) {
  for (const auto& [name, index] : reserved_indexes_) {
    definitions_.resize(std::max<size_t>(definitions_.size(), index + 1));
    definitions_[index] = CreateUnusedTable(name, index, time_zone_);
  }
}

bool Catalog::CreateTable(CreateTableStatement statement) {
  const SyntaxName name = statement.name;
  const CreateMode mode = statement.mode;
  if (!IsNameFree(name, mode)) return false;
  if (statement.like) {
    const BoundTable& base = GetTable({statement.like->table});
    statement = ApplyLikeClause(std::move(statement), base.statement);
  }
  const BoundTable& table = AddTable(std::move(statement));
  AddEntry(name.text, mode, {table.relation, &table});
  return true;
}

bool Catalog::CreateView(const NamedQuery& view, CreateMode mode) {
  RelationPtr relation = QueryBinder(*this).BindNamedQuery(view);
  if (!IsNameFree(view.name, mode)) return false;
  AddEntry(view.name.text, mode, {.relation = std::move(relation), .view = view, .name_version = name_version_});
  return true;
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
  RelationPtr relation = QueryBinder(*this).BindNamedQuery(entry.view);
  --rebinding_depth_;
  const auto is_same_column = [](const RelationColumn& left, const RelationColumn& right) {
    return left.name == right.name && left.type == right.type &&
           left.constraints.is_not_null == right.constraints.is_not_null &&
           left.constraints.length == right.constraints.length;
  };
  if (!std::ranges::equal(relation->columns, entry.relation->columns, is_same_column)) {
    throw PlanError(location,
                    "the view '{}' reads a table or view that was redefined, which changes its columns; drop it and "
                    "create it again",
                    name);
  }
  entry.relation = std::move(relation);
  entry.name_version = name_version_;
}

void Catalog::Drop(const DropStatement& statement) {
  const size_t count = (statement.is_temporary ? temporary_entries_ : permanent_entries_).erase(statement.name.text);
  if (count == 0 && !statement.ignores_missing) {
    throw PlanError(statement.name.location, "there is no {} table or view '{}'",
                    statement.is_temporary ? "temporary" : "permanent", statement.name.text);
  }
  if (count != 0) ++name_version_;
}

const BoundTable& Catalog::GetTable(const NamedTable& table) {
  const BoundTable* base = ResolveEntry(table.name).table;
  if (base == nullptr) throw PlanError(table.name.location, "expected a table, but '{}' is a view", table.name.text);
  if (table.hinted_options.empty()) return *base;

  CreateTableStatement statement = base->statement;
  std::string hint;
  for (const auto& [key, option] : table.hinted_options) {
    statement.options[key] = option;
    hint += fmt::format("{:?}={:?},", key, option.value);
  }
  statement.name.text += fmt::format("_{:016x}", XXH3_64bits(hint.data(), hint.size()));
  const auto existing = tables_by_unique_name_.find(statement.name.text);
  return existing != tables_by_unique_name_.end() ? *existing->second : AddTable(std::move(statement));
}

RelationPtr Catalog::GetRelation(const NamedTable& table) {
  if (!table.hinted_options.empty()) return GetTable(table).relation;
  Entry& entry = ResolveEntry(table.name);
  if (entry.table == nullptr && entry.name_version != name_version_) RebindView(entry, table.name.location);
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
  std::vector<TablePtr> definitions = definitions_;
  for (int index = 0; index < std::ssize(definitions); ++index) {
    if (!definitions[index]) definitions[index] = CreateUnusedTable("", index, time_zone_);
  }
  return definitions;
}

Catalog::Entry& Catalog::ResolveEntry(const SyntaxName& name) {
  for (auto* entries : {&temporary_entries_, &permanent_entries_}) {
    if (const auto entry = entries->find(name.text); entry != entries->end()) return entry->second;
  }
  std::vector<std::string> names;
  for (const auto* entries : {&temporary_entries_, &permanent_entries_}) {
    for (const auto& entry : *entries) names.push_back(entry.first);
  }
  throw PlanError(name.location, "there is no table or view '{}'{}", name.text, SuggestNearestName(name.text, names));
}

bool Catalog::IsNameFree(const SyntaxName& name, CreateMode mode) const {
  if (!(mode.is_temporary ? temporary_entries_ : permanent_entries_).contains(name.text)) return true;
  if (mode.ignores_existing) return false;
  throw PlanError(name.location, "a table or view named '{}' already exists", name.text);
}

// Signatures identify a table by its name, so a table that reuses a dropped or hidden one's name gets a suffix.
const BoundTable& Catalog::AddTable(CreateTableStatement statement) {
  while (min_free_index_ < std::ssize(definitions_) && definitions_[min_free_index_]) ++min_free_index_;
  const bool is_redeclared = tables_by_unique_name_.contains(statement.name.text);
  while (tables_by_unique_name_.contains(statement.name.text))
    statement.name.text += fmt::format("_{}", min_free_index_);
  const auto reserved = reserved_indexes_.find(statement.name.text);
  const int table_index = reserved != reserved_indexes_.end() ? reserved->second : min_free_index_;
  const BoundTable& table = *tables_.emplace_back(
      std::make_unique<BoundTable>(BindTable(std::move(statement), table_index, is_redeclared, time_zone_)));
  tables_by_unique_name_[table.definition->name] = &table;
  (table_index < std::ssize(definitions_) ? definitions_[table_index] : definitions_.emplace_back()) = table.definition;
  ChargeSize(table.relation->size + std::ssize(table.statement.options), table.definition->location);
  return table;
}

}  // namespace lockstep
