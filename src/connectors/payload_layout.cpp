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

}  // namespace lockstep
