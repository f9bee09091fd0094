#include "job_change/table_ids.h"

#include <list>
#include <set>

#include "connectors/connector.h"
#include "plan/fingerprint.h"

namespace lockstep {
namespace {

using Identity = proto::PlanIdentity;

// What identifies a table across an edit.
struct TableTraits {
  const TableDefinition* definition = nullptr;
  std::optional<uint64_t> location_hash;  // Only if a query uses the table.
  std::map<std::string, uint64_t> fixed_option_hashes;
  // Of the queries that read it.
  std::set<std::string> reader_digests;
  std::set<std::string> reader_sink_names;
  std::set<uint64_t> reader_sink_locations;
  // Of the queries that write it.
  std::set<std::string> writer_state_fingerprints;

  bool IsRead() const { return !reader_sink_names.empty(); }
};

// By table index.
std::vector<TableTraits> ListTableTraits(const LogicalPlan& plan, const Identity& identity) {
  std::vector<TableTraits> tables(plan.tables.size());
  for (const TablePtr& table : plan.tables) tables[table->table_index].definition = table.get();
  for (const Identity::Table& entry : identity.tables()) {
    TableTraits& table = tables.at(entry.table_index());
    table.location_hash = entry.location_hash();
    for (const Identity::Option& option : entry.options()) {
      if (option.is_fixed()) table.fixed_option_hashes[option.key()] = option.value_hash();
    }
  }
  for (int index = 0; index < identity.queries_size(); ++index) {
    const Identity::Query& query = identity.queries(index);
    TableTraits& sink = tables.at(query.sink_index());
    sink.writer_state_fingerprints.insert(query.state_fingerprint());
    for (const TableId source_id : query.source_indexes()) {
      TableTraits& source = tables.at(source_id);
      if (!plan.queries.empty()) source.reader_digests.insert(plan.queries.at(index).source_digest);
      source.reader_sink_names.insert(sink.definition->declared_name);
      source.reader_sink_locations.insert(sink.location_hash.value_or(0));
    }
  }
  return tables;
}

// Each condition compares a submitted table with a saved one.
template <auto member>
bool HasEqual(const TableTraits& table, const TableTraits& saved) {
  if constexpr (std::is_invocable_v<decltype(member), TableTraits>) {
    return table.*member == saved.*member;
  } else {
    return table.definition->*member == saved.definition->*member;
  }
}

template <auto member>
bool SharesElement(const TableTraits& table, const TableTraits& saved) {
  return std::ranges::any_of(table.*member, [&](const auto& element) { return (saved.*member).contains(element); });
}

constexpr auto kSameName = HasEqual<&TableDefinition::name>;
constexpr auto kSameDeclaredName = HasEqual<&TableDefinition::declared_name>;
constexpr auto kSameHint = HasEqual<&TableDefinition::hint_suffix>;
constexpr auto kSameFixedOptions = HasEqual<&TableTraits::fixed_option_hashes>;
constexpr auto kSameWriters = HasEqual<&TableTraits::writer_state_fingerprints>;
constexpr auto kSameSinkLocations = HasEqual<&TableTraits::reader_sink_locations>;
constexpr auto kCommonReader = SharesElement<&TableTraits::reader_digests>;
constexpr auto kCommonSinkName = SharesElement<&TableTraits::reader_sink_names>;
constexpr auto kCommonSinkLocation = SharesElement<&TableTraits::reader_sink_locations>;

bool HasSameLocation(const TableTraits& table, const TableTraits& saved) {
  return table.location_hash && table.location_hash == saved.location_hash;
}

bool AreOnlyWritten(const TableTraits& table, const TableTraits& saved) {
  return table.location_hash && saved.location_hash && !table.IsRead() && !saved.IsRead();
}

class TableIdAssigner {
 public:
  TableIdAssigner(const LogicalPlan& plan, const Identity& submitted, const LogicalPlan& saved_plan,
                  const Identity& saved, const DestinationTest& has_other_destination)
      : plan_(plan),
        has_other_destination_(has_other_destination),
        tables_(ListTableTraits(plan, submitted)),
        saved_tables_(ListTableTraits(saved_plan, saved)) {
    for (const TableTraits& table : tables_) unassigned_tables_.push_back(&table);
    for (const TableTraits& table : saved_tables_) {
      free_tables_.push_back(&table);
      assignments_.push_back({table.definition->name});
    }
    for (auto* tables : {&unassigned_tables_, &free_tables_}) {
      tables->sort([](const TableTraits* left, const TableTraits* right) {
        return left->definition->declaration_index < right->definition->declaration_index;
      });
    }
  }

  std::vector<TableAssignment> AssignIds() {
    MatchSources();
    UpdateWriterFingerprints();
    MatchByLocation();
    MatchByName(
        [](const TableTraits& table, const TableTraits& saved) { return table.location_hash && saved.location_hash; });
    MatchMovedAndRenamedSinks();
    MatchByName([](const TableTraits& /*table*/, const TableTraits& /*saved*/) { return true; });
    for (const TableTraits* table : unassigned_tables_) {
      unnamed_tables_[static_cast<TableId>(assignments_.size())] = table;
      assignments_.push_back({"", table->definition->declaration_index});
    }
    AssignNames();
    return assignments_;
  }

 private:
  // Pairs the tables without an id and the saved tables with a free id that meet all `conditions`, both in the order of
  // their declarations.
  void MatchTables(const auto&... conditions) {
    unassigned_tables_.remove_if([&](const TableTraits* table) {
      const auto match = std::ranges::find_if(free_tables_, [&](const TableTraits* saved) {
        return (conditions(*table, *saved) && ...) && !IsOnOtherServer(*table, *saved);
      });
      if (match == free_tables_.end()) return false;
      const TableId id = (*match)->definition->table_index;
      assignments_[id].declaration_index = table->definition->declaration_index;
      if (!kSameDeclaredName(*table, **match) && !kSameName(*table, **match)) unnamed_tables_[id] = table;
      free_tables_.erase(match);
      return true;
    });
  }

  // Two sinks with one table name or topic on different servers are no rename of each other.
  bool IsOnOtherServer(const TableTraits& table, const TableTraits& saved) const {
    return HasSameLocation(table, saved) && AreOnlyWritten(table, saved) && !kSameDeclaredName(table, saved) &&
           !kSameName(table, saved) &&
           has_other_destination_(table.definition->table_index, saved.definition->table_index);
  }

  // Several tables can have one declared name and one location. Then their queries tell them apart.
  void MatchSources() {
    const auto match_sources = [&](const auto&... conditions) {
      MatchTables(HasSameLocation, kSameDeclaredName, kSameHint, conditions...);
      MatchTables(HasSameLocation, kSameDeclaredName, kSameFixedOptions, conditions...);
    };
    match_sources(kCommonSinkLocation, kCommonReader);
    match_sources(kSameSinkLocations, kCommonSinkName);
    match_sources(kCommonSinkLocation, kCommonSinkName);
    match_sources(kCommonSinkLocation);
    match_sources(kCommonSinkName);
  }

  // Fingerprints contain the names of the sources, which are the saved ones from now on.
  void UpdateWriterFingerprints() {
    std::map<int, std::string> names;  // By declaration index.
    for (const auto& [name, declaration_index] : assignments_) names[declaration_index] = name;
    LogicalPlan plan = plan_;
    EditTables(plan, [&](TableDefinition& table) {
      if (names.contains(table.declaration_index)) table.name = names[table.declaration_index];
      tables_[table.table_index].writer_state_fingerprints.clear();
    });
    for (const Query& query : plan.queries)
      tables_[query.sink->table_index].writer_state_fingerprints.insert(
          ComputeStateFingerprint(*query.unfiltered_root));
  }

  void MatchByLocation() {
    MatchTables(HasSameLocation, kSameDeclaredName, kSameWriters, kSameHint);
    const auto match_sinks = [&](const auto&... conditions) {
      MatchTables(HasSameLocation, AreOnlyWritten, conditions...);
    };
    match_sinks(kSameDeclaredName, kSameWriters);
    match_sinks(kSameWriters, [&](const TableTraits& table, const TableTraits& saved) {
      // A Kafka sink has its progress under its name, which therefore must not pass to a new sink of that topic.
      const auto has_namesake = [](const TableTraits& sink, const std::vector<TableTraits>& others) {
        return std::ranges::any_of(
            others, [&](const auto& other) { return HasSameLocation(sink, other) && kSameDeclaredName(sink, other); });
      };
      return has_namesake(table, saved_tables_) == has_namesake(saved, tables_);
    });
    MatchTables(HasSameLocation, kSameDeclaredName, kSameHint);
    match_sinks(kSameDeclaredName);
  }

  // The number in the name of a redeclared table follows its position, so that name identifies only an unused one.
  void MatchByName(const auto& condition) {
    const auto has_stable_name = [](const TableTraits& table, const TableTraits& /*saved*/) {
      return !table.location_hash || !table.definition->IsRedeclared();
    };
    MatchTables(condition, kSameDeclaredName, kSameHint, has_stable_name);
    MatchTables(condition, kSameName, has_stable_name, [](const TableTraits& /*table*/, const TableTraits& saved) {
      return saved.definition->declared_name.empty();
    });
  }

  // A sink that keeps its declaration without a query is removed, and that declaration needs its id.
  void MatchMovedAndRenamedSinks() {
    MatchTables(AreOnlyWritten, kSameDeclaredName, kSameWriters);
    std::set<std::string> declared_names;
    for (const TableTraits* table : unassigned_tables_)
      declared_names.insert(table->definition->declared_name + table->definition->hint_suffix);
    const auto is_undeclared = [&](const TableTraits& /*table*/, const TableTraits& saved) {
      return !declared_names.contains(saved.definition->declared_name + saved.definition->hint_suffix);
    };
    MatchTables(AreOnlyWritten, is_undeclared, HasSameLocation);
    MatchTables(AreOnlyWritten, is_undeclared, kSameWriters);
    MatchTables(AreOnlyWritten, kSameDeclaredName);
  }

  // A source must not get the name of an earlier table, whose fingerprints and audit records it would inherit.
  void AssignNames() {
    std::map<std::string, TableId> ids_by_name;
    for (TableId id = 0; id < std::ssize(assignments_); ++id) {
      if (!unnamed_tables_.contains(id)) ids_by_name[assignments_[id].name] = id;
    }
    for (const auto& [id, table] : unnamed_tables_) {
      std::string name = table->definition->name;
      while (ids_by_name.contains(name) &&
             (!table->location_hash || table->IsRead() || assignments_[ids_by_name[name]].declaration_index >= 0))
        name += fmt::format("_{}", id);
      if (ids_by_name.contains(name)) assignments_[ids_by_name[name]].name.clear();
      ids_by_name[name] = id;
      assignments_[id].name = std::move(name);
    }
  }

  const LogicalPlan& plan_;
  const DestinationTest& has_other_destination_;
  std::vector<TableTraits> tables_;              // By their index in `plan_`.
  const std::vector<TableTraits> saved_tables_;  // By id.
  std::list<const TableTraits*> unassigned_tables_;
  std::list<const TableTraits*> free_tables_;
  std::map<TableId, const TableTraits*> unnamed_tables_;  // The new and the renamed ones.
  std::vector<TableAssignment> assignments_;
};

}  // namespace

std::vector<TableAssignment> AssignTableIds(const LogicalPlan& submitted_plan, const proto::PlanIdentity& submitted,
                                            const LogicalPlan& saved_plan, const proto::PlanIdentity& saved,
                                            const DestinationTest& has_other_destination) {
  return TableIdAssigner(submitted_plan, submitted, saved_plan, saved, has_other_destination).AssignIds();
}

void CheckSourceOrder(const LogicalPlan& plan, const proto::PlanIdentity& saved) {
  for (const Query& query : plan.queries) {
    const std::map<TableId, TablePtr> tables = ListScannedTables(*query.root);
    const auto first = std::ranges::adjacent_find(tables, std::greater(),
                                                  [](const auto& entry) { return entry.second->declaration_index; });
    if (first == tables.end() || std::ranges::count(saved.queries(), ComputeStateFingerprint(*query.unfiltered_root),
                                                    &Identity::Query::state_fingerprint) != 0) {
      continue;
    }
    throw PlanError(
        query.location,
        "the query of `{0}` would read `{1}` before `{2}` in this job, but after it in a backfill. Declare `{1}` "
        "before `{2}`; an OPTIONS hint declares its table where it first appears, which can be a view",
        query.sink->name, first->second->name, std::next(first)->second->name);
  }
}

}  // namespace lockstep
