#pragma once

#include <functional>
#include <map>
#include <string>

#include "expression/function_call.h"
#include "expression/utf8.h"

namespace lockstep {

// Checks and converts the arguments of a call, and binds it or rewrites it into other calls. Throws PlanError.
using FunctionResolver = std::function<ExpressionPtr(FunctionCall& call)>;
using FunctionRegistry = std::map<std::string, FunctionResolver>;

// The resolver of a function with one signature.
template <typename Function>
FunctionResolver CreateResolver(const std::vector<TypeFamily>& families, TypeKind result_kind, Function function,
                                bool can_fail = false) {
  return [=](FunctionCall& call) {
    call.RequireArguments(families);
    return call.Bind(result_kind, function, can_fail);
  };
}

// A function that can return half of a surrogate pair has a variant for each rule. That for kFail has its own name.
std::string GetVariantName(const std::string& function_name, HalfPairRule rule);
void RegisterVariants(FunctionRegistry& registry, const std::string& function_name,
                      ExpressionPtr (*resolve)(HalfPairRule rule, FunctionCall& call));

// Every scalar function by its upper-case name.
const FunctionRegistry& GetFunctionRegistry();

// One for each file in functions/.
void RegisterArithmeticFunctions(FunctionRegistry& registry);
void RegisterArrayFunctions(FunctionRegistry& registry);
void RegisterCollectionFunctions(FunctionRegistry& registry);
void RegisterComparisonFunctions(FunctionRegistry& registry);
void RegisterDateTimeFunctions(FunctionRegistry& registry);
void RegisterDateTimeTextFunctions(FunctionRegistry& registry);
void RegisterEncodingFunctions(FunctionRegistry& registry);
void RegisterJsonConstructorFunctions(FunctionRegistry& registry);
void RegisterJsonFunctions(FunctionRegistry& registry);
void RegisterLogicalFunctions(FunctionRegistry& registry);
void RegisterMapFunctions(FunctionRegistry& registry);
void RegisterMathFunctions(FunctionRegistry& registry);
void RegisterPatternFunctions(FunctionRegistry& registry);
void RegisterStringFunctions(FunctionRegistry& registry);
void RegisterSurrogateFunctions(FunctionRegistry& registry);
void RegisterSubstringFunctions(FunctionRegistry& registry);
void RegisterUrlFunctions(FunctionRegistry& registry);

}  // namespace lockstep
