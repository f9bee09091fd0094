#include "connectors/jdbc/event_time_sorter.h"

#include <algorithm>

#include "common/bytes.h"
#include "connectors/jdbc/copy_format.h"
#include "formats/record_decoder.h"

namespace lockstep {
namespace {

constexpr size_t kSortBytes = size_t{32} << 20;
constexpr size_t kSortKeySize = 2 * sizeof(uint64_t);
constexpr uint64_t kSignBit = uint64_t{1} << 63;

// A value that another column cannot hold must not cost a row its time: no query may read that column.
std::unique_ptr<Decoder> CreateEventTimeDecoder(const TableDefinition& table) {
  std::vector<FieldPath> fields;
  for (const int column_index : CollectColumns(*table.event_time)) fields.push_back({column_index});
  return CreateCopyFormat(table.physical_columns)->CreateDecoder(fields, {});
}

RowEvaluator CompileOverDecodedColumns(const ExpressionPtr& event_time) {
  const std::vector<int> column_indexes = CollectColumns(*event_time);
  return CompileRowEvaluator(ReplaceColumns(event_time, [&](const Expression& column) {
    const auto index = std::ranges::find(column_indexes, column.column_index) - column_indexes.begin();
    return MakeColumnReference(static_cast<int>(index), column.type);
  }));
}

}  // namespace

EventTimeSorter::EventTimeSorter(const TableDefinition& table)
    : decoder_(CreateEventTimeDecoder(table)),
      evaluate_(CompileOverDecodedColumns(table.event_time)),
      sorter_(kSortBytes) {}

void EventTimeSorter::AddLine(std::string_view line) {
  std::string record;
  ByteWriter writer(record);
  writer.Write(__builtin_bswap64(static_cast<uint64_t>(ComputeEventTime(line)) ^ kSignBit));
  writer.Write(__builtin_bswap64(line_count_++));
  sorter_.Add(std::move(record.append(line)));
}

void EventTimeSorter::Finish(const RecordConsumer& consume) && {
  std::move(sorter_).Finish([&](std::string_view record) { consume(record.substr(kSortKeySize)); });
}

// The job reports a row without a time when it reads it, with the offset by which it can be skipped.
int64_t EventTimeSorter::ComputeEventTime(std::string_view line) {
  const Record record{.payload = line.substr(0, line.size() - 1)};
  const Batch rows = decoder_->Decode({&record, 1}).rows;
  if (rows.row_count == 0) return INT64_MAX;
  try {
    const Value time = evaluate_(rows.GetRow(0));
    return time.IsNull() ? INT64_MAX : time.Get<Timestamp>().millis;
  } catch (const JobError&) {
    return INT64_MAX;
  }
}

}  // namespace lockstep
