#include "native/updating/distinct_filter.h"

#include "native/aggregate/row_chunk.h"

namespace lockstep {
namespace {

using FilterMask = DistinctFilter::FilterMask;

void StoreMask(FilterMask mask, char* record) { std::memcpy(record, &mask, sizeof(mask)); }

class MaskCodec final : public RecordCodec {
 public:
  std::string GetInitialRecord() const override { return {'\0', '\0'}; }

  void ExportRecords(std::span<char* const> records, std::vector<ColumnPtr>& columns) const override {
    std::vector<int64_t> masks(records.size());
    std::ranges::transform(records, masks.begin(),
                           [](const char* record) { return LoadUnaligned<FilterMask>(record); });
    columns.push_back(MakeBigIntColumn(masks));
  }

  void ImportRecords(std::span<const ColumnPtr> columns, std::span<char* const> records,
                     uint64_t& /*heap_bytes*/) const override {
    for (size_t row = 0; row < records.size(); ++row) StoreMask(columns.front()->data<int64_t>()[row], records[row]);
  }

  void ResetRecord(char* record, uint64_t& /*heap_bytes*/) const override { StoreMask(0, record); }
  bool OwnsHeapMemory() const override { return false; }
};

}  // namespace

DistinctFilter::DistinctFilter(std::vector<int> group_columns, const Definition& definition, uint32_t table_id,
                               const std::shared_ptr<PageAllocator>& pages, const StateExpiry& expiry)
    : key_columns_(std::move(group_columns)),
      filter_columns_(definition.filter_columns),
      table_(std::make_shared<MaskCodec>(), key_columns_.size() + 1, key_columns_.size(), table_id, pages, expiry) {
  LOCKSTEP_CHECK(filter_columns_.size() <= kMaxFilterCount, "a mask cannot hold {} filters", filter_columns_.size());
  key_columns_.push_back(definition.argument_column);
}

// A NULL argument passes no filter.
std::vector<FilterMask> DistinctFilter::EvaluateFilters(const Batch& rows) const {
  std::vector<FilterMask> masks(rows.row_count);
  for (size_t bit = 0; bit < filter_columns_.size(); ++bit) {
    const uint8_t* filter = filter_columns_[bit] < 0 ? nullptr : rows.columns[filter_columns_[bit]]->data<uint8_t>();
    for (size_t row = 0; row < masks.size(); ++row) masks[row] |= (filter == nullptr ? 1 : filter[row]) << bit;
  }
  if (const uint8_t* nulls = rows.columns[key_columns_.back()]->nulls()) {
    for (size_t row = 0; row < masks.size(); ++row) masks[row] = nulls[row] != 0 ? 0 : masks[row];
  }
  return masks;
}

void DistinctFilter::AppendSelections(Batch& rows, const int64_t* clocks) {
  const KeyColumns keys(SelectElements(rows.columns, key_columns_), rows.row_count);
  const std::vector<FilterMask> masks = EvaluateFilters(rows);
  std::vector<FilterMask> new_masks(rows.row_count);
  std::array<uint32_t, kChunkRowCount> chunk_rows;
  std::array<uint32_t, kChunkRowCount> slots;
  std::array<char*, kChunkRowCount> records;
  for (uint32_t row = 0; row < rows.row_count;) {
    const uint32_t first_row = row;
    size_t count = 0;
    for (; row < rows.row_count && count < kChunkRowCount; count += masks[row++] != 0) chunk_rows[count] = row;
    table_.LoadRecords(
        keys, count == row - first_row ? RowList(first_row, count) : RowList(std::span(chunk_rows).first(count)),
        slots.data(), records.data());

    // Most rows repeat a value, and leave its record out of the next snapshot.
    size_t changed_count = 0;
    for (size_t index = 0; index < count; ++index) {
      const bool is_changed = (masks[chunk_rows[index]] & ~LoadUnaligned<FilterMask>(records[index])) != 0 ||
                              (clocks != nullptr && table_.IsExpired(records[index], clocks[chunk_rows[index]]));
      chunk_rows[changed_count] = chunk_rows[index];
      slots[changed_count] = slots[index];
      records[changed_count] = records[index];
      changed_count += is_changed;
    }
    table_.MarkChanged({slots.data(), changed_count}, {records.data(), changed_count});
    for (size_t index = 0; index < changed_count; ++index) {
      if (clocks != nullptr) table_.ResetIfExpired(records[index], clocks[chunk_rows[index]]);
      const auto seen_mask = LoadUnaligned<FilterMask>(records[index]);
      new_masks[chunk_rows[index]] = masks[chunk_rows[index]] & ~seen_mask;
      if (clocks != nullptr && new_masks[chunk_rows[index]] != 0)
        table_.RenewStamp(records[index], clocks[chunk_rows[index]]);
      StoreMask(seen_mask | masks[chunk_rows[index]], records[index]);
    }
    if (table_.NeedsFlush()) table_.FlushToRuns();
  }
  for (size_t bit = 0; bit < filter_columns_.size(); ++bit) {
    auto selection = std::make_shared<Column>(DataType{TypeKind::kBoolean}, rows.row_count);
    std::ranges::transform(new_masks, selection->mutable_data<uint8_t>(),
                           [bit](FilterMask mask) { return mask >> bit & 1; });
    rows.columns.push_back(std::move(selection));
  }
}

}  // namespace lockstep
