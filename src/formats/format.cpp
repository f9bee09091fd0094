#include "formats/format.h"

#include "formats/avro/avro_format.h"
#include "formats/csv/csv_format.h"
#include "formats/json/json_format.h"
#include "formats/raw/raw_format.h"
#include "formats/text/line_splitter.h"

namespace lockstep {

std::unique_ptr<RecordSplitter> Format::CreateSplitter() const { return std::make_unique<LineSplitter>(); }

bool IsFileTable(OptionReader& options) { return options.FindString("connector") == "filesystem"; }

std::shared_ptr<const Format> CreateFormat(const std::string& name, const std::string& option_prefix,
                                           const Schema& schema, OptionReader& options) {
  if (name == "json") return CreateJsonFormat(option_prefix, schema, options);
  if (name == "csv") return CreateCsvFormat(option_prefix, schema, options);
  if (name == "raw") return CreateRawFormat(option_prefix, schema, options);
  if (name == "avro") return CreateAvroFormat(option_prefix, schema, options);
  if (name == "avro-confluent") return CreateConfluentAvroFormat(option_prefix, schema, options);
  throw PlanError(
      options.table().location,
      "table '{}' has the format '{}'; the supported formats are 'json', 'csv', 'raw', 'avro' and 'avro-confluent'",
      options.table().name, name);
}

}  // namespace lockstep
