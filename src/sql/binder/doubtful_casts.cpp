#include "sql/binder/doubtful_casts.h"

#include <cmath>

#include "sql/binder/cast_literals.h"
#include "sql/relation/number_text_casts.h"

namespace lockstep {
namespace {

constexpr const char* kNumberTextMessage =
    "Flink's optimizer may omit the cast of a FLOAT or DOUBLE to a string here, which changes the result; write that "
    "cast as TRY_CAST";

ExpressionPtr AttachNewRefusal(const ExpressionPtr& result, Refusal refusal) {
  return AttachRefusal(result, std::make_shared<const Refusal>(std::move(refusal)));
}

// Folding and simplification can drop an operand.
ExpressionPtr InheritRefusal(const ExpressionPtr& result, const Expressions& operands) {
  const auto refusal = FindRefusal(operands);
  return refusal && !FindRefusal({result}) ? AttachRefusal(result, refusal) : result;
}

// Flink removes such an operation, and then takes its other operand for a written literal.
bool HasNeutralOperand(const SyntaxExpression& call) {
  const std::string& name = call.function_name;
  if (name != "+" && name != "-" && name != "*" && name != "/") return false;
  return std::ranges::any_of(call.arguments, [&](const SyntaxExpressionPtr& operand) {
    const ExpressionPtr& literal = operand->literal;
    return (name == "+" || name == "*" || operand == call.arguments.back()) && literal && literal->type.IsNumeric() &&
           !literal->literal.IsNull() &&
           MakeCast(literal, {TypeKind::kDouble})->literal.Get<double>() == (name == "*" || name == "/" ? 1 : 0);
  });
}

// Returns the number in the string literal that `cast` converts to FLOAT or DOUBLE, or nullptr.
ExpressionPtr FindParsedNumber(const SyntaxExpression& cast) {
  if (cast.function_name != "CAST" || !cast.cast_type.type.IsFloatingPoint()) return nullptr;
  const ExpressionPtr& text = cast.arguments[0]->literal;
  if (!text || text->type.kind != TypeKind::kString) return nullptr;
  ExpressionPtr number = MakeCast(text, cast.cast_type.type);
  return number->literal.IsNull() ? nullptr : number;
}

bool IsFloat(const ExpressionPtr& value) { return value->type.kind == TypeKind::kFloat; }

// Whether the planner's cast converts the values among `operands` to FLOAT.
bool ConvertsToFloat(const std::string& name, const Expressions& operands, const Expression& result) {
  if (!ConvertsInPlanner(name) || operands.empty()) return false;
  if (name == "IN" || name == "=" || name == "<>") return IsFloat(operands[0]);
  return result.type.kind == TypeKind::kFloat ||
         std::ranges::count(result.type.fields, DataType{TypeKind::kFloat}, &Field::type) != 0;
}

}  // namespace

ExpressionPtr AttachCastRefusal(const SyntaxExpression& syntax, const ExpressionPtr& operand,
                                const ExpressionPtr& result) {
  if (syntax.function_name != "CAST" || FindRefusal({operand})) return InheritRefusal(result, {operand});
  const DataType& type = result->type;
  const bool is_text = type.kind == TypeKind::kString;
  const NumberText text = (is_text ? result : operand)->constraints.possible_number_text;
  const DataType number{text == NumberText::kFloat ? TypeKind::kFloat : TypeKind::kDouble};
  if (text != NumberText::kNone && (is_text ? result->constraints.length.max_length < GetMaxTextLength(number)
                                            : DiffersFromParsedText(number, type)))
    return AttachNewRefusal(result, {syntax.location, kNumberTextMessage});
  if (IsFloat(result) && HasNeutralOperand(*syntax.arguments[0]) && LosesFloatDigits(*operand))
    return AttachNewRefusal(result, DescribeLongFloatConstant(*operand, syntax.location));
  const ExpressionPtr parsed = is_text ? FindParsedNumber(*syntax.arguments[0]) : nullptr;
  if (parsed && parsed->literal.Get<double>() == 0 && std::signbit(parsed->literal.Get<double>())) {
    return AttachNewRefusal(
        result,
        {syntax.location, "Flink's optimizer may drop the sign of this constant -0.0; write its text as a literal"});
  }
  return result;
}

ExpressionPtr AttachCallRefusal(const SyntaxExpression& syntax, const Expressions& operands,
                                const ExpressionPtr& result) {
  const bool converts_to_float = ConvertsToFloat(syntax.function_name, operands, *result);
  for (size_t index = 0; index < operands.size(); ++index) {
    const SyntaxExpression& operand = *syntax.arguments[index];
    ExpressionPtr constant =
        HasNeutralOperand(syntax) && IsFloat(operands[index]) ? FindParsedNumber(operand) : nullptr;
    if (converts_to_float && !operand.literal && !IsFloat(operands[index])) constant = operands[index];
    if (constant && LosesFloatDigits(*constant))
      return AttachNewRefusal(result, DescribeLongFloatConstant(*constant, operand.location));
  }
  return InheritRefusal(result, operands);
}

Expressions AcceptNumberTexts(const SyntaxExpression& call, Expressions operands) {
  if (ConvertsInPlanner(call.function_name) || call.function_name == "ROW") return operands;
  for (size_t index = 0; index < operands.size(); ++index) {
    const auto& refusal = operands[index]->refusal;
    const SyntaxExpression& cast = *call.arguments[index];
    if (refusal && refusal->message == kNumberTextMessage && operands[index]->type.kind == TypeKind::kString &&
        refusal->location.line == cast.location.line && refusal->location.column == cast.location.column)
      operands[index] = AttachRefusal(operands[index], nullptr);
  }
  return operands;
}

Refusal DescribeLongFloatConstant(const Expression& constant, SqlLocation location) {
  return {location, fmt::format("as a FLOAT, Flink's optimizer may round the constant {} to 7 digits; write it as a "
                                "literal with at most 7, or use DOUBLE",
                                ToString(constant))};
}

}  // namespace lockstep
