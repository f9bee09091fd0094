#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "common/error.h"
#include "expression/expression.h"
#include "expression/typed_kernel.h"

namespace lockstep {

// Of a function that is resolved into one nested call for each argument.
inline constexpr size_t kMaxChainedArgumentCount = 2000;

// The types that a parameter accepts.
enum class TypeFamily {
  kAny,
  kBoolean,
  kInt,      // Up to INT. Flink cannot compile a call that passes BIGINT for a Java int.
  kInteger,  // Up to BIGINT.
  kNumeric,
  kString,
  kStringOrBytes,
  kArray,
  kMap,
};

// A call while a FunctionResolver checks its arguments and selects its kernel.
struct FunctionCall {
  std::string name;
  std::vector<ExpressionPtr> arguments;
  TimeZone time_zone;
  bool is_serialized = false;                    // See Expression.
  int default_count = 0;                         // Of the last arguments, which SetDefault has added.
  std::vector<ExpressionPtr> field_expressions;  // For a kernel that applies one to each field of a nested argument.
  // The result type, if a stored plan only needs the kernel again (kernel_signature.h). Constants are then not folded.
  std::optional<DataType> stored_type;

  size_t size() const { return arguments.size(); }
  const DataType& GetType(size_t index) const { return arguments[index]->type; }
  bool IsLiteral(size_t index) const { return arguments[index]->kind == Expression::Kind::kLiteral; }

  // Returns nullptr unless the argument is a literal other than NULL.
  const Value* FindConstant(size_t index) const;

  // Throws PlanError unless the argument is a STRING literal other than NULL. `role` names it in the message.
  const std::string& GetConstantString(size_t index, std::string_view role) const;

  // Each throws PlanError on a mismatch. An untyped NULL takes a type of the family.
  void RequireCount(size_t min_count, size_t max_count) const;
  void RequireFamily(size_t index, TypeFamily family);
  void RequireArguments(const std::vector<TypeFamily>& families, size_t optional_count = 0);
  void RequireVariadic(TypeFamily family, size_t min_count);
  [[noreturn]] void RefuseArgumentTypes() const;

  void CastArgument(size_t index, const DataType& type);
  DataType CastArgumentsToCommonType();
  // For functions that Flink implements itself, whose common type differs from Calcite's for FLOAT and TIMESTAMP_LTZ.
  DataType CastArgumentsToFlinkCommonType();

  // Appends `value` if the call has exactly `index` arguments.
  void SetDefault(size_t index, Value value, TypeKind kind);

  // Resolves another function in the same time zone.
  ExpressionPtr Resolve(const std::string& function_name, std::vector<ExpressionPtr> function_arguments) const;

  // Each returns the finished call, or a literal if its arguments are literals. typed_kernel.h describes `function`,
  // which may throw JobError only if `can_fail` is true.
  template <typename Function>
  ExpressionPtr Bind(DataType type, Function function, bool can_fail = false) const {
    LOCKSTEP_CHECK(KernelSelector<Function>::kArgumentCount == size(), "{} has {} arguments", name, size());
    return BindKernel(CreateTypedKernel(std::move(type), can_fail, std::move(function)));
  }
  template <typename Function>
  ExpressionPtr Bind(TypeKind kind, Function function, bool can_fail = false) const {
    return Bind(DataType{kind}, std::move(function), can_fail);
  }
  ExpressionPtr BindKernel(KernelPtr kernel) const;
  ExpressionPtr BindControlFlow(DataType type) const;
};

inline constexpr bool kCanFail = true;

// Where a NOT NULL DECIMAL overflows, a call of another type gives a placeholder in Flink, such as -1, '' or FALSE.
// Returns `argument` of such a call, wrapped so that its overflow fails the job.
ExpressionPtr GuardAgainstOverflow(const ExpressionPtr& argument, const DataType& result_type);

// Returns the call REQUIRE_NOT_NULL, which fails the job if the DECIMAL `argument` is NULL.
ExpressionPtr RequireNoOverflow(const ExpressionPtr& argument);
ExpressionPtr BindOverflowCheck(const FunctionCall& call);

// Binds the call CAST or TRY_CAST. Returns nullptr if its argument has no cast to `type`.
ExpressionPtr BindCast(const FunctionCall& call, const DataType& type);

// Whether a JSON constructor embeds the result of `expression` as JSON instead of as a string.
inline bool ProducesRawJson(const Expression& expression) {
  return expression.function_name == "JSON_OBJECT" || expression.function_name == "JSON_ARRAY";
}

// Returns the integer or DECIMAL that `expression` casts to a string type that holds all its digits, or nullptr.
const Expression* FindPrintedNumber(const Expression& expression);

DataType MakeArrayType(DataType element_type);
ExpressionPtr MakeStringLiteral(std::string text);

// Whether `result` is a much longer string than the literal arguments of `call`. The planner does not keep such a
// constant, so that nested or repeated ones cannot exhaust its memory.
bool IsTooLargeToFold(const Expression& call, const Value& result);

}  // namespace lockstep
