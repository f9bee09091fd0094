#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "sql/binder/table_binder.h"

namespace lockstep {

// The tables and views that a job has declared so far. Methods throw PlanError.
class Catalog {
 public:
  explicit Catalog(TimeZone time_zone) : time_zone_(std::move(time_zone)) {}

  // Both return false if IF NOT EXISTS has kept an earlier declaration.
  bool CreateTable(CreateTableStatement statement);
  bool CreateView(const CreateViewStatement& statement);
  void Drop(const DropStatement& statement);

  // An OPTIONS hint declares a further table, whose name is the table's name and a digest of the hint.
  // The result lives as long as the catalog.
  const BoundTable& GetTable(const NamedTable& table);
  RelationPtr GetRelation(const NamedTable& table);

  // Calls `bind`. Returns a digest of `token_digest` and of the declarations that the call resolves, also through
  // views.
  std::string HashResolvedSource(const std::string& token_digest, const std::function<void()>& bind);

  // Adds to the size of the job, in the unit of kMaxJobSize.
  void ChargeSize(int64_t size, SqlLocation location);

  std::vector<TablePtr> CollectDefinitions() const;
  const TimeZone& time_zone() const { return time_zone_; }

 private:
  struct Entry {
    RelationPtr relation;
    const BoundTable* table = nullptr;  // nullptr for a view.
    NamedQuery view;
    int64_t name_version = 0;  // With which `view` was bound to `relation`.
    std::string token_digest;  // Of a view.
    std::string source_digest;
  };

  Entry& ResolveEntry(const SyntaxName& name);
  void AddEntry(const std::string& name, CreateMode mode, Entry entry);
  void BindView(Entry& entry);
  void RebindView(Entry& entry, SqlLocation location);
  bool IsNameFree(const SyntaxName& name, CreateMode mode) const;
  const BoundTable& AddTable(CreateTableStatement statement, std::string declared_name, std::string hint_suffix = "");

  TimeZone time_zone_;
  std::map<std::string, Entry> permanent_entries_;
  std::map<std::string, Entry> temporary_entries_;   // They hide permanent entries.
  std::vector<std::unique_ptr<BoundTable>> tables_;  // By table index.
  std::map<std::string, const BoundTable*> tables_by_unique_name_;
  std::string resolved_digests_;  // Since the start of the innermost HashResolvedSource.
  int64_t job_size_ = 0;
  int64_t name_version_ = 0;  // Grows whenever a name loses or changes its meaning.
  int rebinding_depth_ = 0;
};

}  // namespace lockstep
