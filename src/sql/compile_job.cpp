#include "sql/compile_job.h"

#include <algorithm>
#include <numeric>

#include "plan/fire_time_order.h"
#include "plan/result_bounds.h"
#include "plan/tombstone_column.h"
#include "sql/binder/insert_binder.h"
#include "sql/binder/query_binder.h"
#include "sql/binder/upsert_sink.h"
#include "sql/parser/parser.h"
#include "sql/planner/calc.h"
#include "sql/planner/rewrites.h"
#include "sql/relation/undeclared_nulls.h"
#include "sql/settings.h"

namespace lockstep {
namespace {

// Makes the query drop a row that has NULL in a NOT NULL column of `sink`, or fail on it.
LogicalNodePtr EnforceNotNull(const LogicalNodePtr& root, const BoundTable& sink, bool drops_rows,
                              bool checks_literals) {
  const Expressions values = ViewAsCalc(root).projections;
  Expressions outputs = MakeReferences(*root);
  Expressions conditions;
  std::vector<std::string> names;
  for (const Field& field : root->schema) names.push_back(field.name);
  for (const ColumnSyntax* column : CollectWritableColumns(sink)) {
    if (!column->type.is_not_null) continue;
    ExpressionPtr& output = outputs.at(std::ranges::find(names, column->name.text) - names.begin());
    if (!checks_literals && !values.at(output->column_index)->literal.IsNull()) continue;
    if (drops_rows) {
      conditions.push_back(MakeCall("IS NOT NULL", {output}));
    } else {
      const std::string name = fmt::format("{}.{}", sink.definition->name, column->name.text);
      output = MakeCall("$ENFORCE_NOT_NULL", {output, MakeLiteral({name}, {TypeKind::kString})});
    }
  }
  return MakeCalc(root, CombineOperands(conditions, "AND"), outputs, names, root->location);
}

// Returns the window whose slices or sessions `node` merges, or nullptr.
const WindowSpec* FindMergedWindow(const LogicalNode& node) {
  if (const auto* assign = std::get_if<WindowAssignNode>(&node.operation)) {
    return assign->window.kind == WindowKind::kSession ? &assign->window : nullptr;
  }
  const auto* aggregate = std::get_if<WindowAggregateNode>(&node.operation);
  return aggregate != nullptr && MergesAccumulators(*aggregate) ? &aggregate->window.spec : nullptr;
}

void ValidateClockChanges(const LogicalNode& node) {
  for (const LogicalNodePtr& input : node.inputs) ValidateClockChanges(*input);
  if (const WindowSpec* window = FindMergedWindow(node);
      window != nullptr && FiresOutOfOrderEveryYear(*window, WindowMerging::kSlicesOrSessions)) {
    throw PlanError(node.location,
                    "at the yearly clock changes of time zone '{}', Flink's result for this HOP, CUMULATE or SESSION "
                    "window depends on timing; use TUMBLE, or a 'table.local-time-zone' with a fixed offset",
                    window->time_zone.name());
  }
}

void RefuseUpdatingScans(const LogicalNode& node, SqlLocation location) {
  if (const auto* scan = std::get_if<ScanNode>(&node.operation); scan != nullptr && IsUpsertTable(*scan->table)) {
    throw PlanError(location,
                    "the rows of the 'upsert-kafka' table '{}' update, so a query can read it only with FOR "
                    "SYSTEM_TIME AS OF",
                    scan->table->name);
  }
  const auto* join = std::get_if<TemporalJoinNode>(&node.operation);
  if (join != nullptr && join->tombstone_column >= 0) return RefuseUpdatingScans(*node.inputs[0], location);
  for (const LogicalNodePtr& input : node.inputs) RefuseUpdatingScans(*input, location);
}

class JobCompiler {
 public:
  JobCompiler(OptionMap settings, const CompileOptions& options)
      : settings_(std::move(settings)),
        window_end_bounds_(ReadWindowEndBounds(settings_)),
        catalog_(options.time_zone.value_or(LoadJobTimeZone(settings_)), options.reserved_table_indexes),
        reduce_constants_(options.uses_version1_constants ? ApplyVersion1Constants : ReduceConstants) {}

  void operator()(CreateTableStatement statement) {
    const RelationPtr query = statement.query ? QueryBinder(catalog_).BindQuery(*statement.query) : nullptr;
    const SyntaxName name = statement.name;
    if (query) statement.columns = DeriveSinkColumns(*query, name.location);
    if (!catalog_.CreateTable(std::move(statement)) || !query) return;
    const BoundTable& sink = catalog_.GetTable({name});
    AddQuery({ProjectDerivedColumns(query, name.location)}, sink, name.location,
             /*is_check_in_identity=*/StoresNullability(sink.statement) || DropsNullViolations(settings_));
  }

  void operator()(const CreateViewStatement& statement) { catalog_.CreateView(statement.view, statement.mode); }

  void operator()(const DropStatement& statement) { catalog_.Drop(statement); }

  void operator()(const InsertStatement& statement) {
    const RelationPtr query = QueryBinder(catalog_).BindQuery(*statement.query);
    const BoundTable& sink = catalog_.GetTable(statement.sink);
    AddQuery(BindSinkColumns(query, sink, statement.column_names, statement.location), sink, statement.location,
             /*is_check_in_identity=*/true);
  }

  void operator()(const SetStatement& /*statement*/) {}

  LogicalPlan FinishPlan() {
    if (queries_.empty()) throw PlanError({1, 1}, "the job has no INSERT statement");
    ShareChecks(queries_);
    return {catalog_.CollectDefinitions(), std::move(queries_), std::move(settings_), window_end_bounds_};
  }

 private:
  // Unless `is_check_in_identity`, the query has the identity that it would have without the check for NOT NULL.
  void AddQuery(const SinkInput& input, const BoundTable& sink, SqlLocation location, bool is_check_in_identity) {
    RelationPtr relation = reduce_constants_(PushFilters(ReduceFilteredJsonCases(input.relation)));
    catalog_.ChargeSize(relation->size, location);
    std::vector<int> columns(relation->columns.size());
    std::iota(columns.begin(), columns.end(), 0);
    relation =
        ReduceAggregates(PruneColumns(relation, columns, PruningPhase::kBeforeReduction), !input.cast_columns.empty());
    relation = PruneColumns(relation, columns, PruningPhase::kAfterReduction);

    std::set<int> ordered_key_columns;
    LogicalNodePtr checked_root;
    const LogicalNodePtr root = AttachLocation(location, [&] {
      std::vector<WindowIdentity> window_identities;
      const LogicalNodePtr operators = CreateOperators(*relation, window_identities);
      ordered_key_columns = ValidateUpsertKey(sink, *operators, window_identities);
      RefuseMixedTimestampRanges(*operators);
      RefuseUndeclaredNulls(*operators, input.cast_columns);
      checked_root = PushFieldAccess(SelectStringOrder(
          EnforceNotNull(operators, sink, DropsNullViolations(settings_), /*checks_literals=*/is_check_in_identity)));
      return is_check_in_identity ? checked_root : PushFieldAccess(SelectStringOrder(operators));
    });
    RefuseRemovableRelations(relation);
    RefuseLostAppendOrder(*input.relation, relation);
    RefuseUnrecognizedRanks(*root);
    RefuseUpdatingScans(*root, location);
    ValidateClockChanges(*root);
    ValidateLegacyHops(settings_, *root);
    ValidateStateRetention(settings_, *root);
    const LogicalNodePtr output = KeepCopiedSurrogates(KeepCastSurrogates(checked_root), *sink.definition);
    queries_.push_back({sink.definition,
                        RestrictWindowEnds(ReplaceKeyAverages(GuardResultOverflows(KeepComparedSurrogates(output))),
                                           window_end_bounds_),
                        location, FormatVersion1Signature(*root, 0), KeepCopiedSurrogates(root, *sink.definition),
                        std::move(ordered_key_columns)});
  }

  OptionMap settings_;
  WindowEndBounds window_end_bounds_;
  Catalog catalog_;
  RelationPtr (*reduce_constants_)(const RelationPtr& relation);
  std::vector<Query> queries_;
};

}  // namespace

LogicalPlan CompileJob(std::string_view sql, const CompileOptions& options) {
  const std::vector<Statement> statements = ParseJob(sql);
  JobCompiler compiler(CollectSettings(statements), options);
  for (const Statement& statement : statements) std::visit(compiler, statement);
  LogicalPlan plan = compiler.FinishPlan();
  plan.sql = sql;
  ValidateJoinSettings(statements, plan.queries);
  return plan;
}

}  // namespace lockstep
