#include "plan/table_definition.h"

#include <algorithm>
#include <cstdlib>
#include <filesystem>
#include <fstream>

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

namespace {

std::string ReadVariable(const std::string& name, const std::string& key, SqlLocation location) {
  if (const char* value = std::getenv(name.c_str())) return value;
  throw PlanError(location, "option '{}' needs the environment variable '{}', which is not set", key, name);
}

std::string ReadSecretFile(const std::filesystem::path& path, const std::string& key, SqlLocation location) {
  constexpr uintmax_t kMaxFileSize = 1 << 20;
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  const auto refuse_file = [&](std::string_view reason) {
    return PlanError(location, "option '{}' needs the file '{}': {}", key, path.string(), reason);
  };
  if (!path.is_absolute()) throw refuse_file("the path must be absolute");
  std::error_code error;
  if (std::filesystem::file_size(path, error) > kMaxFileSize)
    throw refuse_file(error ? error.message() : "it exceeds 1 MiB");
  std::ifstream file(path, std::ios::binary);
  if (!file) throw refuse_file(std::generic_category().message(errno));
  std::string text(std::istreambuf_iterator<char>(file), {});
  if (text.starts_with(kByteOrderMark)) text.erase(0, kByteOrderMark.size());
  return text.erase(text.find_last_not_of("\r\n") + 1);
}

}  // namespace

TableOption ExpandReferences(const std::string& key, const TableOption& option) {
  std::string result;
  std::string_view rest = option.value;
  for (size_t begin = 0; (begin = std::min(rest.find("${env:"), rest.find("${file:"))) != std::string_view::npos;) {
    result += rest.substr(0, begin);
    rest.remove_prefix(begin);
    const std::string_view prefix = rest.substr(0, rest.find(':') + 1);
    const size_t end = rest.find('}');
    if (end == std::string_view::npos)
      throw PlanError(option.location, "option '{}' has {} without a closing }}", key, prefix);
    const std::string name(rest.substr(prefix.size(), end - prefix.size()));
    result +=
        prefix == "${env:" ? ReadVariable(name, key, option.location) : ReadSecretFile(name, key, option.location);
    rest.remove_prefix(end + 1);
  }
  return rest.size() == option.value.size() ? option : TableOption{result.append(rest), option.location, option.value};
}

}  // namespace lockstep
