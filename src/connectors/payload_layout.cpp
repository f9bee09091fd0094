#include "connectors/payload_layout.h"

#include <numeric>

#include "connectors/jdbc/copy_format.h"
#include "connectors/kafka/message_layout.h"
#include "formats/bulk_format.h"

namespace lockstep {
namespace {

PayloadLayout CreateWholeRowLayout(const TableDefinition& table, std::shared_ptr<const Format> format) {
  PayloadLayout layout{std::move(format), std::vector<int>(table.physical_columns.size())};
  std::iota(layout.column_indexes.begin(), layout.column_indexes.end(), 0);
  return layout;
}

}  // namespace

PayloadLayout DescribeSinkPayload(const TableDefinition& table) {
  OptionReader options(table);
  if (options.FindString("connector") == "jdbc")
    return CreateWholeRowLayout(table, CreateCopyFormat(table.physical_columns));
  PayloadLayout layout = ReadMessageLayout(options).value;
  if (const BulkFormat* format = layout.format->GetBulkFormat()) {
    layout.bulk_format = {layout.format, format};
    layout.format = format->CreateTextFormat();
  }
  return layout;
}

bool HasContainerPayloads(const TableDefinition& table) {
  OptionReader options(table);
  return IsFileTable(options) && options.FindString("format") == "avro";
}

// By default, CSV writes NULL as an empty field, which it rejects when it reads a number.
ReadbackFormat CreateReadbackFormat(TableDefinition table, bool accepts_missing_columns) {
  bool reads_empty_string_as_null = false;
  for (const std::string prefix : {"", "value."}) {
    if (OptionReader(table).FindString(prefix + "format") != "csv") continue;
    reads_empty_string_as_null = table.options.try_emplace(prefix + "csv.null-literal").second;
    if (accepts_missing_columns) table.options[prefix + "csv.ignore-parse-errors"].value = "true";
  }
  return {DescribeSinkPayload(table).format, reads_empty_string_as_null};
}

std::vector<PositionalPart> ListPositionalParts(const TableDefinition& table) {
  OptionReader options(table);
  if (IsFileTable(options)) {
    // An Avro container has the writer's field names.
    if (options.FindString("format") != "csv") return {};
    const std::shared_ptr<const Format> format = CreateFormat("csv", "csv.", table.physical_columns, options);
    return {{.part = CreateWholeRowLayout(table, format),
             .reads_blank_lines = format->CreateSplitter()->ReadsBlankLines()}};
  }
  std::vector<PositionalPart> parts;
  for (const std::string key : {"key.format", "value.format", "format"}) {
    const std::optional<std::string> name = options.FindString(key);
    if (name != "csv" && name != "avro") continue;
    const MessageLayout layout = ReadMessageLayout(options);
    parts.push_back({key == "key.format" ? layout.key : layout.value, name == "avro"});
  }
  return parts;
}

}  // namespace lockstep
