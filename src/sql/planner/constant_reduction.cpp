#include <algorithm>
#include <cmath>
#include <map>
#include <set>

#include "expression/function_call.h"
#include "expression/json_embedding.h"
#include "expression/row_evaluator.h"
#include "expression/utf8.h"
#include "sql/planner/contradiction.h"
#include "sql/planner/rewrites.h"
#include "sql/relation/condition_normalization.h"
#include "sql/relation/undeclared_nulls.h"
#include "sql/relation/value_range.h"

// Flink replaces each maximal constant subexpression by a literal. It holds a literal as a BigDecimal, so -0.0 becomes
// 0.0. An expression that a filter below equates with a literal is a constant too.
namespace lockstep {
namespace {

struct Constant {
  Value value;
  bool is_certain = true;  // False if the order of Flink's rules decides whether it knows the value.
};

// The expressions that have one value in all rows of a relation, by their text.
using Constants = std::map<std::string, Constant>;

struct ReducedRelation {
  RelationPtr relation;
  Constants constants;
};

struct ReducedExpression {
  ExpressionPtr expression;
  std::optional<Constant> constant;
};

// Returns std::nullopt if an argument is not constant or if the call fails.
std::optional<Constant> EvaluateCall(Expression call, const std::vector<ReducedExpression>& arguments) {
  bool is_certain = call.function_name != "$REQUIRE_SAME";
  for (size_t index = 0; index < arguments.size(); ++index) {
    const auto& [argument, constant] = arguments[index];
    if (!constant) return std::nullopt;
    is_certain &= constant->is_certain;
    call.arguments[index] = MakeLiteral(constant->value, argument->type);
  }
  try {
    Value result = CompileRowEvaluator(std::make_shared<Expression>(call))({});
    if (IsTooLargeToFold(call, result)) return std::nullopt;
    return Constant{std::move(result), is_certain};
  } catch (const JobError&) {
    return std::nullopt;
  }
}

ExpressionPtr RemoveNegativeZero(const ReducedExpression& reduced) {
  const auto& [expression, constant] = reduced;
  if (!constant) return expression;
  const auto* number = std::get_if<double>(&constant->value.data);
  if (number == nullptr || *number != 0 || !std::signbit(*number)) return expression;
  return ReplaceByZero(expression, constant->is_certain);
}

ReducedExpression ReduceArguments(const ExpressionPtr& expression, const Constants& constants);

// Returns `expression` with a literal for each constant condition, only for FindJsonConstructor. Clears `is_certain` if
// one of them is uncertain.
ExpressionPtr DecideConditions(const ExpressionPtr& expression, const Constants& constants, bool& is_certain) {
  const std::string& name = expression->function_name;
  if (name == "CASE" || name == "AND" || name == "OR") {
    auto call = std::make_shared<Expression>(*expression);
    for (ExpressionPtr& argument : call->arguments) argument = DecideConditions(argument, constants, is_certain);
    return call;
  }
  if (expression->type.kind != TypeKind::kBoolean) return expression;
  const std::optional<Constant> constant = ReduceArguments(expression, constants).constant;
  if (!constant) return expression;
  is_certain &= constant->is_certain;
  return MakeLiteral(constant->value, expression->type);
}

// Replaces each CASE that `constants` reduce to a JSON constructor inside another, which then embeds it as JSON.
// `definitions` compute the first input columns from the others.
ExpressionPtr ReduceJsonCases(const ExpressionPtr& expression, const Constants& constants, SqlLocation location,
                              const Expressions& definitions = {}) {
  Expressions arguments = expression->arguments;
  bool has_new_constructor = false;
  for (ExpressionPtr& argument : arguments) {
    argument = ReduceJsonCases(argument, constants, location, definitions);
    const bool has_definition = IsColumn(*argument) && argument->column_index < std::ssize(definitions);
    const ExpressionPtr value = has_definition ? definitions[argument->column_index] : argument;
    if (!EmbedsRawJson(expression->function_name) || value->function_name != "CASE") continue;
    bool is_certain = true;
    const ExpressionPtr constructor = FindJsonConstructor(DecideConditions(value, constants, is_certain));
    if (!constructor) continue;
    if (!is_certain) {
      throw PlanError(location,
                      "a constant column decides a CASE inside {}, so Flink's optimizer may embed its result as JSON; "
                      "remove the CASE, or write CONCAT(CASE ... END) for a string",
                      expression->function_name);
    }
    argument = constructor;
    has_new_constructor = true;
  }
  if (arguments == expression->arguments) return expression;
  auto call = std::make_shared<Expression>(*expression);
  if (has_new_constructor) call->kernel = MakeCall(call->function_name, arguments, call->time_zone)->kernel;
  call->arguments = std::move(arguments);
  return call;
}

// Leaves `expression` unchanged if it is constant, because it may be part of a larger constant.
ReducedExpression ReduceArguments(const ExpressionPtr& expression, const Constants& constants) {
  if (IsLiteral(*expression)) return {expression, Constant{expression->literal}};
  if (IsColumn(*expression)) {
    const auto entry = constants.find(ToString(*expression));
    return {expression, entry == constants.end() ? std::nullopt : std::optional(entry->second)};
  }
  std::vector<ReducedExpression> arguments;
  arguments.reserve(expression->arguments.size());
  for (const ExpressionPtr& argument : expression->arguments) arguments.push_back(ReduceArguments(argument, constants));
  if (std::optional<Constant> constant = EvaluateCall(*expression, arguments)) return {expression, std::move(constant)};
  Expression call = *expression;
  std::ranges::transform(arguments, call.arguments.begin(), RemoveNegativeZero);
  return {call.arguments == expression->arguments ? expression : std::make_shared<Expression>(std::move(call))};
}

// Sets UndeclaredNull::is_reduced. The refusal follows once unused columns are pruned.
ExpressionPtr MarkReducedLookups(const ExpressionPtr& expression, const Constants& constants) {
  Expressions arguments = expression->arguments;
  for (ExpressionPtr& argument : arguments) {
    argument = MarkReducedLookups(argument, constants);
    const ExpressionPtr lookup = FindLookupArgument(*expression, argument);
    if (!lookup) continue;
    const std::optional<Constant> element = ReduceArguments(lookup, constants).constant;
    if (!element || !element->value.IsNull() || ReduceArguments(expression, constants).constant) continue;
    auto marked = std::make_shared<Expression>(*argument);
    marked->undeclared_null.is_reduced = true;
    argument = std::move(marked);
  }
  if (arguments == expression->arguments) return expression;
  auto call = std::make_shared<Expression>(*expression);
  call->arguments = std::move(arguments);
  return call;
}

// Flink truncates a computed constant to its declared length, unless its planner has put a cast around it.
void RefuseTruncatedConstants(const Expression& expression, SqlLocation location) {
  static const std::set<std::string_view> kCastsArguments = {"=", "<>", "ARRAY", "CASE"};
  const auto* text = std::get_if<std::string>(&expression.literal.data);
  const DeclaredLength& length = expression.constraints.length;
  if (text != nullptr && length.is_fixed && CountCodePoints(*text) > length.max_length) {
    throw PlanError(location,
                    "Flink can truncate the computed constant '{}' to its type CHAR({}); write it as a literal",
                    GetPrefix(*text, 200), length.max_length);
  }
  const bool widens_literals = kCastsArguments.contains(expression.function_name) &&
                               std::ranges::any_of(expression.arguments, [](const ExpressionPtr& argument) {
                                 return argument->type.kind == TypeKind::kString && !IsLiteral(*argument);
                               });
  for (const ExpressionPtr& argument : expression.arguments) {
    if (!widens_literals || !IsLiteral(*argument)) RefuseTruncatedConstants(*argument, location);
  }
}

void AddEqualities(const Expressions& conjuncts, Constants& constants) {
  for (const ExpressionPtr& conjunct : conjuncts) {
    if (conjunct->function_name == "IS NULL") constants.emplace(ToString(*conjunct->arguments[0]), Constant{});
    if (conjunct->function_name != "=") continue;
    const bool is_mirrored = IsLiteral(*conjunct->arguments[0]);
    ExpressionPtr operand = conjunct->arguments[is_mirrored ? 1 : 0];
    const ExpressionPtr& literal = conjunct->arguments[is_mirrored ? 0 : 1];
    if (!IsLiteral(*literal)) continue;
    if (!literal->type.IsNumeric()) {
      if (operand->type == literal->type) constants.emplace(ToString(*operand), Constant{literal->literal});
      continue;
    }
    if (operand->function_name == "CAST") {
      const DataType& source = operand->arguments[0]->type;
      const bool is_lossless = source.IsInteger()
                                   ? operand->type.kind == TypeKind::kBigInt
                                   : source.kind == TypeKind::kFloat && operand->type.kind == TypeKind::kDouble;
      if (is_lossless) operand = operand->arguments[0];
    }
    if (!operand->type.IsNumeric()) continue;
    const ExpressionPtr value = MakeCast(literal, operand->type);
    if (IsLiteral(*value)) constants.emplace(ToString(*operand), Constant{value->literal});
  }
}

// Like AddEqualities, but after Flink's simplification of `filter`, in which comparisons that admit one value become an
// equality. Another kind of term over the column hides the constant, unless a later rewrite changes it, as it may an
// OR.
void AddSimplifiedEqualities(const Relation& filter, Constants& constants) {
  Expressions terms =
      NormalizeCondition(CombineOperands(std::get<FilterRelation>(filter.operation).conjuncts, "AND"), filter.columns);
  for (ExpressionPtr& term : terms) {
    Expressions alternatives = SplitOperands(term, "OR");
    if (std::erase_if(alternatives, IsNeverTrue) > 0 && !alternatives.empty())
      term = CombineOperands(alternatives, "OR");
  }
  Expressions equalities;
  std::set<int> hidden_columns;
  std::set<int> uncertain_columns;
  for (const ExpressionPtr& term : terms) {
    const ExpressionPtr operand = FindComparedOperand(*SplitOperands(term, "OR")[0]);
    const std::vector<int> columns = CollectColumns(*term);
    ExpressionPtr value;
    if (term->function_name == "=" || term->function_name == "IS NULL") {
      equalities.push_back(term);
    } else if (operand && columns == CollectColumns(*operand) &&
               CountAdmittedValues(terms, *operand, &value) == AdmittedValues::kOne) {
      equalities.push_back(MakeCall("=", {operand, value}, term->time_zone));
    } else if (term->function_name != "IS NOT NULL") {
      (term->function_name == "OR" ? uncertain_columns : hidden_columns).insert(columns.begin(), columns.end());
    }
  }
  Constants derived;
  AddEqualities(equalities, derived);
  for (const int column : hidden_columns) derived.erase(ToString(*filter.MakeReference(column)));
  for (const int column : uncertain_columns) {
    if (const auto entry = derived.find(ToString(*filter.MakeReference(column))); entry != derived.end())
      entry->second.is_certain = false;
  }
  for (auto& [text, constant] : derived) constants[text] = std::move(constant);
}

// With `counts_columns`, a column counts as a CASE.
bool HasJsonCase(const ExpressionPtr& expression, bool counts_columns) {
  return std::ranges::any_of(expression->arguments, [&](const ExpressionPtr& argument) {
    return (EmbedsRawJson(expression->function_name) &&
            (IsCase(*argument) || (counts_columns && IsColumn(*argument)))) ||
           HasJsonCase(argument, counts_columns);
  });
}

bool ComputesJsonCase(RelationOperation& operation, bool counts_columns = false) {
  return std::ranges::any_of(CollectExpressions(operation),
                             [&](const ExpressionPtr* output) { return HasJsonCase(*output, counts_columns); });
}

// Returns the constant columns among the concatenated columns of `inputs`.
Constants ConcatenateConstants(const std::vector<ReducedRelation>& inputs) {
  Constants constants;
  int first_column = 0;
  for (const auto& [input, input_constants] : inputs) {
    for (int column = 0; column < input->column_count(); ++column) {
      const auto [reference, constant] = ReduceArguments(input->MakeReference(column), input_constants);
      if (constant) constants.emplace(ToString(*ShiftColumns(reference, first_column)), *constant);
    }
    first_column += input->column_count();
  }
  return constants;
}

Constants IntersectConstants(const std::vector<ReducedRelation>& inputs) {
  Constants constants = inputs[0].constants;
  for (const ReducedRelation& input : inputs) {
    std::erase_if(constants, [&](const auto& entry) {
      const auto other = input.constants.find(entry.first);
      return other == input.constants.end() || CompareKeys(entry.second.value, other->second.value) != 0;
    });
    for (auto& [text, constant] : constants) constant.is_certain &= input.constants.at(text).is_certain;
  }
  return constants;
}

// Returns those of `constants` that are columns of `relation` in [begin, end), as uncertain.
Constants SelectUncertainColumns(const Relation& relation, const Constants& constants, int begin, int end) {
  Constants selected;
  for (int column = begin; column < end; ++column) {
    const auto entry = constants.find(ToString(*relation.MakeReference(column)));
    if (entry != constants.end()) selected.emplace(entry->first, Constant{entry->second.value, /*is_certain=*/false});
  }
  return selected;
}

// Returns the constant output columns.
Constants ReduceProjection(ProjectRelation& project, const Constants& input_constants, bool is_merged) {
  // Flink moves no filter below the computed columns of a table with a watermark, and merges no projection with them.
  const bool has_watermark = project.event_time_column >= 0;
  const Constants no_constants;
  Constants constants;
  for (int column = 0; column < std::ssize(project.expressions); ++column) {
    ExpressionPtr& output = project.expressions[column];
    ReducedExpression reduced = ReduceArguments(output, has_watermark ? no_constants : input_constants);
    if (!reduced.constant && !input_constants.empty()) {
      const auto entry = input_constants.find(ToString(*output));
      if (entry != input_constants.end()) reduced.constant = entry->second;
    }
    output = is_merged && !has_watermark ? reduced.expression : RemoveNegativeZero(reduced);
    if (!reduced.constant) continue;
    if (reduced.constant->value.IsNull() && !IsLiteral(*output)) RefuseStoredLookup(output);
    if (output != reduced.expression) reduced.constant->value = {0.0};
    constants.emplace(ToString(*MakeColumnReference(column, output->type)), std::move(*reduced.constant));
  }
  return constants;
}

// `is_merged` tells whether Flink merges a projection at the top of `relation` into the expressions of its consumer.
// Only a JSON constructor above, by `is_below_json_case`, makes it simplify the filters.
ReducedRelation ReduceRelation(const RelationPtr& relation, bool is_merged, bool is_below_json_case) {
  if (relation->inputs.empty()) return {relation};
  RelationOperation operation = relation->operation;
  const bool needs_json_constants = is_below_json_case || ComputesJsonCase(operation);
  auto* project = std::get_if<ProjectRelation>(&operation);
  const auto* filter = std::get_if<FilterRelation>(&operation);
  const bool merges_input =
      project != nullptr || std::holds_alternative<AggregateRelation>(operation) || (filter != nullptr && is_merged);
  std::vector<ReducedRelation> reduced_inputs;
  std::vector<RelationPtr> inputs = relation->inputs;
  for (RelationPtr& input : inputs)
    input = reduced_inputs.emplace_back(ReduceRelation(input, merges_input, needs_json_constants)).relation;
  const Constants input_constants =
      inputs.size() == 1 ? reduced_inputs[0].constants : ConcatenateConstants(reduced_inputs);

  for (ExpressionPtr* expression : CollectExpressions(operation)) {
    RefuseTruncatedConstants(**expression, relation->location);
    if (input_constants.empty() || project == nullptr || project->event_time_column < 0) {
      *expression = ReduceJsonCases(*expression, input_constants, relation->location);
      *expression = MarkReducedLookups(*expression, input_constants);
    }
  }

  Constants constants;  // Flink derives none above a window, an aggregate or a ROW_NUMBER.
  if (project != nullptr) {
    constants = ReduceProjection(*project, input_constants, is_merged);
  } else {
    for (ExpressionPtr* expression : CollectExpressions(operation))
      *expression = RemoveNegativeZero(ReduceArguments(*expression, input_constants));
  }
  const auto add_equalities = [&](const Relation& source) {
    if (is_below_json_case) return AddSimplifiedEqualities(source, constants);
    AddEqualities((filter != nullptr ? *filter : std::get<FilterRelation>(source.operation)).conjuncts, constants);
  };
  if (filter != nullptr) {
    constants = input_constants;
    add_equalities(*relation);
  } else if (const auto* window = std::get_if<WindowRelation>(&operation); window && window->has_moved_filter) {
    add_equalities(*inputs[0]);
  } else if (std::holds_alternative<UnionRelation>(operation)) {
    constants = IntersectConstants(reduced_inputs);
  } else if (const auto* unnest = std::get_if<UnnestRelation>(&operation)) {
    constants = SelectUncertainColumns(*relation, input_constants, 0, unnest->arrays.front()->column_index);
  } else if (const auto* join = std::get_if<JoinRelation>(&operation)) {
    const int left_count = inputs[0]->column_count();
    constants = join->type == JoinType::kInner
                    ? input_constants
                    : SelectUncertainColumns(*relation, input_constants, PadsLeftSide(join->type) ? left_count : 0,
                                             PadsRightSide(join->type) ? left_count : relation->column_count());
  }
  return {MakeRelation(std::move(operation), std::move(inputs), relation->location), std::move(constants)};
}

bool ReadsGroupingSets(const Relation& relation) {
  const RelationOperation& input = relation.inputs[0]->operation;
  if (const auto* union_relation = std::get_if<UnionRelation>(&input)) return union_relation->joins_grouping_sets;
  return (std::holds_alternative<ProjectRelation>(input) || std::holds_alternative<FilterRelation>(input)) &&
         ReadsGroupingSets(*relation.inputs[0]);
}

ExpressionPtr KeepJsonCases(const ExpressionPtr& expression) {
  auto call = std::make_shared<Expression>(*expression);
  for (ExpressionPtr& argument : call->arguments) {
    argument = KeepJsonCases(argument);
    if (EmbedsRawJson(call->function_name)) argument = HideJsonConstructors(argument);
  }
  return call;
}

// What reads a relation. Flink evaluates OVER and ROW_NUMBER, the rankings, inside their select list.
enum class Consumer { kProjection, kFilteredProjection, kRanking, kJoin, kOther };

bool IsRanking(const RelationOperation& operation) {
  return std::holds_alternative<OverRelation>(operation) || std::holds_alternative<RankRelation>(operation);
}

bool ProjectsRanking(const Relation& relation) {
  return IsRanking(relation.operation) ||
         (std::holds_alternative<ProjectRelation>(relation.operation) && ProjectsRanking(*relation.inputs[0]));
}

Consumer ClassifyConsumer(const RelationOperation& operation, Consumer above) {
  using enum Consumer;
  if (IsRanking(operation)) return kRanking;
  if (std::holds_alternative<ProjectRelation>(operation)) return above == kRanking ? kRanking : kProjection;
  if (std::holds_alternative<JoinRelation>(operation)) return kJoin;
  const bool is_projected = above == kProjection || above == kFilteredProjection;
  return std::holds_alternative<FilterRelation>(operation) && is_projected ? kFilteredProjection : kOther;
}

// Returns the constant outputs of the projection or the aggregate `relation` that `consumer` sees. A nullable constant
// becomes a cast, which Flink reduces only in a projection that it merges with this one.
Constants ForwardConstants(const Relation& relation, const Constants& input_constants, Consumer consumer) {
  using enum Consumer;
  const auto* aggregate = std::get_if<AggregateRelation>(&relation.operation);
  ProjectRelation project =
      aggregate != nullptr ? ProjectRelation{aggregate->keys} : std::get<ProjectRelation>(relation.operation);
  Constants constants = ReduceProjection(project, input_constants, /*is_merged=*/true);
  bool is_identity = relation.column_count() == relation.inputs[0]->column_count() && !ProjectsRanking(relation);
  for (int column = 0; column < std::ssize(project.expressions); ++column)
    is_identity &= project.expressions[column]->column_index == column;
  const bool is_merged = (is_identity && consumer == kJoin) || consumer == kProjection || consumer == kRanking ||
                         (consumer == kFilteredProjection && !ProjectsRanking(relation));
  if (is_merged && aggregate == nullptr) return constants;
  for (int column = 0; column < relation.column_count(); ++column) {
    const auto entry = constants.find(ToString(*relation.MakeReference(column)));
    if (entry == constants.end() || !entry->second.is_certain || relation.columns[column].constraints.is_not_null)
      continue;
    entry->second.is_certain = false;
    if (consumer != kJoin) constants.erase(entry);
  }
  return constants;
}

// Returns the expressions of the projection that feeds the OVER directly below `relation`, if there is one.
Expressions ListOverInputs(const Relation& relation) {
  if (relation.inputs.size() != 1 || !std::holds_alternative<OverRelation>(relation.inputs[0]->operation)) return {};
  const auto* project = std::get_if<ProjectRelation>(&relation.inputs[0]->inputs[0]->operation);
  return project != nullptr ? project->expressions : Expressions{};
}

ReducedRelation ReduceJsonCasesBeforePushdown(const RelationPtr& relation, Consumer consumer, bool is_below_json_case) {
  auto copy = std::make_shared<Relation>(*relation);
  RelationOperation& operation = copy->operation;
  const bool has_json_case = ComputesJsonCase(operation, /*counts_columns=*/!ListOverInputs(*relation).empty());
  std::vector<ReducedRelation> inputs;
  for (RelationPtr& input : copy->inputs) {
    inputs.push_back(ReduceJsonCasesBeforePushdown(input, ClassifyConsumer(operation, consumer),
                                                   is_below_json_case || has_json_case));
    input = inputs.back().relation;
  }
  Constants constants = inputs.size() == 1 ? inputs[0].constants : Constants{};
  if (has_json_case) {
    const Expressions definitions = ListOverInputs(*copy);
    for (ExpressionPtr* output : CollectExpressions(operation)) {
      *output = ReduceJsonCases(*output, constants, relation->location, definitions);
      // Flink has one aggregate for all grouping sets, so the constants of one set decide no condition.
      if (ReadsGroupingSets(*relation)) *output = KeepJsonCases(*output);
    }
  }
  const RelationPtr result = has_json_case || copy->inputs != relation->inputs ? copy : relation;
  if (!is_below_json_case) return {result};
  if (std::holds_alternative<FilterRelation>(operation)) {
    AddSimplifiedEqualities(*result, constants);
  } else if (std::holds_alternative<ProjectRelation>(operation) ||
             std::holds_alternative<AggregateRelation>(operation)) {
    constants = ForwardConstants(*result, constants, consumer);
  } else if (std::holds_alternative<UnionRelation>(operation)) {
    constants = IntersectConstants(inputs);
  } else if (std::holds_alternative<JoinRelation>(operation)) {
    // ReduceRelation handles the others, once it knows the type of the join.
    constants = ConcatenateConstants(inputs);
    std::erase_if(constants, [](const auto& entry) { return entry.second.is_certain; });
  } else if (!IsRanking(operation)) {
    constants.clear();
  }
  return {result, std::move(constants)};
}

}  // namespace

ExpressionPtr ReplaceByZero(const ExpressionPtr& expression, bool is_certain) {
  // Unlike a literal, it keeps the nullability of `expression`.
  const ExpressionPtr zero = MakeCall("ABS", {expression});
  return is_certain ? zero : MakeAgreementCheck({expression, zero}, CheckKind::kUncertainZero);
}

void MarkFilteredLookups(Expressions& conjuncts, const FilterRelation& input_filter) {
  Constants constants;
  AddEqualities(input_filter.conjuncts, constants);
  if (constants.empty()) return;
  for (ExpressionPtr& conjunct : conjuncts) conjunct = MarkReducedLookups(conjunct, constants);
}

RelationPtr ReduceFilteredJsonCases(const RelationPtr& relation) {
  return ReduceJsonCasesBeforePushdown(relation, Consumer::kOther, /*is_below_json_case=*/false).relation;
}

RelationPtr ReduceConstants(const RelationPtr& relation) {
  return ReduceRelation(relation, /*is_merged=*/false, /*is_below_json_case=*/false).relation;
}

}  // namespace lockstep
