#include <absl/strings/str_split.h>

#include "expression/column_loop.h"
#include "expression/function_registry.h"
#include "expression/map_order.h"
#include "types/nested_column.h"

// Functions that build or take apart a MAP.
namespace lockstep {
namespace {

using enum TypeFamily;

ExpressionPtr ResolveKeysOrValues(FunctionCall& call) {
  call.RequireArguments({kMap});
  const size_t first_index = call.name == "MAP_KEYS" ? 0 : 1;
  const auto select_elements = [first_index](const Row& entries) {
    Row elements;
    for (size_t index = first_index; index < entries.size(); index += 2) elements.push_back(entries[index]);
    return elements;
  };
  const auto select_child = [first_index](std::span<const ColumnPtr> arguments, const DataType& type) {
    const ChildColumns& entries = arguments[0]->GetChildren();
    return PackCollections(type, {entries.offsets, {entries.columns[first_index]}}, arguments[0]->nulls());
  };
  return BindWithColumnLoop(call, MakeArrayType(call.GetType(0).fields[first_index].type), select_elements,
                            select_child);
}

// Flink's delimiters are regular expressions. Returns the only text that the one at `index` matches.
std::string ReadDelimiter(const FunctionCall& call, size_t index) {
  constexpr std::string_view kOperators = R"(\.^$|?*+()[]{})";
  const std::string& pattern = call.GetConstantString(index, "delimiter");
  if (pattern.size() == 2 && pattern[0] == '\\' && kOperators.find(pattern[1]) != std::string_view::npos) {
    return pattern.substr(1);
  }
  if (pattern.empty() || pattern.find_first_of(kOperators) != std::string::npos) {
    throw PlanError("the delimiter '{}' of STR_TO_MAP must be plain text or one escaped character", pattern);
  }
  return pattern;
}

Row ParseEntries(const std::string& text, const std::string& entry_delimiter, const std::string& value_delimiter) {
  std::vector<std::string> pairs = absl::StrSplit(text, entry_delimiter);
  while (!pairs.empty() && pairs.back().empty()) pairs.pop_back();  // As String.split does.
  Row entries;
  for (const std::string& pair : pairs) {
    const size_t end = pair.find(value_delimiter);
    entries.push_back({pair.substr(0, end)});
    entries.push_back(end == std::string::npos ? Value{} : Value{pair.substr(end + value_delimiter.size())});
  }
  ApplyHashMapOrder(entries, JavaKeyClass::kString, GetHashMapCapacity(pairs.size()));
  return entries;
}

ExpressionPtr ResolveStringToMap(FunctionCall& call) {
  if (call.size() == 1) call.arguments.insert(call.arguments.end(), {MakeStringLiteral(","), MakeStringLiteral("=")});
  call.RequireArguments({kString, kString, kString});
  const Field text_field{"", {TypeKind::kString}};
  return call.Bind({.kind = TypeKind::kMap, .fields = {text_field, text_field}},
                   [entry_delimiter = ReadDelimiter(call, 1), value_delimiter = ReadDelimiter(call, 2)](
                       std::string_view text, StringRef /*entry_delimiter*/, StringRef /*value_delimiter*/) {
                     return ParseEntries(std::string(text), entry_delimiter, value_delimiter);
                   });
}

}  // namespace

void RegisterMapFunctions(FunctionRegistry& registry) {
  registry["MAP_KEYS"] = registry["MAP_VALUES"] = ResolveKeysOrValues;
  registry["STR_TO_MAP"] = ResolveStringToMap;
}

}  // namespace lockstep
