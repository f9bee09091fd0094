#include "sql/planner/message_key.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <string>
#include <vector>

#include "plan/connector_traits.h"
#include "plan/option_reader.h"

namespace lockstep {
namespace {

struct MessageKey {
  std::string format;  // Empty if the messages have no key.
  std::vector<std::string> column_names;
  std::vector<std::string> field_names;  // Without 'key.fields-prefix'.
  bool has_format_options = false;
  bool can_omit_fields = false;

  bool IsPositional() const { return format == "csv" || format == "raw" || format.starts_with("avro"); }
};

MessageKey ReadMessageKey(const TableDefinition& table) {
  OptionReader options(table);
  MessageKey key;
  key.format = options.FindString("key.format").value_or("");
  key.column_names = absl::StrSplit(options.FindString("key.fields").value_or(""), ';', absl::SkipWhitespace());
  const std::string prefix = options.FindString("key.fields-prefix").value_or("");
  for (std::string& name : key.column_names) {
    absl::StripAsciiWhitespace(&name);
    key.field_names.emplace_back(absl::StripPrefix(name, prefix));
  }
  key.has_format_options = !options.GetPrefixed("key." + key.format + ".").empty();
  // The columns of a PRIMARY KEY are NOT NULL.
  key.can_omit_fields =
      !GetConnectorTraits(table).is_changelog && options.GetBool("key.json.encode.ignore-null-fields", false);
  return key;
}

bool HaveTopics(const TableDefinition& table, const TableDefinition& other) {
  return GetConnectorTraits(table).has_topics && GetConnectorTraits(other).has_topics;
}

// Whether each JSON object of `key` has a field that none of `other_key` has.
bool HasOwnField(const MessageKey& key, const MessageKey& other_key) {
  return !key.can_omit_fields && std::ranges::any_of(key.field_names, [&](const std::string& name) {
    return std::ranges::count(other_key.field_names, name) == 0;
  });
}

}  // namespace

bool HaveDisjointKeyLayouts(const TableDefinition& table, const TableDefinition& other) {
  if (!HaveTopics(table, other)) return false;
  const MessageKey key = ReadMessageKey(table);
  const MessageKey other_key = ReadMessageKey(other);
  if (key.format != other_key.format) return key.format.empty() || other_key.format.empty();
  if (key.format == "json") return HasOwnField(key, other_key) || HasOwnField(other_key, key);
  // Another delimiter, or a string without quotes, could make one field look like two.
  return key.format == "csv" && key.field_names.size() != other_key.field_names.size() && !key.has_format_options &&
         !other_key.has_format_options;
}

std::optional<int> FindCorrespondingKeyColumn(const TableDefinition& table, int column, const TableDefinition& other) {
  std::string name = table.physical_columns.at(column).name;
  if (HaveTopics(table, other)) {
    const MessageKey key = ReadMessageKey(table);
    const MessageKey other_key = ReadMessageKey(other);
    auto index = std::ranges::find(key.column_names, name) - key.column_names.begin();
    if (index == std::ssize(key.column_names)) return std::nullopt;
    if (!key.IsPositional() || !other_key.IsPositional())
      index = std::ranges::find(other_key.field_names, key.field_names[index]) - other_key.field_names.begin();
    if (index >= std::ssize(other_key.column_names)) return std::nullopt;
    name = other_key.column_names[index];
  }
  const auto field = std::ranges::find(other.physical_columns, name, &Field::name);
  if (field == other.physical_columns.end()) return std::nullopt;
  return static_cast<int>(field - other.physical_columns.begin());
}

}  // namespace lockstep
