#include <charconv>

#include "expression/function_registry.h"
#include "expression/json_path.h"
#include "expression/json_serialization.h"
#include "expression/utf8.h"
#include "types/number_text.h"

namespace lockstep {
namespace {

bool IsIntegerToken(std::string_view token) { return IsNumberToken(token) && token.find_first_of(".eE") == token.npos; }

void AppendScalarToken(std::string_view token, HalfPairRule rule, std::string& output) {
  if (IsNumberToken(token)) {
    AppendNumberToken(token, output);
  } else if (token[0] != '"') {
    output += token;
  } else if (!AppendUnescapedJsonString(token, output)) {
    if (rule == HalfPairRule::kFail) FailOnHalfSurrogatePair(token);
    ApplyHalfPairRule(rule, output);
  }
}

// Flink casts the Java object instead of converting it, so the token must have exactly the RETURNING type.
Value ConvertScalarToken(std::string_view token, const DataType& type) {
  if (type.kind == TypeKind::kBoolean && (token == "true" || token == "false")) return {token == "true"};
  if (type.kind == TypeKind::kDouble && IsNumberToken(token) && !IsIntegerToken(token)) {
    const bool is_zero = token.find_first_of("123456789") >= token.find_first_of("eE");
    return {is_zero ? 0.0 : *ParseDouble(token)};
  }
  if (int32_t value = 0; type.kind == TypeKind::kInt && IsIntegerToken(token) &&
                         std::from_chars(token.begin(), token.end(), value).ec == std::errc()) {
    return {int64_t{value}};
  }
  throw JobError("JSON_VALUE cannot return {} as {}", GetPrefix(token, 200), type.ToString());
}

// Whether ON ERROR applies instead of ON EMPTY: in strict mode, and if the whole document is null.
bool IsMismatchAnError(const JsonPath& path, std::string_view document) {
  static const JsonPath kRoot("$");
  return !path.is_lax() || (TrimJavaWhitespace(document).starts_with('n') && kRoot.Find(document));
}

class JsonValueFunction {
 public:
  explicit JsonValueFunction(const FunctionCall& call)
      : path_text_(call.GetConstantString(1, "path")),
        path_(path_text_),
        on_empty_(ReadBehavior(call, 2)),
        on_error_(ReadBehavior(call, 4)) {}

  std::optional<std::string_view> FindScalar(std::string_view document) const {
    const std::optional<std::string_view> token = path_.Find(document);
    if (!token || *token == "null" || token->front() == '{' || token->front() == '[') return std::nullopt;
    return token;
  }

  // The result if there is no scalar.
  const Value& GetFallback(std::string_view document) const {
    const std::optional<Value>& behavior = IsMismatchAnError(path_, document) ? on_error_ : on_empty_;
    if (!behavior) throw JobError("JSON_VALUE finds no scalar at '{}' in '{}'", path_text_, GetPrefix(document, 200));
    return *behavior;
  }

 private:
  // Returns std::nullopt for ERROR.
  static std::optional<Value> ReadBehavior(const FunctionCall& call, size_t index) {
    if (call.size() <= index) return Value{};
    const std::string& behavior = call.GetConstantString(index, "behavior");
    if (behavior == "ERROR") return std::nullopt;
    if (!call.IsLiteral(index + 1)) throw PlanError("the DEFAULT of JSON_VALUE must be a constant");
    return behavior == "DEFAULT" ? call.arguments[index + 1]->literal : Value{};
  }

  std::string path_text_;
  JsonPath path_;
  std::optional<Value> on_empty_;
  std::optional<Value> on_error_;
};

// The kernels read only the first argument, since all others are constants.
ExpressionPtr ResolveJsonValue(HalfPairRule rule, FunctionCall& call) {
  call.RequireCount(call.size() > 2 ? 6 : 2, 6);
  call.RequireFamily(0, TypeFamily::kString);
  DataType type = call.size() > 2 ? FindCommonType(call.GetType(3), call.GetType(5)) : DataType();
  if (type.kind == TypeKind::kNull) type.kind = TypeKind::kString;
  const JsonValueFunction function(call);
  if (type.kind == TypeKind::kString) {
    const auto extract_text = [function, rule](std::string_view document, std::string& output) {
      if (const auto token = function.FindScalar(document)) return AppendScalarToken(*token, rule, output), true;
      const Value& fallback = function.GetFallback(document);
      if (!fallback.IsNull()) output += fallback.Get<std::string>();
      return !fallback.IsNull();
    };
    return call.BindKernel(CreateTypedKernel(type, kCanFail, extract_text));
  }
  if (type.kind != TypeKind::kBoolean && type.kind != TypeKind::kInt && type.kind != TypeKind::kDouble) {
    throw PlanError("JSON_VALUE can return STRING, BOOLEAN, INT or DOUBLE, but not {}", type.ToString());
  }
  return call.BindKernel(CreateTypedKernel(type, kCanFail, [function, type](std::string_view document) {
    const auto token = function.FindScalar(document);
    return token ? ConvertScalarToken(*token, type) : function.GetFallback(document);
  }));
}

ExpressionPtr ResolveJsonQuery(FunctionCall& call) {
  call.RequireCount(2, 5);
  call.RequireVariadic(TypeFamily::kString, 2);
  call.SetDefault(2, {std::string("WITHOUT")}, TypeKind::kString);
  for (const size_t index : {3, 4}) call.SetDefault(index, {std::string("NULL")}, TypeKind::kString);
  const auto query = [path = JsonPath(call.GetConstantString(1, "path"))](
                         std::string_view document, std::string_view path_text, std::string_view wrapper,
                         std::string_view on_empty, std::string_view on_error, std::string& output) {
    const std::string_view token = path.Find(document).value_or("null");
    const bool is_wrapped = wrapper == "UNCONDITIONAL" || (wrapper == "CONDITIONAL" && token.front() != '[');
    if (token != "null" && (is_wrapped || token.front() == '{' || token.front() == '[')) {
      output = is_wrapped ? "[" + NormalizeJson(token) + "]" : NormalizeJson(token);
      return true;
    }
    output = IsMismatchAnError(path, document) ? on_error : on_empty;
    if (output == "ERROR")
      throw JobError("JSON_QUERY finds no array or object at '{}' in '{}'", path_text, GetPrefix(document, 200));
    return output != "NULL";
  };
  return call.Bind(TypeKind::kString, query, kCanFail);
}

ExpressionPtr ResolveJsonExists(FunctionCall& call) {
  call.RequireArguments({TypeFamily::kString, TypeFamily::kString});
  return call.Bind(TypeKind::kBoolean,
                   [path = JsonPath(call.GetConstantString(1, "path"))](std::string_view document, StringRef /*path*/) {
                     return path.Find(document).value_or("null") != "null";
                   });
}

}  // namespace

void RegisterJsonFunctions(FunctionRegistry& registry) {
  RegisterVariants(registry, "JSON_VALUE", ResolveJsonValue);
  registry["JSON_QUERY"] = ResolveJsonQuery;
  registry["JSON_EXISTS"] = ResolveJsonExists;
}

}  // namespace lockstep
