#include <unicode/uchar.h>

#include "expression/function_registry.h"
#include "expression/utf8.h"

// Functions that measure, search or slice a string. A slice points into the argument.
namespace lockstep {
namespace {

using enum TypeFamily;
using OptionalText = std::optional<std::string_view>;

OptionalText GetSubstring(std::string_view text, int64_t start, int64_t length) {
  if (length < 0) return std::nullopt;
  if (start >= 0) return GetPrefix(text.substr(GetPrefix(text, start - 1).size()), length);
  const std::string_view suffix = GetSuffix(text, -start);
  return CountCodePoints(suffix) < -start ? "" : GetPrefix(suffix, length);
}

ExpressionPtr ResolveSubstring(FunctionCall& call) {
  call.RequireArguments({kString, kInt, kInt}, 1);
  call.SetDefault(2, {int64_t{std::numeric_limits<int32_t>::max()}}, TypeKind::kInt);
  call.is_serialized = true;
  return call.Bind(TypeKind::kString, GetSubstring);
}

ExpressionPtr ResolveAffix(FunctionCall& call) {
  call.RequireArguments({kString, kInt});
  call.is_serialized = true;
  return call.Bind(TypeKind::kString, call.name == "LEFT" ? GetPrefix : GetSuffix);
}

// Flink's cast to VARCHAR(n) returns a string that fits as it is, and serializes one that it truncates. That replaces
// each unpaired surrogate, which `text` has in WTF-8.
void AppendVarcharCast(std::string_view text, int64_t max_length, std::string& output) {
  std::string_view prefix = GetPrefix(text, max_length);
  if (prefix.size() == text.size() || prefix.find('\xED') == std::string_view::npos) {
    output += prefix;
    return;
  }
  while (!prefix.empty()) {
    const std::string_view code_point = ConsumeCodePoint(prefix);
    const bool is_surrogate = code_point >= "\xED\xA0" && code_point < "\xEE";
    output += is_surrogate ? "?" : code_point;
  }
}

std::string_view Trim(std::string_view text, std::string_view characters, bool trims_start, bool trims_end) {
  const auto is_trimmed = [&](std::string_view code_point) {
    return characters.find(code_point) != std::string_view::npos;
  };
  while (trims_start && !text.empty() && is_trimmed(GetPrefix(text, 1))) ConsumeCodePoint(text);
  while (trims_end && !text.empty() && is_trimmed(GetSuffix(text, 1))) text.remove_suffix(GetSuffix(text, 1).size());
  return text;
}

ExpressionPtr ResolveOneSidedTrim(FunctionCall& call) {
  call.RequireArguments({kString, kString}, 1);
  call.SetDefault(1, {std::string(" ")}, TypeKind::kString);
  call.is_serialized = true;
  return call.Bind(TypeKind::kString, [trims_start = call.name != "RTRIM", trims_end = call.name != "LTRIM"](
                                          std::string_view text, std::string_view characters) {
    return Trim(text, characters, trims_start, trims_end);
  });
}

ExpressionPtr ResolveTrim(FunctionCall& call) {
  if (call.size() == 1) return call.Resolve("BTRIM", call.arguments);
  call.RequireArguments({kString, kString, kString});
  const std::string& side = call.GetConstantString(0, "side");
  const char* name = side == "LEADING" ? "LTRIM" : side == "TRAILING" ? "RTRIM" : "BTRIM";
  return call.Resolve(name, {call.arguments[2], call.arguments[1]});
}

// Positions count code points from 1, and 0 means absent. Flink finds an empty `part` at 1 whatever `start` is.
int64_t Locate(std::string_view part, std::string_view text, int64_t start) {
  if (part.empty()) return 1;
  const size_t offset = text.find(part, GetPrefix(text, static_cast<int32_t>(start - 1)).size());
  return offset == std::string_view::npos ? 0 : CountCodePoints(text.substr(0, offset)) + 1;
}

ExpressionPtr ResolveLocate(FunctionCall& call) {
  if (call.name == "INSTR") {
    call.RequireCount(2, 2);
    std::swap(call.arguments[0], call.arguments[1]);
    return call.Resolve("LOCATE", call.arguments);
  }
  call.RequireArguments({kString, kString, kInt}, 1);
  call.SetDefault(2, {int64_t{1}}, TypeKind::kInt);
  return call.Bind(TypeKind::kInt, Locate);
}

size_t FindWhitespace(std::string_view text) {
  for (std::string_view rest = text; !rest.empty(); ConsumeCodePoint(rest)) {
    if (u_isWhitespace(DecodeCodePoint(rest))) return text.size() - rest.size();
  }
  return std::string_view::npos;
}

// An empty `text` has no fields. An empty `separator` stands for any whitespace character.
OptionalText GetField(std::string_view text, std::string_view separator, int64_t index) {
  if (index < 0 || text.empty()) return std::nullopt;
  const auto find_separator = [&] {
    if (separator.empty()) return FindWhitespace(text);
    return separator.size() == 1 ? text.find(separator.front()) : text.find(separator);
  };
  for (; index > 0; --index) {
    const size_t offset = find_separator();
    if (offset == std::string_view::npos) return std::nullopt;
    text.remove_prefix(offset + (separator.empty() ? GetPrefix(text.substr(offset), 1) : separator).size());
  }
  return text.substr(0, find_separator());
}

ExpressionPtr ResolveSplitIndex(FunctionCall& call) {
  call.RequireArguments({kString, kString, kInt});
  return call.Bind(TypeKind::kString, GetField);
}

int64_t GetFirstByte(std::string_view text) { return text.empty() ? 0 : static_cast<int8_t>(text.front()); }

}  // namespace

void RegisterSubstringFunctions(FunctionRegistry& registry) {
  registry["CHAR_LENGTH"] = registry["CHARACTER_LENGTH"] = CreateResolver({kString}, TypeKind::kInt, CountCodePoints);
  registry["SUBSTRING"] = registry["SUBSTR"] = ResolveSubstring;
  registry["LEFT"] = registry["RIGHT"] = ResolveAffix;
  registry["$CAST_VARCHAR"] = CreateResolver({kString, kInt}, TypeKind::kString, AppendVarcharCast);
  registry["TRIM"] = ResolveTrim;
  registry["LTRIM"] = registry["RTRIM"] = registry["BTRIM"] = ResolveOneSidedTrim;
  registry["POSITION"] = registry["LOCATE"] = registry["INSTR"] = ResolveLocate;
  registry["SPLIT_INDEX"] = ResolveSplitIndex;
  registry["ASCII"] = CreateResolver({kString}, TypeKind::kInt, GetFirstByte);
  registry["STARTSWITH"] =
      CreateResolver({kString, kString}, TypeKind::kBoolean,
                     [](std::string_view text, std::string_view part) { return text.starts_with(part); });
  registry["ENDSWITH"] =
      CreateResolver({kString, kString}, TypeKind::kBoolean,
                     [](std::string_view text, std::string_view part) { return text.ends_with(part); });
}

}  // namespace lockstep
