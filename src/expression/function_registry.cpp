#include "expression/function_registry.h"

#include <algorithm>
#include <array>

#include "common/nearest_name.h"

namespace lockstep {
namespace {

constexpr auto kNondeterministicFunctions = std::to_array<std::string_view>(
    {"CURRENT_DATE", "CURRENT_ROW_TIMESTAMP", "CURRENT_TIME", "CURRENT_TIMESTAMP", "CURRENT_WATERMARK", "LOCALTIME",
     "LOCALTIMESTAMP", "NOW", "PROCTIME", "RAND", "RAND_INTEGER", "UUID"});

// The JVM computes these with its own approximations, which differ from the C library's in the last bit.
constexpr auto kTranscendentalFunctions =
    std::to_array<std::string_view>({"ACOS", "ASIN", "ATAN", "ATAN2", "COS", "COSH", "COT", "EXP", "LN", "LOG", "LOG10",
                                     "LOG2", "SIN", "SINH", "TAN", "TANH"});

[[noreturn]] void RefuseFunction(const std::string& name) {
  if (std::ranges::find(kNondeterministicFunctions, name) != kNondeterministicFunctions.end()) {
    throw PlanError("{} is not supported: its result is not determined by the input, so a replay would differ", name);
  }
  if (std::ranges::find(kTranscendentalFunctions, name) != kTranscendentalFunctions.end()) {
    throw PlanError("{} is not supported: the last bit of Flink's result depends on the JVM's own approximation", name);
  }
  std::vector<std::string> names;
  for (const auto& [known_name, resolver] : GetFunctionRegistry()) names.push_back(known_name);
  throw PlanError("unknown or unsupported function {}{}", name, SuggestNearestName(name, names));
}

}  // namespace

std::string GetVariantName(const std::string& function_name, HalfPairRule rule) {
  if (rule == HalfPairRule::kFail) return function_name;
  return fmt::format("${}_{}_HALF_PAIRS", function_name, rule == HalfPairRule::kKeep ? "KEEPING" : "ERASING");
}

void RegisterVariants(FunctionRegistry& registry, const std::string& function_name,
                      ExpressionPtr (*resolve)(HalfPairRule rule, FunctionCall& call)) {
  for (const HalfPairRule rule : {HalfPairRule::kFail, HalfPairRule::kErase, HalfPairRule::kKeep})
    registry[GetVariantName(function_name, rule)] = std::bind_front(resolve, rule);
}

const FunctionRegistry& GetFunctionRegistry() {
  static const FunctionRegistry kRegistry = [] {
    FunctionRegistry registry;
    RegisterArithmeticFunctions(registry);
    RegisterArrayFunctions(registry);
    RegisterCollectionFunctions(registry);
    RegisterComparisonFunctions(registry);
    RegisterDateTimeFunctions(registry);
    RegisterDateTimeTextFunctions(registry);
    RegisterEncodingFunctions(registry);
    RegisterJsonConstructorFunctions(registry);
    RegisterJsonFunctions(registry);
    RegisterLogicalFunctions(registry);
    RegisterMapFunctions(registry);
    RegisterMathFunctions(registry);
    RegisterPatternFunctions(registry);
    RegisterStringFunctions(registry);
    RegisterSurrogateFunctions(registry);
    RegisterSubstringFunctions(registry);
    RegisterUrlFunctions(registry);
    return registry;
  }();
  return kRegistry;
}

ExpressionPtr MakeCall(const std::string& function_name, std::vector<ExpressionPtr> arguments,
                       const TimeZone& time_zone) {
  const auto entry = GetFunctionRegistry().find(function_name);
  if (entry == GetFunctionRegistry().end()) RefuseFunction(function_name);
  FunctionCall call{function_name, std::move(arguments), time_zone};
  return entry->second(call);
}

}  // namespace lockstep
