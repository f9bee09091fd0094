#include "sql/compile_job.h"

#include "plan/fingerprint.h"
#include "plan/select_result.h"
#include "plan/state_ttl.h"
#include "sql/binder/insert_binder.h"
#include "sql/binder/query_binder.h"
#include "sql/parser/parser.h"
#include "sql/plan_limits.h"
#include "sql/planner/passes.h"
#include "sql/planner/result_key.h"
#include "sql/settings.h"

namespace lockstep {
namespace {

// Every query gets the refusal, since any of them can be the one that an edit adds.
void LimitSinkCount(std::vector<Query>& queries) {
  std::set<int> sink_indexes;
  const auto excess = std::ranges::find_if(queries, [&](const Query& query) {
    sink_indexes.insert(query.sink->table_index);
    return sink_indexes.size() > kMaxSinkCount;
  });
  if (excess == queries.end()) return;
  const Refusal refusal{
      excess->location,
      fmt::format("the job exceeds the limit of {} sinks; divide it into several jobs", kMaxSinkCount)};
  for (Query& query : queries) query.refusals.push_back(refusal);
}

class JobCompiler {
 public:
  JobCompiler(OptionMap settings, const CompileOptions& options)
      : settings_(std::move(settings)),
        window_end_bounds_(ReadWindowEndBounds(settings_)),
        catalog_(options.time_zone.value_or(LoadJobTimeZone(settings_))),
        options_(options) {}

  template <typename QueryStatement>
  void operator()(const QueryStatement& statement) {
    const size_t query_count = queries_.size();
    const std::string source_digest =
        catalog_.HashResolvedSource(statement.token_digest, [&] { CompileStatement(statement); });
    if (queries_.size() == query_count) return;
    queries_.back().source_digest =
        FingerprintBuilder(source_digest)
            .Add(DropsNullViolations(settings_), window_end_bounds_.after, window_end_bounds_.until)
            .Finish();
    if (Query& query = queries_.back(); ContainsStateTtl(*query.root))
      query.source_digest = AddStateTtlToDigest(query.source_digest, ReadStateTtl(settings_));
  }

  void CompileStatement(CreateTableStatement statement) {
    const RelationPtr query = statement.query ? QueryBinder(catalog_).BindQuery(*statement.query) : nullptr;
    const SyntaxName name = statement.name;
    if (query) statement.columns = DeriveSinkColumns(*query, name.location);
    if (!catalog_.CreateTable(std::move(statement)) || !query) return;
    const BoundTable& sink = catalog_.GetTable({name});
    AddQuery({ProjectDerivedColumns(query, name.location)}, sink, name.location,
             /*is_check_in_identity=*/StoresNullability(sink.statement) || DropsNullViolations(settings_));
  }

  void operator()(const CreateViewStatement& statement) { catalog_.CreateView(statement); }

  void operator()(const DropStatement& statement) { catalog_.Drop(statement); }

  void CompileStatement(const InsertStatement& statement) {
    const RelationPtr query = QueryBinder(catalog_).BindQuery(*statement.query);
    const BoundTable& sink = catalog_.GetTable(statement.sink);
    AddQuery(BindSinkColumns(query, sink, statement.column_names, statement.location), sink, statement.location,
             /*is_check_in_identity=*/true);
  }

  void CompileStatement(const SelectStatement& statement) {
    const SqlLocation location = statement.query->location;
    if (statement.limit) limit_location_ = statement.limit_location;
    CompileStatement(CreateTableStatement{
        .name = {fmt::format("select-{}", ++select_count_), location},
        .options = {{"connector", {"print", location}},
                    {"json.encode.decimal-as-plain-number", {"true", location}},
                    {kSelectLimitKey, {std::to_string(statement.limit ? *statement.limit : INT64_MAX), location}}},
        .query = statement.query,
        .token_digest = statement.token_digest});
  }

  void operator()(const SetStatement& statement) {
    current_settings_[statement.key.text] = {statement.value.value_or(""), statement.key.location};
  }

  LogicalPlan FinishPlan() {
    if (queries_.empty()) throw PlanError({1, 1}, "the job has no INSERT statement and no SELECT");
    if (limit_location_ && !(options_.allows_limit && std::ranges::all_of(queries_, IsBareSelect))) {
      throw PlanError(*limit_location_,
                      "LIMIT needs a file without INSERT statements, and `lockstep run` without options, because a "
                      "parallel job's output has no order");
    }
    LimitSinkCount(queries_);
    RefuseSharedUpdatingKeys(queries_, HaveEqualDestinationOptions);
    return {catalog_.CollectDefinitions(), std::move(queries_), std::move(settings_), window_end_bounds_};
  }

 private:
  void AddQuery(const SinkInput& input, const BoundTable& sink, SqlLocation location, bool is_check_in_identity) {
    queries_.push_back(PlanQuery({input, sink, location, is_check_in_identity, settings_, window_end_bounds_, options_,
                                  [&](int64_t size) { catalog_.ChargeSize(size, location); }}));
    Query& query = queries_.back();
    std::ranges::move(FindSettingRefusals(current_settings_, *query.root), std::back_inserter(query.refusals));
  }

  OptionMap settings_;
  OptionMap current_settings_;  // Of the SET statements so far, which Flink applies to the next INSERT.
  WindowEndBounds window_end_bounds_;
  Catalog catalog_;
  const CompileOptions& options_;
  std::vector<Query> queries_;
  int select_count_ = 0;
  std::optional<SqlLocation> limit_location_;
};

}  // namespace

std::string AddStateTtlToDigest(const std::string& source_digest, int64_t ttl_ms) {
  return FingerprintBuilder(source_digest).Add(ttl_ms).Finish();
}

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
