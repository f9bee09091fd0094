#include "sql/binder/constraint_inference.h"

#include <algorithm>
#include <map>
#include <set>

#include "expression/constant_conditions.h"
#include "expression/utf8.h"

namespace lockstep {
namespace {

using NameSet = std::set<std::string_view>;

bool HasNotNullType(const ExpressionPtr& expression) { return expression->constraints.is_not_null; }

// Returns the common constraints of the arguments at `first_index`, `first_index + stride` and so on.
TypeConstraints MergeArguments(const Expressions& arguments, size_t first_index = 0, size_t stride = 1) {
  TypeConstraints common = arguments[first_index]->constraints;
  for (size_t index = first_index; index < arguments.size(); index += stride) {
    common = FindCommonConstraints(common, arguments[index]->constraints);
  }
  return common;
}

bool InferNotNull(const std::string& name, const Expressions& arguments) {
  static const NameSet kAlwaysNullable = {
      "ARRAY_MAX",        "ARRAY_MIN",     "CHR",          "CONVERT_TZ",     "DATE_FORMAT",
      "FROM_UNIXTIME",    "JSON_EXISTS",   "JSON_QUERY",   "JSON_VALUE",     "LEFT",
      "NULLIF",           "PARSE_URL",     "REGEXP_COUNT", "REGEXP_EXTRACT", "REGEXP_EXTRACT_ALL",
      "REGEXP_INSTR",     "REGEXP_SUBSTR", "REVERSE",      "RIGHT",          "SPLIT_INDEX",
      "STR_TO_MAP",       "SUBSTR",        "SUBSTRING",    "TO_DATE",        "TO_TIMESTAMP",
      "TO_TIMESTAMP_LTZ", "URL_DECODE",    "URL_ENCODE"};
  static const NameSet kNeverNullable = {"ARRAY", "IS_ALPHA", "IS_DIGIT", "JSON_ARRAY", "JSON_OBJECT", "MAP", "ROW"};
  static const NameSet kNullableAsFirstArgument = {"ARRAY_CONTAINS", "ARRAY_REMOVE", "TRANSLATE"};
  if (kAlwaysNullable.contains(name)) return false;
  if (kNeverNullable.contains(name) || name.starts_with("IS ")) return true;
  if (kNullableAsFirstArgument.contains(name)) return HasNotNullType(arguments[0]);
  if (name == "COALESCE" || name == "IFNULL") return std::ranges::any_of(arguments, HasNotNullType);
  if (name == "FIELD" || name == "ITEM") {
    return arguments[0]->type.kind == TypeKind::kRow && HasNotNullType(arguments[0]) &&
           FindElementConstraints(*arguments[0], *arguments[1]).is_not_null;
  }
  if (name != "CASE") return std::ranges::all_of(arguments, HasNotNullType);
  for (size_t index = 1; index < arguments.size(); index += 2) {
    if (!HasNotNullType(arguments[index]) && !IsGuardedResult(arguments, index)) return false;
  }
  return HasNotNullType(arguments.back());
}

TypeConstraints AddLengths(const TypeConstraints& left, const TypeConstraints& right, bool may_be_fixed) {
  const int64_t sum = int64_t{left.length.max_length} + right.length.max_length;
  if (sum >= DeclaredLength::kUnbounded) return {};
  return {.length = {static_cast<int>(sum), may_be_fixed && left.length.is_fixed && right.length.is_fixed},
          .is_length_enforced = left.is_length_enforced && right.is_length_enforced};
}

// `count` is the argument that limits the number of characters, or nullptr.
TypeConstraints InferSubstringLength(const Expression& text, const ExpressionPtr& count) {
  const int max_length = text.constraints.length.max_length;
  const auto* constant_count = count ? std::get_if<int64_t>(&count->literal.data) : nullptr;
  return {.length = {max_length},
          .is_length_enforced =
              text.constraints.is_length_enforced || (constant_count != nullptr && *constant_count <= max_length)};
}

// Each of the next three functions leaves out the nullability, and returns std::nullopt for another function's call.
std::optional<TypeConstraints> InferStringResult(const std::string& name, const Expressions& arguments) {
  static const std::map<std::string_view, int> kDigestLengths = {
      {"MD5", 32}, {"SHA1", 40}, {"SHA224", 56}, {"SHA256", 64}, {"SHA384", 96}, {"SHA512", 128}, {"SHA2", 128}};
  if (const auto digest = kDigestLengths.find(name); digest != kDigestLengths.end()) {
    return TypeConstraints{.length = {digest->second, name != "SHA2"}, .is_length_enforced = true};
  }
  // One character can have several in the other case.
  if (name == "UPPER" || name == "LOWER") return TypeConstraints{.length = arguments[0]->constraints.length};
  if (name == "||" || name == "OVERLAY") {
    return AddLengths(arguments[0]->constraints, arguments[1]->constraints, /*may_be_fixed=*/name == "||");
  }
  if (name == "TRIM") return InferSubstringLength(*arguments.back(), nullptr);
  if (name == "LTRIM" || name == "RTRIM") return InferSubstringLength(*arguments[0], nullptr);
  if (name == "LEFT" || name == "RIGHT") return InferSubstringLength(*arguments[0], arguments[1]);
  if (name != "SUBSTRING" && name != "SUBSTR") return std::nullopt;
  return InferSubstringLength(*arguments[0], arguments.size() == 3 ? arguments[2] : nullptr);
}

std::optional<TypeConstraints> InferSelectedResult(const std::string& name, const Expressions& arguments) {
  static const NameSet kTypeOfFirstArgument = {"ARRAY_DISTINCT", "ARRAY_REMOVE", "ARRAY_REVERSE",
                                               "ARRAY_SLICE",    "INITCAP",      "NULLIF"};
  static const NameSet kCommonType = {"ARRAY_CONCAT", "ARRAY_EXCEPT", "ARRAY_INTERSECT", "ARRAY_UNION",
                                      "COALESCE",     "GREATEST",     "IFNULL",          "LEAST"};
  if (kTypeOfFirstArgument.contains(name) || (name == "IFNULL" && HasNotNullType(arguments[0]))) {
    return MergeArguments({arguments[0]});
  }
  if (name == "IF") return MergeArguments(arguments, 1);
  if (name != "CASE" && !kCommonType.contains(name)) return std::nullopt;
  TypeConstraints common = name == "CASE"
                               ? FindCommonConstraints(MergeArguments(arguments, 1, 2), arguments.back()->constraints)
                               : MergeArguments(arguments);
  // Flink simplifies a call with one possible result to a cast of it.
  const Expressions results = name == "CASE" ? FindReachableBranches({.arguments = arguments}).results : arguments;
  if (results.size() == 1 || (name == "COALESCE" && HasNotNullType(results[0]))) {
    common.operand_length = results[0]->constraints.GetCastSourceLength();
    common.is_number_text = results[0]->constraints.MergesWithCast(common.length);
    common.is_length_enforced = results[0]->constraints.is_length_enforced;
  }
  return common;
}

std::optional<TypeConstraints> InferCollectionResult(const std::string& name, const Expressions& arguments) {
  if (name == "ARRAY") return TypeConstraints{.fields = {MergeArguments(arguments)}};
  if (name == "MAP")
    return TypeConstraints{.fields = {MergeArguments(arguments, 0, 2), MergeArguments(arguments, 1, 2)}};
  if (name == "ROW") {
    TypeConstraints row;
    for (const ExpressionPtr& argument : arguments) row.fields.push_back(MergeArguments({argument}));
    return row;
  }
  if (name == "MAP_KEYS" || name == "MAP_VALUES") {
    return TypeConstraints{.fields = {arguments[0]->constraints.GetField(name == "MAP_KEYS" ? 0 : 1)}};
  }
  if (name == "ARRAY_APPEND" || name == "ARRAY_PREPEND") {
    TypeConstraints element = arguments[0]->constraints.GetField(0);
    element.is_not_null &= HasNotNullType(arguments[1]);
    element.is_length_enforced &= arguments[1]->constraints.is_length_enforced;
    return TypeConstraints{.fields = {element}};
  }
  if (name != "FIELD" && name != "ITEM") return std::nullopt;
  return FindElementConstraints(*arguments[0], *arguments[1]);
}

}  // namespace

TypeConstraints InferLiteralConstraints(const Expression& literal) {
  TypeConstraints constraints{.is_not_null = !literal.literal.IsNull(),
                              .is_untyped_null = literal.type.kind == TypeKind::kNull};
  if (const auto* text = std::get_if<std::string>(&literal.literal.data)) {
    const int64_t length = literal.type.kind == TypeKind::kString ? CountUtf16Units(*text) : std::ssize(*text);
    constraints.length = {static_cast<int>(length), /*is_fixed=*/true};
    constraints.is_length_enforced = true;
  }
  return constraints;
}

TypeConstraints InferCallConstraints(const SyntaxExpression& call, const Expressions& arguments) {
  TypeConstraints constraints = call.cast_type.GetConstraints();  // The RETURNING clause of JSON_VALUE.
  for (const auto infer_result : {InferStringResult, InferSelectedResult, InferCollectionResult}) {
    if (std::optional<TypeConstraints> result = infer_result(call.function_name, arguments))
      constraints = *std::move(result);
  }
  constraints.is_not_null = InferNotNull(call.function_name, arguments);
  return constraints;
}

TypeConstraints InferCastConstraints(const SyntaxExpression& cast, const Expression& argument) {
  const TypeConstraints& source = argument.constraints;
  TypeConstraints constraints = cast.cast_type.GetConstraints();
  constraints.is_not_null = cast.function_name == "CAST" && source.is_not_null;
  const bool is_omitted =
      argument.type == cast.cast_type.type && source.GetCastSourceLength().FitsInto(constraints.length);
  constraints.is_length_enforced = !is_omitted || source.is_length_enforced;
  // A TRY_CAST remains a call unless it keeps the length too.
  if (is_omitted && (cast.function_name == "CAST" || source.length == constraints.length))
    constraints.operand_length = source.GetCastSourceLength();
  constraints.is_number_text = cast.function_name == "CAST" && cast.cast_type.type.kind == TypeKind::kString &&
                               (argument.type.IsFloatingPoint() || source.MergesWithCast(constraints.length));
  if (cast.cast_type.type.kind == TypeKind::kString) constraints.possible_number_text = source.possible_number_text;
  if (constraints.is_number_text && argument.type.IsFloatingPoint())
    constraints.possible_number_text =
        argument.type.kind == TypeKind::kFloat ? NumberText::kFloat : NumberText::kDouble;
  return constraints;
}

TypeConstraints InferAggregateConstraints(const AggregateTerm& term, bool may_be_empty) {
  using enum AggregateFunction;
  if (term.function == kCount || term.function == kSumZero) return {.is_not_null = true};
  TypeConstraints constraints = MergeArguments({term.argument});
  constraints.possible_number_text = NumberText::kNone;
  if (term.array_form != ArrayForm::kNone) return {.is_not_null = constraints.is_not_null, .fields = {constraints}};
  if (term.function == kListAgg) {
    constraints.is_length_enforced = false;
  } else {
    constraints.is_not_null &= !may_be_empty;
  }
  return constraints;
}

bool IsGuardedResult(const Expressions& case_arguments, size_t index) {
  const Expression& condition = *case_arguments[index - 1];
  return condition.function_name == "IS NOT NULL" &&
         ToString(*condition.arguments[0]) == ToString(*case_arguments[index]);
}

}  // namespace lockstep
