#include "expression/functions/floating_point_predicates.h"

#include <algorithm>
#include <map>
#include <set>

#include "expression/literal_digits.h"

namespace lockstep {
namespace {

constexpr std::string_view kBitwiseSuffix = " BITS";

// The planner merges only terms on a column, a field or a cast.
bool TestsMergeableValue(const Expression& term) {
  if (term.arguments.empty() || !term.arguments[0]->type.IsFloatingPoint()) return false;
  const Expression& value = *term.arguments[0];
  return value.kind == Expression::Kind::kColumn || value.function_name == "FIELD" || value.function_name == "CAST";
}

bool ComparesWithConstant(const Expression& term) {
  static const std::set<std::string> kOperators = {"=", "<>", "<", "<=", ">", ">="};
  return kOperators.contains(term.function_name) && term.arguments[1]->kind == Expression::Kind::kLiteral &&
         !term.arguments[1]->literal.IsNull();
}

double GetConstant(const Expression& term) {
  return MakeCast(term.arguments[1], {TypeKind::kDouble})->literal.Get<double>();
}

// A search among points compares bits, so that -0.0 differs from 0.
void RewritePointSearch(const std::vector<ExpressionPtr*>& terms) {
  for (ExpressionPtr* term : terms) {
    if (GetConstant(**term) != 0) continue;
    *term = BindZeroBitsTest({(*term)->function_name + std::string(kBitwiseSuffix), (*term)->arguments});
  }
}

// All bounds of a search among ranges have one type, which selects how they are compared.
void RewriteRangeSearch(const std::vector<ExpressionPtr*>& terms) {
  DataType type;
  for (const ExpressionPtr* term : terms) type = FindCommonType(type, (*term)->arguments[1]->type);
  for (ExpressionPtr* term : terms) {
    *term = MakeCall((*term)->function_name, {(*term)->arguments[0], MakeCast((*term)->arguments[1], type)});
  }
}

// Whether two terms of an OR accept every number, except possibly their common bound.
bool CoverBothSides(const Expression& left, const Expression& right) {
  return left.function_name.starts_with('<') && left.function_name != "<>" && right.function_name.starts_with('>') &&
         GetConstant(left) >= GetConstant(right);
}

// The merged search has no bounds then, so it also accepts NaN.
void RewriteUnboundedSearch(const std::vector<ExpressionPtr*>& terms) {
  for (ExpressionPtr* left : terms) {
    for (ExpressionPtr* right : terms) {
      if (!CoverBothSides(**left, **right)) continue;
      const std::vector<ExpressionPtr> operands = {
          (*left)->arguments[0], MakeCast(RemoveOriginalLiteral((*left)->arguments[1]), {TypeKind::kDouble})};
      const bool excludes_bound = GetConstant(**left) == GetConstant(**right) && (*left)->function_name == "<" &&
                                  (*right)->function_name == ">";
      *left = *right = excludes_bound ? MakeCall("<>", operands) : MakeCall("=", {operands[0], operands[0]});
      return;
    }
  }
}

struct ValueTerms {
  std::vector<ExpressionPtr*> comparisons;
  bool accepts_null = false;
};

void MergeTerms(const FunctionCall& connective, const ValueTerms& value_terms) {
  const std::vector<ExpressionPtr*>& terms = value_terms.comparisons;
  const auto all_use = [&](const std::set<std::string>& names) {
    return std::ranges::all_of(terms,
                               [&](const ExpressionPtr* term) { return names.contains((*term)->function_name); });
  };
  if (all_use({connective.name == "OR" ? "=" : "<>"})) {
    const bool has_nonzero =
        std::ranges::any_of(terms, [](const ExpressionPtr* term) { return GetConstant(**term) != 0; });
    if (has_nonzero || value_terms.accepts_null) RewritePointSearch(terms);
    return;
  }
  const bool is_one_sided = all_use({"<", "<="}) || all_use({">", ">="});
  if (terms.size() < 2 || (is_one_sided && terms.size() < connective.size())) return;
  RewriteRangeSearch(terms);
  if (connective.name == "OR") RewriteUnboundedSearch(terms);
}

}  // namespace

ExpressionPtr BindZeroBitsTest(const FunctionCall& call) {
  return call.Bind(TypeKind::kBoolean, [is_negated = call.name.starts_with("<>")](double value, double /*zero*/) {
    return (std::bit_cast<uint64_t>(value) == 0) != is_negated;
  });
}

void MergeFloatingPointComparisons(FunctionCall& connective) {
  const bool is_disjunction = connective.name == "OR";
  const std::string point_operator = is_disjunction ? "=" : "<>";
  std::map<std::string, ValueTerms> terms_by_value;
  for (ExpressionPtr& term : connective.arguments) {
    if (!TestsMergeableValue(*term)) continue;
    // An enclosing connective merges the terms of an inner one anew.
    if (term->function_name == point_operator + std::string(kBitwiseSuffix))
      term = MakeCall(point_operator, term->arguments);
    ValueTerms& terms = terms_by_value[ToString(*term->arguments[0])];
    if (ComparesWithConstant(*term)) terms.comparisons.push_back(&term);
    terms.accepts_null |= is_disjunction && term->function_name == "IS NULL";
  }
  for (const auto& [value, terms] : terms_by_value) MergeTerms(connective, terms);
}

}  // namespace lockstep
