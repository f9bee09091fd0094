#include "shadow/replaced_windows.h"

#include <set>

#include "common/bytes.h"

namespace lockstep {
namespace {

constexpr size_t kSortBytes = size_t{64} << 20;

}  // namespace

ComparableWindows::ComparableWindows(const SinkLayout& layout, const std::array<const Sink*, 2>& sinks) {
  RecordSorter sorter(kSortBytes);
  uint64_t row_count = 0;
  for (const int side : {kLockstepSide, kFlinkSide}) {
    const Sink& sink = *sinks[side];
    sink.GetReader().ReadKeyedRows([&](std::string_view payload, std::string_view attributes, int64_t sequence) {
      std::string record;
      ByteWriter writer(record);
      writer.WriteString(sink.GetProperties().extract_primary_key(payload, attributes));
      writer.Write(__builtin_bswap64(row_count++));
      writer.Write(side);
      writer.Write(sequence);
      writer.WriteString(payload);
      sorter.Add(record.append(attributes));
    });
    keeps_replaced_rows_[side] = sink.GetReader().KeepsReplacedRows();
  }
  const WindowEndFinder find_window_end = CreateWindowEndFinder(layout);
  std::string key;
  std::vector<KeyedRow> key_rows;
  std::move(sorter).Finish([&](std::string_view record) {
    ByteReader reader(record);
    if (const std::string_view next_key = reader.ReadString(); next_key != key) {
      AddKey(std::exchange(key_rows, {}));
      key = next_key;
    }
    reader.Read<uint64_t>();
    KeyedRow& row = key_rows.emplace_back(KeyedRow{.side = reader.Read<int>(), .sequence = reader.Read<int64_t>()});
    row.payload = reader.ReadString();
    row.attributes = reader.remaining();
    row.window_end = find_window_end(row.payload);
  });
  AddKey(key_rows);
}

void ComparableWindows::AddKey(const std::vector<KeyedRow>& rows) {
  std::array<const KeyedRow*, 2> last_rows = {};
  std::array<std::set<std::optional<int64_t>>, 2> window_ends;
  for (const KeyedRow& row : rows) {
    if (last_rows[row.side] == nullptr || last_rows[row.side]->sequence <= row.sequence) last_rows[row.side] = &row;
    window_ends[row.side].insert(row.window_end);
  }
  for (const KeyedRow& row : rows) {
    const int other_side = 1 - row.side;
    const std::optional<int64_t> last_end = last_rows[row.side]->window_end;
    if (last_end && row.window_end > last_end) continue;
    if (row.window_end && last_rows[other_side] != nullptr && last_rows[other_side]->window_end > row.window_end &&
        !keeps_replaced_rows_[other_side] && !window_ends[other_side].contains(row.window_end)) {
      ++replaced_row_counts_[row.side];
      continue;
    }
    std::string record;
    ByteWriter(record).WriteString(row.payload);
    rows_[row.side].Append(record + row.attributes);
  }
}

void ComparableWindows::ScanRows(int side, const AttributedRowConsumer& consume) {
  rows_[side].Scan([&](std::string_view record) {
    ByteReader reader(record);
    const std::string_view payload = reader.ReadString();
    consume(payload, reader.remaining());
  });
}

}  // namespace lockstep
