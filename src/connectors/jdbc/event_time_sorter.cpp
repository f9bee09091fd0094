#include "connectors/jdbc/event_time_sorter.h"

#include "common/bytes.h"
#include "connectors/jdbc/copy_format.h"
#include "formats/record_decoder.h"

namespace lockstep {
namespace {

constexpr size_t kSortBytes = size_t{32} << 20;
constexpr size_t kSortKeySize = 2 * sizeof(uint64_t);
constexpr uint64_t kSignBit = uint64_t{1} << 63;

}  // namespace

EventTimeSorter::EventTimeSorter(const TableDefinition& table)
    : decoder_(
          CreateCopyFormat(table.physical_columns)->CreateDecoder(ListColumnPaths(table.physical_columns.size()), {})),
      evaluate_(CompileRowEvaluator(table.event_time)),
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
