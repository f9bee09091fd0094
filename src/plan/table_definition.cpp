#include "plan/table_definition.h"

#include <algorithm>
#include <cstdlib>

#include "plan/surrogate_marker.h"

namespace lockstep {

FieldPath FindFieldPath(const Expression& expression) {
  if (expression.kind == Expression::Kind::kColumn) return {expression.column_index};
  if (expression.function_name != "FIELD") return {};
  FieldPath path = FindFieldPath(*expression.arguments[0]);
  const std::vector<Field>& fields = expression.arguments[0]->type.fields;
  const auto* name = std::get_if<std::string>(&expression.arguments[1]->literal.data);
  if (path.empty() || name == nullptr) return {};
  path.push_back(static_cast<int>(std::ranges::find(fields, *name, &Field::name) - fields.begin()));
  return path;
}

std::string FormatFieldName(const TableDefinition& table, const FieldPath& path) {
  const auto metadata_index = path.front() - std::ssize(table.physical_columns);
  Field field = metadata_index < 0
                    ? table.physical_columns[path.front()]
                    : Field{table.metadata_columns[metadata_index].name, table.metadata_columns[metadata_index].type};
  for (const int index : RemoveSurrogateMarker(path).subspan(1)) {
    field = {field.name + FormatPathStep(field.type, index), GetChildType(field.type, index)};
  }
  return path.back() == kSurrogateMarker ? field.name + " with surrogates" : field.name;
}

DataType GetFieldType(const TableDefinition& table, const FieldPath& path) {
  const auto metadata_index = path.front() - std::ssize(table.physical_columns);
  const DataType* type = metadata_index >= 0 ? &table.metadata_columns.at(metadata_index).type
                                             : &table.physical_columns[path.front()].type;
  for (const int index : RemoveSurrogateMarker(path).subspan(1)) type = &GetChildType(*type, index);
  return *type;
}

TableOption ExpandEnvironmentVariables(const std::string& key, const TableOption& option) {
  constexpr std::string_view kPrefix = "${env:";
  if (option.value.find(kPrefix) == std::string::npos) return option;
  std::string result;
  std::string_view rest = option.value;
  for (size_t begin = rest.find(kPrefix); begin != std::string_view::npos; begin = rest.find(kPrefix)) {
    result += rest.substr(0, begin);
    rest.remove_prefix(begin + kPrefix.size());
    const size_t end = rest.find('}');
    if (end == std::string_view::npos)
      throw PlanError(option.location, "option '{}' has ${{env: without a closing }}", key);
    const std::string name(rest.substr(0, end));
    const char* value = std::getenv(name.c_str());
    if (value == nullptr)
      throw PlanError(option.location, "option '{}' needs the environment variable '{}', which is not set", key, name);
    result += value;
    rest.remove_prefix(end + 1);
  }
  return {result.append(rest), option.location, option.value};
}

}  // namespace lockstep
