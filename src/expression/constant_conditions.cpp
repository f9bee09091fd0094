#include "expression/constant_conditions.h"

namespace lockstep {

std::optional<bool> FindConstantTruth(const Expression& condition) {
  if (condition.kind == Expression::Kind::kLiteral) return !condition.literal.IsNull() && condition.literal.Get<bool>();
  const std::string& name = condition.function_name;
  if ((name == "IS NULL" || name == "IS NOT NULL") && condition.arguments[0]->constraints.is_not_null) {
    return name == "IS NOT NULL";
  }
  if (name != "AND" && name != "OR") return std::nullopt;
  std::optional<bool> truth = name == "AND";
  for (const ExpressionPtr& operand : condition.arguments) {
    const std::optional<bool> operand_truth = FindConstantTruth(*operand);
    if (operand_truth == (name == "OR")) return operand_truth;
    if (!operand_truth) truth.reset();
  }
  return truth;
}

CaseBranches FindReachableBranches(const Expression& case_call) {
  const std::vector<ExpressionPtr>& arguments = case_call.arguments;
  CaseBranches branches;
  for (size_t index = 0; index + 1 < arguments.size(); index += 2) {
    const std::optional<bool> truth = FindConstantTruth(*arguments[index]);
    if (truth == false) continue;
    branches.results.push_back(arguments[index + 1]);
    if (truth == true) return branches;
    branches.conditions.push_back(arguments[index]);
  }
  branches.results.push_back(arguments.back());
  return branches;
}

ExpressionPtr SkipIdentityCalls(const ExpressionPtr& value) {
  const std::string& name = value->function_name;
  if (name == "CASE" && !value->is_if) {
    const std::vector<ExpressionPtr> results = FindReachableBranches(*value).results;
    return results.size() == 1 ? SkipIdentityCalls(results[0]) : value;
  }
  if (name != "+" && name != "-" && name != "*" && name != "/") return value;
  for (const size_t index : {0, 1}) {
    const auto* constant = std::get_if<int64_t>(&value->arguments[1 - index]->literal.data);
    const bool is_neutral = constant != nullptr && *constant == (name == "*" || name == "/" ? 1 : 0) &&
                            (index == 0 || name == "+" || name == "*");
    if (is_neutral && value->arguments[index]->type == value->type) return SkipIdentityCalls(value->arguments[index]);
  }
  return value;
}

}  // namespace lockstep
