#include "audit/replaced_rows.h"

#include <set>

#include "common/bytes.h"
#include "connectors/tombstone_attribute.h"

namespace lockstep {
namespace {

constexpr size_t kSortBytes = size_t{64} << 20;

}  // namespace

std::vector<bool> FindReplacedRows(RecordSpool& expected_rows, RecordSpool& committed_rows,
                                   const std::function<std::string(std::string_view row)>& extract_key) {
  constexpr uint64_t kCommittedIndex = UINT64_MAX;
  // The rows of a key are sorted by descending index, so its committed rows come first.
  RecordSorter sorter(kSortBytes);
  const auto add_row = [&](std::string_view row, uint64_t row_index) {
    std::string record;
    ByteWriter writer(record);
    writer.WriteString(extract_key(row));
    writer.Write(__builtin_bswap64(~row_index));
    sorter.Add(record.append(row));
  };
  uint64_t row_count = 0;
  expected_rows.Scan([&](std::string_view row) { add_row(row, row_count++); });
  committed_rows.Scan([&](std::string_view row) { add_row(row, kCommittedIndex); });

  std::vector<bool> is_replaced(row_count);
  std::string key;
  std::set<std::string, std::less<>> committed_key_rows;
  bool has_later_committed_row = false;
  std::move(sorter).Finish([&](std::string_view record) {
    ByteReader reader(record);
    if (const std::string_view next_key = reader.ReadString(); next_key != key) {
      key = next_key;
      committed_key_rows.clear();
      has_later_committed_row = false;
    }
    const uint64_t row_index = ~__builtin_bswap64(reader.Read<uint64_t>());
    if (row_index == kCommittedIndex) {
      committed_key_rows.emplace(reader.remaining());
    } else {
      is_replaced[row_index] = has_later_committed_row;
      has_later_committed_row |= committed_key_rows.contains(reader.remaining());
    }
  });
  return is_replaced;
}

void ScanLastRows(const Sink& sink, const std::function<void(const AttributedRowConsumer&)>& scan_rows,
                  const AttributedRowConsumer& consume) {
  RecordSorter sorter(kSortBytes);
  uint64_t row_count = 0;
  scan_rows([&](std::string_view payload, std::string_view attributes) {
    std::string record;
    ByteWriter writer(record);
    writer.WriteString(sink.GetProperties().extract_primary_key(payload, attributes));
    writer.Write(__builtin_bswap64(~row_count++));
    writer.WriteString(payload);
    sorter.Add(record.append(attributes));
  });
  std::optional<std::string> last_key;
  std::move(sorter).Finish([&](std::string_view record) {
    ByteReader reader(record);
    const std::string_view key = reader.ReadString();
    if (key == last_key) return;
    last_key = key;
    reader.Read<uint64_t>();
    const std::string_view payload = reader.ReadString();
    if (!reader.remaining().starts_with(kTombstoneAttribute)) consume(payload, reader.remaining());
  });
}

}  // namespace lockstep
