#include "cli/row_files.h"

#include <nlohmann/json.hpp>

#include <algorithm>
#include <fstream>
#include <ranges>
#include <utility>

#include "cli/committed_files.h"
#include "connectors/filesystem/file_sink_reader.h"
#include "connectors/filesystem/sink_directory.h"
#include "connectors/line_joiner.h"
#include "connectors/payload_layout.h"
#include "plan/option_reader.h"
#include "reference/driver/output_writer.h"

namespace lockstep {
namespace {

constexpr const char* kFormatFileName = ".format.json";
constexpr const char* kLineFormatName = "json";

nlohmann::json EncodeSchema(const Schema& schema) {
  nlohmann::json fields = nlohmann::json::array();
  for (const Field& field : schema) {
    fields.push_back({{"name", field.name},
                      {"kind", field.type.kind},
                      {"precision", field.type.precision},
                      {"scale", field.type.scale},
                      {"fields", EncodeSchema(field.type.fields)}});
  }
  return fields;
}

Schema DecodeSchema(const nlohmann::json& fields) {
  Schema schema;
  for (const nlohmann::json& field : fields) {
    const TypeKind kind = field.at("kind");
    schema.push_back(
        {field.at("name"), {kind, field.at("precision"), field.at("scale"), DecodeSchema(field.at("fields"))}});
  }
  return schema;
}

std::optional<RowFileFormat> DescribeRowFiles(const TableDefinition& sink) {
  OptionReader options(sink);
  const std::string prefix = options.FindString("value.format") ? "value." : "";
  RowFileFormat format{.name = options.FindString(prefix + "format").value_or("")};
  if (IsFileTable(options)) {
    const FilePartitioning partitioning = ReadFilePartitioning(options);
    format.columns = partitioning.payload_columns;
    format.partition_key_count = static_cast<int>(partitioning.key_columns.size());
  } else if (format.name == "csv") {
    for (const int index : DescribeSinkPayload(sink).column_indexes)
      format.columns.push_back(sink.physical_columns[index]);
  } else {
    return std::nullopt;
  }
  // The options of other formats can have credentials.
  if (format.name == "csv" || format.name == "parquet" || format.name == "avro") {
    format.options = options.GetPrefixed(prefix + format.name + '.');
    return format;
  }
  format.name = kLineFormatName;
  return format.partition_key_count == 0 ? std::nullopt : std::optional(format);
}

std::shared_ptr<const Format> CreateFileFormat(const RowFileFormat& format) {
  TableDefinition table{.physical_columns = format.columns};
  table.options["connector"].value = "filesystem";
  table.options["format"].value = format.name;
  for (const auto& [key, value] : format.options) table.options[format.name + '.' + key].value = value;
  OptionReader options(table);
  return CreateFormat(format.name, format.name + '.', format.columns, options);
}

// The first line of each record starts with the names of `directory_count` directories.
void ScanCsvRecords(const Format& format, const std::filesystem::path& path, int directory_count,
                    const TextConsumer& consume) {
  std::optional<std::string> partition;  // Of the current record.
  const auto scan_lines = [&](const TextConsumer& consume_line) {
    CreateLineScanner({path})([&](std::string_view line) {
      if (!partition) {
        size_t size = 0;
        for (int index = 0; index < directory_count; ++index) size = line.find('/', size) + 1;
        partition = line.substr(0, size);
        line.remove_prefix(size);
      }
      consume_line(line);
    });
  };
  JoinRecordLines(format, scan_lines,
                  [&](std::string_view record) { consume(std::exchange(partition, std::nullopt)->append(record)); });
}

}  // namespace

void WriteRowFileFormat(const TableDefinition& sink, const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / kFormatFileName;
  std::filesystem::remove(path);
  const std::optional<RowFileFormat> format = DescribeRowFiles(sink);
  if (!format) return;
  const nlohmann::json record = {{"format", format->name},
                                 {"options", format->options},
                                 {"columns", EncodeSchema(format->columns)},
                                 {"partition_key_count", format->partition_key_count}};
  if (!(std::ofstream(path) << record << '\n' << std::flush)) throw JobError("cannot write '{}'", path.string());
}

std::optional<RowFileFormat> ReadRowFileFormat(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / kFormatFileName;
  if (!exists(path)) return std::nullopt;
  try {
    const nlohmann::json record = nlohmann::json::parse(std::ifstream(path));
    return RowFileFormat{record.at("format"), record.at("options"), DecodeSchema(record.at("columns")),
                         record.at("partition_key_count")};
  } catch (const nlohmann::json::exception& error) {
    throw JobError("cannot read '{}': {}", path.string(), error.what());
  }
}

RowFileFormat InferRowFileFormat(std::span<const std::vector<std::filesystem::path>> path_lists) {
  // Neither format needs the columns to find the end of a record.
  RowFileFormat format{.name = kLineFormatName, .columns = {{"value", {TypeKind::kString}}}};
  for (const std::filesystem::path& path : std::views::join(path_lists)) {
    if (path.extension() == ".csv" || path.extension() == ".avro") format.name = path.extension().string().substr(1);
  }
  return format;
}

RowScanner CreateRowScanner(const RowFileFormat& format, const std::filesystem::path& directory,
                            std::vector<std::filesystem::path> paths) {
  const std::shared_ptr<const Format> file_format = format.name == kLineFormatName ? nullptr : CreateFileFormat(format);
  return [=, paths = std::move(paths)](const TextConsumer& consume) {
    for (const std::filesystem::path& path : paths) {
      const std::string partition = GetKeyDirectory(path.lexically_relative(directory));
      const auto consume_row = [&](std::string_view row) {
        partition.empty() ? consume(row) : consume(partition + std::string(row));
      };
      const bool is_reference_file = path.filename() == kReferenceFileName;
      if (format.name == "csv") {
        ScanCsvRecords(*file_format, path, is_reference_file ? format.partition_key_count : 0, consume_row);
      } else if (is_reference_file || !file_format) {
        CreateLineScanner({path})(consume_row);
      } else {
        const std::string content = OpenObjectStore(path.parent_path())->Read(path.filename()).value_or("");
        ReadFileRecords(*file_format, path.native(), content, [&](std::string_view row) {
          format.name == "avro" ? consume(EscapeBinaryRow(partition + std::string(row))) : consume_row(row);
        });
      }
    }
  };
}

}  // namespace lockstep
