#include "native/temporal_join/version2_pages.h"

namespace lockstep {
namespace {

constexpr char kVersionPagesTag = 'v';

Row ReadRow(ByteReader& reader) { return std::get<Row>(ReadValue(reader).data); }

// The page has two strings for each key: its row, and the rows of its entries.
Batch ReadVersionPage(ByteReader page, const TemporalStateTypes& types) {
  std::vector<Row> keys;
  std::vector<Row> entries;
  while (!page.remaining().empty()) {
    ByteReader key(page.ReadString());
    for (ByteReader value(page.ReadString()); !value.remaining().empty();) entries.push_back(ReadRow(value));
    keys.resize(entries.size(), ReadRow(key));
  }
  Batch rows = MakeBatch(types.keys, keys);
  std::ranges::copy(MakeBatch(types.version_entries, entries).columns, std::back_inserter(rows.columns));
  return rows;
}

// The page has its least time, a flag, and left rows. Without the flag it has keys, whose entries repeat their timers.
Batch ReadTimedPage(ByteReader page, const TemporalStateTypes& types, std::span<const int> left_key_columns) {
  page.Read<int64_t>();
  if (!page.Read<bool>()) return {};
  std::vector<Row> left_rows;
  while (!page.remaining().empty()) left_rows.push_back(ReadRow(page));
  Batch rows = MakeBatch(types.left_rows, left_rows);
  const std::vector<ColumnPtr> keys = SelectElements(rows.columns, left_key_columns);
  rows.columns.insert(rows.columns.begin(), keys.begin(), keys.end());
  return rows;
}

}  // namespace

void ReadVersion2Pages(ByteReader& header, const TemporalStateTypes& types, std::span<const int> left_key_columns,
                       const std::function<void(bool has_versions, const Batch& rows)>& consume) {
  const bool has_versions = header.Read<char>() == kVersionPagesTag;
  while (!header.remaining().empty()) {
    const ByteReader page(header.ReadString());
    consume(has_versions, has_versions ? ReadVersionPage(page, types) : ReadTimedPage(page, types, left_key_columns));
  }
}

}  // namespace lockstep
