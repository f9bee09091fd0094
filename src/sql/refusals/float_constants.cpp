#include "expression/constant_conditions.h"
#include "expression/literal_digits.h"
#include "sql/binder/cast_literals.h"
#include "sql/binder/doubtful_casts.h"
#include "sql/refusals/value_tracer.h"

namespace lockstep {
namespace {

struct ConstantTrait {
  ExpressionPtr constant;                // A numeric literal by which Flink may replace the value, or nullptr.
  const Relation* written_in = nullptr;  // The relation that has it as a written literal, or nullptr.

  void Merge(const ConstantTrait& other) {
    if (other.constant && (!constant || !LosesFloatDigits(*constant))) *this = other;
  }
};

// Returns the value of `call` if all its `arguments` are constant, and otherwise nullptr.
ExpressionPtr FoldCall(const Expression& call, const std::vector<ConstantTrait>& arguments) {
  Row values;
  for (const ConstantTrait& argument : arguments) {
    if (!argument.constant) return nullptr;
    values.push_back(argument.constant->literal);
  }
  try {
    return MakeLiteral(call.kernel->EvaluateRow(values), call.type);
  } catch (const JobError&) {
    return nullptr;  // It fails the job when a row reaches it.
  }
}

class FloatConstantTracer final : public ValueTracer<ConstantTrait> {
 public:
  explicit FloatConstantTracer(const Relation& query) : query_(query) {}

 private:
  ConstantTrait DeriveCall(const Expression& call, const Traits& arguments) override {
    if (!call.type.IsNumeric()) return {};
    if (call.type.kind == TypeKind::kFloat) {
      if (call.function_name == "CAST") CheckConversion(arguments[0]);
      return {};
    }
    if (IsLiteral(call))
      return {MakeLiteral(call.literal, call.type), call.call_location.line == 0 ? &relation() : nullptr};
    if (call.kernel) return {FoldCall(call, arguments)};
    const Expressions results = FindReachableBranches(call).results;
    const auto result = results.size() == 1 ? std::ranges::find(call.arguments, results[0]) : call.arguments.end();
    return {result == call.arguments.end() ? nullptr : arguments[result - call.arguments.begin()].constant};
  }

  // The sink's cast of a literal that is written in the outermost select list keeps all digits.
  void CheckConversion(const ConstantTrait& operand) {
    if (!operand.constant || !LosesFloatDigits(*operand.constant)) return;
    if (&relation() == &query_ && operand.written_in != nullptr && operand.written_in == FindOutermostSelect(query_))
      return;
    AddRefusal(DescribeLongFloatConstant(*operand.constant, location()));
  }

  void AdjustOutput(int column, ConstantTrait& trait) override {
    const auto* filter = std::get_if<FilterRelation>(&relation().operation);
    const DataType& type = relation().columns[column].type;
    if (filter == nullptr || !type.IsNumeric()) return;
    if (const ExpressionPtr literal = FindEqualLiteral(*filter, column)) trait = {MakeCast(literal, type)};
  }

  const Relation& query_;
};

}  // namespace

Refusals FindLongFloatConstants(const Relation& query) { return FloatConstantTracer(query).FindRefusals(query); }

}  // namespace lockstep
