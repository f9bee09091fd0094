#include "formats/parquet/parquet_format.h"

#include <dlfcn.h>

#include <filesystem>
#include <numeric>

#include "formats/parquet/parquet_plugin.h"
#include "types/calendar.h"
#include "types/decimal.h"
#include "types/nested_column.h"
#include "types/timestamp_text.h"

namespace lockstep {
namespace {

using enum TypeKind;

// Arrow's libraries export their own copies of OpenSSL and simdjson, which must not meet the system's
// (journal/parquet.md).
const ParquetPlugin& LoadPlugin() {
  const std::filesystem::path directory = std::filesystem::read_symlink("/proc/self/exe").parent_path();
  const std::filesystem::path prefix = directory.filename() == "bin" ? directory.parent_path() : directory;
  void* library = dlopen((prefix / "lib/lockstep/parquet.so").c_str(), RTLD_NOW | RTLD_LOCAL | RTLD_DEEPBIND);
  const void* plugin = library != nullptr ? dlsym(library, kParquetPluginSymbol) : nullptr;
  if (plugin == nullptr) throw JobError("cannot load the library for the format 'parquet': {}", dlerror());
  return *static_cast<const ParquetPlugin*>(plugin);
}

const ParquetPlugin& GetPlugin() {
  static const ParquetPlugin& plugin = LoadPlugin();
  return plugin;
}

bool IsWritableType(const DataType& type) {
  if (type.kind == kNull || type.kind == kIntervalMonths || type.kind == kIntervalMillis) return false;
  if (type.kind == kMap && type.fields[0].type.kind != kString) return false;  // Commands compare rows as JSON.
  return std::ranges::all_of(type.fields, IsWritableType, &Field::type);
}

bool HasConstrainedValues(const DataType& type) {
  return type.IsTimestamp() || type.kind == kMap ||
         std::ranges::any_of(type.fields, HasConstrainedValues, &Field::type);
}

ColumnPtr TruncateTimestamps(const Column& column, int precision) {
  const auto nanos_per_unit = static_cast<int64_t>(GetPowerOfTen(9 - precision));
  const int64_t max_millis = INT64_MAX / (kNanosPerMilli / nanos_per_unit) - 1;
  auto result = std::make_shared<Column>(column.type(), column.size());
  for (size_t row = 0; row < column.size(); ++row) {
    const Timestamp time = column.data<Timestamp>()[row];
    if (time.millis > max_millis || time.millis < -max_millis) {
      std::string text;
      AppendTimestamp(time, ' ', 0, text);
      throw JobError("a Parquet timestamp with {} fraction digits cannot hold {}", precision, text);
    }
    result->mutable_data<Timestamp>()[row] = {time.millis, time.nanos - time.nanos % nanos_per_unit};
    if (column.IsNull(row)) result->SetNull(row);
  }
  return result;
}

class ParquetFormat final : public BulkFormat {
 public:
  ParquetFormat(const Schema& schema, const ParquetWriterOptions& options)
      : BulkFormat(schema, fmt::format("{} {} {} {} {} {}", options.codec_name, options.writes_int96,
                                       options.timestamp_precision, options.page_size, options.row_group_size,
                                       options.uses_dictionaries)),
        options_(options) {}

  void ValidateFileSink(const TableDefinition& table) const override {
    if (schema().empty())
      throw PlanError(table.location, "table '{}' needs a column that is no partition key", table.name);
    const auto column = std::ranges::find_if_not(schema(), IsWritableType, &Field::type);
    if (column == schema().end()) return;
    throw PlanError(table.location,
                    "column '{}' of table '{}' has the type {}; a Parquet sink takes no intervals, and only STRING as "
                    "the key of a MAP",
                    column->name, table.name, column->type.ToString());
  }

  std::unique_ptr<BulkReader> OpenReader(RandomAccessInput input, const Schema& columns,
                                         NestedNameMatch name_match) const override {
    return GetPlugin().open_reader(std::move(input), columns, name_match);
  }

 private:
  std::unique_ptr<BulkWriter> CreateWriter(ByteConsumer consume) const override {
    return GetPlugin().create_writer(schema(), options_, std::move(consume));
  }

  ColumnPtr ConvertToStoredValues(const ColumnPtr& column) const override {
    const DataType& type = column->type();
    if (!HasConstrainedValues(type)) return column;
    if (type.IsTimestamp()) return TruncateTimestamps(*column, options_.GetStoredPrecision(type));
    auto [offsets, children] = column->GetChildren();
    if (type.kind == kMap && children[0]->nulls() != nullptr &&
        std::ranges::count(std::span(children[0]->nulls(), children[0]->size()), 1) != 0) {
      throw JobError("a value of the type {} has a NULL key, which Parquet does not allow", type.ToString());
    }
    for (ColumnPtr& child : children) child = ConvertToStoredValues(child);
    if (type.kind == kRow) {
      offsets.resize(column->size() + 1);
      std::iota(offsets.begin(), offsets.end(), 0);
    }
    return PackColumns(type, children, offsets, column->nulls());
  }

  const ParquetWriterOptions options_;
};

// Each open file buffers a row group, so larger values are reduced to the default.
int64_t ReadByteCount(OptionReader& options, const std::string& key, int64_t max_count) {
  const int64_t count = options.GetInteger(key, max_count);
  if (count <= 0) options.RefuseOption(key, "it must be a positive number of bytes");
  return std::min(count, max_count);
}

}  // namespace

std::shared_ptr<const Format> CreateParquetFormat(const std::string& option_prefix, const Schema& schema,
                                                  OptionReader& options) {
  if (!IsFileTable(options)) options.RefuseOption("format", "'parquet' is supported only for files");
  static const std::map<std::string, int> kPrecisions = {{"millis", 3}, {"micros", 6}, {"nanos", 9}};
  const ParquetWriterOptions writer{
      .codec_name = options.GetChoice(option_prefix + "compression",
                                      {"snappy", "uncompressed", "gzip", "zstd", "lz4_raw", "brotli"}),
      .writes_int96 = !options.GetBool(option_prefix + "write.int64.timestamp", false),
      .timestamp_precision =
          kPrecisions.at(options.GetChoice(option_prefix + "timestamp.time.unit", {"micros", "millis", "nanos"})),
      .page_size = ReadByteCount(options, option_prefix + "page.size", 1 << 20),
      .row_group_size = ReadByteCount(options, option_prefix + "block.size", 16 << 20),
      .uses_dictionaries = options.GetBool(option_prefix + "enable.dictionary", true)};
  options.GetBool(option_prefix + "utc-timezone", false);  // The alternative is the zone of Flink's JVM.
  options.GetInteger(option_prefix + "batch-size", 0);
  return std::make_shared<ParquetFormat>(schema, writer);
}

}  // namespace lockstep
