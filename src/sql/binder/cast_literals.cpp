#include "sql/binder/cast_literals.h"

#include <algorithm>
#include <set>
#include <span>

#include "sql/relation/predicate_simplification.h"

namespace lockstep {
namespace {

// Flink gives the literals of an IN list their common type. One of another kind has the type of the operand by then.
void RecastDecimalCandidates(Expressions& arguments) {
  const DataType& operand_type = arguments[0]->type;
  if (operand_type.kind != TypeKind::kDecimal) return;
  const std::span candidates = std::span(arguments).subspan(1);
  DataType common_type;
  for (const ExpressionPtr& candidate : candidates) {
    if (IsLiteral(*candidate))
      common_type =
          FindCommonType(common_type, candidate->type.kind == TypeKind::kDecimal ? candidate->type : operand_type);
  }
  for (ExpressionPtr& candidate : candidates) {
    if (candidate->type.kind != TypeKind::kDecimal) continue;
    if (const ExpressionPtr literal = RecastLiteral(candidate, common_type)) candidate = literal;
  }
}

// Returns the constant of `column` for each input of a union, or nullptr for an input in which it varies.
Expressions ListColumnConstants(const Relation& relation, int column) {
  if (const auto* project = std::get_if<ProjectRelation>(&relation.operation)) {
    const ExpressionPtr& source = project->expressions[column];
    if (IsColumn(*source)) return ListColumnConstants(*relation.inputs[0], source->column_index);
    return {IsLiteral(*source) ? source : nullptr};
  }
  if (const auto* filter = std::get_if<FilterRelation>(&relation.operation)) {
    const ExpressionPtr literal = FindEqualLiteral(*filter, column);
    return literal ? Expressions{literal} : ListColumnConstants(*relation.inputs[0], column);
  }
  if (!std::holds_alternative<UnionRelation>(relation.operation)) return {nullptr};
  Expressions constants;
  for (const RelationPtr& input : relation.inputs)
    std::ranges::copy(ListColumnConstants(*input, column), std::back_inserter(constants));
  return constants;
}

// Whether Flink evaluates a cast of `column` as a constant, which starts from the rounded value.
bool IsKnownConstant(const Relation& relation, int column) {
  const Expressions constants = ListColumnConstants(relation, column);
  return relation.columns[column].constraints.is_not_null &&
         std::ranges::all_of(constants, [&](const ExpressionPtr& constant) {
           return constant && ToString(*constant) == ToString(*constants[0]);
         });
}

// Flink merges the cast into the `merged_count` projections at the top of `relation` before it reduces their literals.
// With `is_merged_late`, it merges the cast with the reduced literals below them.
RelationPtr AppendRecastColumn(const Relation& relation, int column, const DataType& type, int merged_count,
                               bool is_merged_late) {
  RelationOperation operation = relation.operation;
  std::vector<RelationPtr> inputs = relation.inputs;
  const bool is_nullable = !relation.columns[column].constraints.is_not_null;
  if (auto* project = std::get_if<ProjectRelation>(&operation)) {
    const ExpressionPtr source = project->expressions[column];
    const auto* filter = std::get_if<FilterRelation>(&inputs[0]->operation);
    const bool is_replaced =
        filter != nullptr && IsColumn(*source) && merged_count <= 0 && (is_nullable || is_merged_late);
    ExpressionPtr output;
    if (const ExpressionPtr literal = is_replaced ? FindEqualLiteral(*filter, source->column_index) : nullptr) {
      output = RecastLiteral(ReduceLiteral(literal), type);
    } else if (IsColumn(*source)) {
      inputs[0] = AppendRecastColumn(*inputs[0], source->column_index, type, merged_count - 1, is_merged_late);
      if (inputs[0]) output = inputs[0]->MakeReference(inputs[0]->column_count() - 1);
    } else if (merged_count > 0 || std::holds_alternative<OverRelation>(inputs[0]->operation)) {
      output = RecastLiteral(is_merged_late ? ReduceComputedFloat(source) : source, type);
    } else if (IsLiteral(*source) && (is_nullable || is_merged_late)) {
      output = RecastLiteral(ReduceLiteral(source), type);
    }
    if (!output) return nullptr;
    project->expressions.push_back(output);
    project->names.push_back(relation.columns[column].name);
  } else if (std::holds_alternative<FilterRelation>(operation)) {
    inputs[0] = AppendRecastColumn(*inputs[0], column, type, /*merged_count=*/0, is_merged_late);
    if (!inputs[0]) return nullptr;
  } else if (const auto* union_relation = std::get_if<UnionRelation>(&operation)) {
    const auto has_casts = [](const RelationPtr& input) {
      return std::holds_alternative<ProjectRelation>(input->operation);
    };
    if (union_relation->joins_grouping_sets || !std::ranges::all_of(inputs, has_casts) ||
        IsKnownConstant(relation, column))
      return nullptr;
    // An input has its select list, and above it the casts to the types of the union. A cast to a nullable type counts.
    for (RelationPtr& input : inputs) {
      const bool is_cast = is_nullable && input->columns[column].constraints.is_not_null;
      input = AppendRecastColumn(*input, column, type, is_cast ? 0 : 2, /*is_merged_late=*/true);
    }
    if (std::ranges::all_of(inputs, std::logical_not())) return nullptr;
    for (size_t index = 0; index < inputs.size(); ++index) {
      if (inputs[index]) continue;
      auto casts = std::get<ProjectRelation>(relation.inputs[index]->operation);
      casts.expressions.push_back(MakeCast(casts.expressions[column], type));
      casts.names.push_back(relation.columns[column].name);
      inputs[index] = MakeRelation(std::move(casts), relation.inputs[index]->inputs, relation.location);
    }
  } else {
    return nullptr;
  }
  auto result = std::make_shared<Relation>(*MakeRelation(std::move(operation), std::move(inputs), relation.location));
  std::ranges::copy(relation.columns, result->columns.begin());
  return result;
}

void RefuseLongFloatConstants(const Relation& relation, int column, SqlLocation location) {
  if (relation.columns[column].type.kind != TypeKind::kFloat) return;
  for (const ExpressionPtr& constant : ListColumnConstants(relation, column)) {
    if (!constant || ToString(*ReduceLiteral(constant)) == ToString(*constant)) continue;
    throw PlanError(location,
                    "Flink's optimizer may round the constant {} in column '{}' to 7 digits; write it with at most 7, "
                    "or use DOUBLE",
                    ToString(*constant), relation.columns[column].name);
  }
}

// Returns the literal that a sink receives instead of the computed FLOAT constant in `column`, or nullptr.
ExpressionPtr ReduceOutputConstant(const Relation& query, int column) {
  const Expressions constants = ListColumnConstants(query, column);
  const auto is_changed = [](const ExpressionPtr& constant) {
    return constant && ToString(*ReduceComputedFloat(constant)) != ToString(*constant);
  };
  if (constants.size() == 1) return is_changed(constants[0]) ? ReduceLiteral(constants[0]) : nullptr;
  if (!query.columns[column].constraints.is_not_null || std::ranges::any_of(constants, is_changed))
    RefuseLongFloatConstants(query, column, query.location);
  return nullptr;
}

// With `is_converted`, an implicit cast at the top of `expression` is one of Flink's planner.
ExpressionPtr RecastColumns(const ExpressionPtr& expression, RelationPtr& input, bool is_converted,
                            SqlLocation location) {
  if (IsColumn(*expression)) RefuseLongFloatConstants(*input, expression->column_index, location);
  Expressions arguments = expression->arguments;
  for (ExpressionPtr& argument : arguments)
    argument =
        RecastColumns(argument, input, ConvertsInPlanner(expression->function_name) && !expression->is_if, location);
  if (expression->function_name == "CAST" && (is_converted || expression->is_explicit_conversion) &&
      IsColumn(*arguments[0])) {
    if (ExpressionPtr column =
            RecastLiteralColumn(input, arguments[0]->column_index, expression->type, /*is_merged=*/false))
      return column;
  }
  if (arguments == expression->arguments) return expression;
  auto call = std::make_shared<Expression>(*expression);
  call->arguments = std::move(arguments);
  return call;
}

RelationPtr RecastBelowProjection(const RelationPtr& projection) {
  auto copy = std::make_shared<Relation>(*projection);
  std::ranges::transform(copy->inputs, copy->inputs.begin(), RecastLiteralColumns);
  return copy->inputs == projection->inputs ? projection : copy;
}

}  // namespace

ExpressionPtr ReduceComputedFloat(const ExpressionPtr& value) {
  const bool is_cast_number = value->original_literal && value->original_literal->type.IsNumeric();
  return IsLiteral(*value) && value->type.kind == TypeKind::kFloat && !is_cast_number ? ReduceLiteral(value) : value;
}

ExpressionPtr RecastLiteralColumn(RelationPtr& relation, int column, const DataType& type, bool is_merged) {
  if (!type.IsNumeric()) return nullptr;
  if (relation->columns[column].type == type)
    return is_merged && type.kind == TypeKind::kFloat ? ReduceOutputConstant(*relation, column) : nullptr;
  const RelationPtr extended = AppendRecastColumn(*relation, column, type, is_merged ? 1 : 0, /*is_merged_late=*/false);
  if (!extended) return nullptr;
  relation = extended;
  return AttachConstraints(relation->MakeReference(relation->column_count() - 1),
                           relation->columns[column].constraints);
}

RelationPtr RecastLiteralColumns(const RelationPtr& relation) {
  auto copy = std::make_shared<Relation>(*relation);
  RelationOperation& operation = copy->operation;
  for (RelationPtr& input : copy->inputs) {
    // The projection at the top of a union's input is none of the query's.
    input =
        std::holds_alternative<UnionRelation>(operation) ? RecastBelowProjection(input) : RecastLiteralColumns(input);
  }
  const bool is_filter = std::holds_alternative<FilterRelation>(operation);
  if (is_filter || std::holds_alternative<ProjectRelation>(operation) ||
      std::holds_alternative<AggregateRelation>(operation)) {
    for (ExpressionPtr* output : CollectExpressions(operation))
      *output = RecastColumns(*output, copy->inputs[0], /*is_converted=*/false, copy->location);
  }
  if (copy->inputs == relation->inputs) return relation;
  if (!is_filter) return copy;
  return MakeRelation(MakeIdentityProjection(*relation), {MakeRelation(operation, copy->inputs, copy->location)},
                      copy->location);
}

ExpressionPtr KeepBoundDigits(const ExpressionPtr& call, const Expressions& arguments) {
  if (!IsComparison(*call) || arguments.size() != 2) return call;
  const size_t index = IsLiteral(*call->arguments[0]) ? 0 : 1;
  const ExpressionPtr& written = arguments[IsLiteral(*arguments[0]) ? 0 : 1];
  if (!written->original_literal || ToString(*written) != ToString(*call->arguments[index])) return call;
  auto bound = std::make_shared<Expression>(*call->arguments[index]);
  bound->original_literal = written->original_literal;
  auto result = std::make_shared<Expression>(*call);
  result->arguments[index] = std::move(bound);
  return result;
}

ExpressionPtr FindOriginalLiteral(const SyntaxExpression& cast, const ExpressionPtr& argument,
                                  const Expression& result) {
  const bool is_rounded =
      result.type.IsFloatingPoint() || (result.type.kind == TypeKind::kDecimal && argument->type.IsNumeric());
  if (cast.function_name != "CAST" || result.literal.IsNull() || !is_rounded) return nullptr;
  return cast.arguments[0]->literal ? argument : argument->original_literal;
}

ExpressionPtr RecastLiteral(const ExpressionPtr& literal, const DataType& type) {
  if (!literal->original_literal) return nullptr;
  const ExpressionPtr cast = MakeCast(literal, type);
  return ToString(*cast) == ToString(*MakeCast(RemoveOriginalLiteral(literal), type))
             ? nullptr
             : AttachConstraints(cast, literal->constraints);
}

Expressions RoundCastLiterals(const SyntaxExpression& call, Expressions arguments) {
  const std::string& name = call.function_name;
  // Flink reduces only the largest constant, of which its planner's cast is a part.
  const bool widens_float =
      ConvertsInPlanner(name) && std::ranges::any_of(arguments, [](const ExpressionPtr& argument) {
        return argument->type.kind == TypeKind::kDouble || argument->type.kind == TypeKind::kDecimal;
      });
  if (!widens_float &&
      !std::ranges::all_of(arguments, [](const ExpressionPtr& argument) { return IsLiteral(*argument); }))
    std::ranges::transform(arguments, arguments.begin(), ReduceComputedFloat);
  if (name == "IN" && arguments.size() > 2) RecastDecimalCandidates(arguments);
  // Lockstep compares these without a cast.
  for (size_t index = 0; index < 2 && (name == "=" || name == "<>"); ++index) {
    if (!arguments[index]->original_literal || !arguments[1 - index]->type.IsNumeric()) continue;
    if (const ExpressionPtr literal = RecastLiteral(arguments[index], FindCommonType(arguments)))
      arguments[index] = literal;
  }
  if (!ConvertsInPlanner(name)) {
    std::ranges::transform(arguments, arguments.begin(), RemoveOriginalLiteral);
  }
  return arguments;
}

bool ConvertsInPlanner(const std::string& function_name) {
  static const std::set<std::string_view> kNames = {"=", "<>", "CASE", "COALESCE", "IFNULL", "IN", "MAP", "NULLIF"};
  return kNames.contains(function_name) || function_name.starts_with("ARRAY");
}

ExpressionPtr FindEqualLiteral(const FilterRelation& filter, int column) {
  for (const ExpressionPtr& conjunct : filter.conjuncts) {
    const Expressions& operands = conjunct->arguments;
    if (conjunct->function_name == "=" && operands[0]->column_index == column && IsLiteral(*operands[1]))
      return operands[1];
  }
  return nullptr;
}

}  // namespace lockstep
