#include "expression/function_call.h"

#include <algorithm>
#include <set>

#include "expression/kernel_signature.h"
#include "expression/row_evaluator.h"

namespace lockstep {
namespace {

// Functions that are rewritten into others repeat their arguments, so the size can grow faster than the SQL text.
constexpr size_t kMaxNodeCount = 200'000;
constexpr size_t kMaxFoldedGrowth = 1 << 20;

bool IsInFamily(const DataType& type, TypeFamily family) {
  switch (family) {
    case TypeFamily::kAny:
      return true;
    case TypeFamily::kBoolean:
      return type.kind == TypeKind::kBoolean;
    case TypeFamily::kInt:
      return type.IsInteger() && type.kind != TypeKind::kBigInt;
    case TypeFamily::kInteger:
      return type.IsInteger();
    case TypeFamily::kNumeric:
      return type.IsNumeric();
    case TypeFamily::kString:
      return type.kind == TypeKind::kString;
    case TypeFamily::kStringOrBytes:
      return type.kind == TypeKind::kString || type.kind == TypeKind::kBytes;
    case TypeFamily::kArray:
      return type.kind == TypeKind::kArray;
    case TypeFamily::kMap:
      return type.kind == TypeKind::kMap;
  }
  return false;
}

size_t GetStringSize(const Value& value) {
  const auto* text = std::get_if<std::string>(&value.data);
  return text == nullptr ? 0 : text->size();
}

ExpressionPtr FoldConstantCall(const ExpressionPtr& call) {
  const auto is_literal = [](const ExpressionPtr& argument) { return argument->kind == Expression::Kind::kLiteral; };
  if (!std::ranges::all_of(call->arguments, is_literal)) return call;
  try {
    Value value = CompileRowEvaluator(call)({});
    if (IsTooLargeToFold(*call, value)) return call;
    return value.IsNull() && call->is_not_null ? call : MakeLiteral(std::move(value), call->type);
  } catch (const JobError&) {
    return call;  // As in Flink, it fails the job when a row reaches it.
  }
}

// Covers the functions whose result is a number, since only those lead to a DECIMAL overflow.
bool IsNotNull(const FunctionCall& call, const DataType& type) {
  static const std::set<std::string> kStrictFunctions = {"+",   "-",    "*",   "/",      "%",
                                                         "ABS", "CAST", "MOD", "NEGATE", "ROUND"};
  const auto is_not_null = [](const ExpressionPtr& argument) { return argument->is_not_null; };
  if (call.name == "COALESCE" || call.name == "IFNULL") return std::ranges::any_of(call.arguments, is_not_null);
  return type.IsNumeric() && kStrictFunctions.contains(call.name) && std::ranges::all_of(call.arguments, is_not_null);
}

ExpressionPtr FinishCall(FunctionCall call, DataType type, KernelPtr kernel) {
  if (kernel) kernel = AttachSignature(std::move(kernel), call);
  // A direct test for NULL does see the overflow, as does IN when it converts a constant.
  for (ExpressionPtr& argument : call.arguments) {
    const bool is_converted_candidate = call.name == "=" && argument->function_name == "CAST" &&
                                        argument->arguments[0]->kind == Expression::Kind::kLiteral;
    if (!call.name.ends_with(" NULL") && !is_converted_candidate) argument = GuardAgainstOverflow(argument, type);
  }
  const bool is_not_null = IsNotNull(call, type);
  size_t node_count = 1;
  for (const ExpressionPtr& argument : call.arguments) node_count += argument->node_count;
  if (node_count > kMaxNodeCount) throw PlanError("an expression expands to more than {} terms", kMaxNodeCount);
  auto result = std::make_shared<Expression>(Expression{.kind = Expression::Kind::kCall,
                                                        .type = std::move(type),
                                                        .function_name = call.name,
                                                        .arguments = call.arguments,
                                                        .time_zone = call.time_zone,
                                                        .kernel = std::move(kernel),
                                                        .is_serialized = call.is_serialized,
                                                        .is_not_null = is_not_null,
                                                        .node_count = node_count});
  return call.stored_type || ProducesRawJson(*result) ? result : FoldConstantCall(result);
}

}  // namespace

const Value* FunctionCall::FindConstant(size_t index) const {
  return IsLiteral(index) && !arguments[index]->literal.IsNull() ? &arguments[index]->literal : nullptr;
}

const std::string& FunctionCall::GetConstantString(size_t index, std::string_view role) const {
  const Value* constant = FindConstant(index);
  if (constant == nullptr || GetType(index).kind != TypeKind::kString) {
    throw PlanError("the {} of {} must be a constant string", role, name);
  }
  return constant->Get<std::string>();
}

void FunctionCall::RequireCount(size_t min_count, size_t max_count) const {
  if (size() < min_count) throw PlanError("{} takes at least {} arguments, but has {}", name, min_count, size());
  if (size() > max_count) throw PlanError("{} takes at most {} arguments, but has {}", name, max_count, size());
}

void FunctionCall::RequireFamily(size_t index, TypeFamily family) {
  if (IsInFamily(GetType(index), family)) return;
  if (GetType(index).kind == TypeKind::kNull) {
    for (const TypeKind kind : {TypeKind::kBoolean, TypeKind::kInt, TypeKind::kString}) {
      if (IsInFamily({kind}, family)) return CastArgument(index, {kind});
    }
  }
  if (family == TypeFamily::kInt && GetType(index).kind == TypeKind::kBigInt) {
    throw PlanError("argument {} of {} is BIGINT, but must be INT: add a CAST", index + 1, name);
  }
  RefuseArgumentTypes();
}

void FunctionCall::RequireArguments(const std::vector<TypeFamily>& families, size_t optional_count) {
  RequireCount(families.size() - optional_count, families.size());
  for (size_t index = 0; index < size(); ++index) RequireFamily(index, families[index]);
}

void FunctionCall::RequireVariadic(TypeFamily family, size_t min_count) {
  RequireCount(min_count, size());
  for (size_t index = 0; index < size(); ++index) RequireFamily(index, family);
}

void FunctionCall::RefuseArgumentTypes() const {
  std::vector<std::string> type_names;
  type_names.reserve(size());
  for (const ExpressionPtr& argument : arguments) type_names.push_back(argument->type.ToString());
  throw PlanError("cannot apply '{}' to arguments of type ({})", name, fmt::join(type_names, ", "));
}

void FunctionCall::CastArgument(size_t index, const DataType& type) {
  arguments[index] = MakeCast(arguments[index], type, time_zone);
}

DataType FunctionCall::CastArgumentsToCommonType() {
  DataType type = FindCommonType(arguments);
  for (size_t index = 0; index < size(); ++index) CastArgument(index, type);
  return type;
}

DataType FunctionCall::CastArgumentsToFlinkCommonType() {
  DataType type;
  for (const ExpressionPtr& argument : arguments) {
    const DataType& next = argument->type;
    const bool takes_next = type.IsNumeric() && type.kind != TypeKind::kDouble && next.IsFloatingPoint();
    const bool is_instant = type.kind == TypeKind::kTimestampLtz || next.kind == TypeKind::kTimestampLtz;
    type = takes_next ? next : FindCommonType(type, next);
    if (is_instant) type.kind = TypeKind::kTimestampLtz;
  }
  for (size_t index = 0; index < size(); ++index) CastArgument(index, type);
  return type;
}

void FunctionCall::SetDefault(size_t index, Value value, TypeKind kind) {
  if (size() != index) return;
  arguments.push_back(MakeLiteral(std::move(value), {kind}));
  ++default_count;
}

ExpressionPtr FunctionCall::Resolve(const std::string& function_name,
                                    std::vector<ExpressionPtr> function_arguments) const {
  return MakeCall(function_name, std::move(function_arguments), time_zone);
}

ExpressionPtr FunctionCall::BindKernel(KernelPtr kernel) const {
  DataType type = kernel->result_type();
  return FinishCall(*this, std::move(type), std::move(kernel));
}

ExpressionPtr FunctionCall::BindControlFlow(DataType type) const { return FinishCall(*this, std::move(type), nullptr); }

ExpressionPtr GuardAgainstOverflow(const ExpressionPtr& argument, const DataType& result_type) {
  if (result_type.kind == TypeKind::kDecimal || result_type.IsNested() || argument->type.kind != TypeKind::kDecimal ||
      !argument->is_not_null || argument->kind != Expression::Kind::kCall) {
    return argument;
  }
  return RequireNoOverflow(argument);
}

ExpressionPtr RequireNoOverflow(const ExpressionPtr& argument) {
  return BindOverflowCheck({"REQUIRE_NOT_NULL", {argument}});
}

ExpressionPtr BindOverflowCheck(const FunctionCall& call) {
  const auto require_value = [](std::optional<Int128> value) {
    if (!value)
      throw JobError(
          "a NOT NULL DECIMAL expression overflows, for which Flink's result is undefined; widen the DECIMAL, or use "
          "TRY_CAST");
    return *value;
  };
  return call.Bind(call.GetType(0), require_value, kCanFail);
}

bool IsTooLargeToFold(const Expression& call, const Value& result) {
  size_t max_size = kMaxFoldedGrowth;
  for (const ExpressionPtr& argument : call.arguments) max_size += GetStringSize(argument->literal);
  return GetStringSize(result) > max_size;
}

DataType MakeArrayType(DataType element_type) {
  return {.kind = TypeKind::kArray, .fields = {{"", std::move(element_type)}}};
}

ExpressionPtr MakeStringLiteral(std::string text) { return MakeLiteral({std::move(text)}, {TypeKind::kString}); }

}  // namespace lockstep
