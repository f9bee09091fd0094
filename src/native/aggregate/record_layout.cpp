#include "native/aggregate/record_layout.h"

#include <algorithm>
#include <numeric>

namespace lockstep {
namespace {

constexpr size_t kRecordAlignment = 4;
constexpr size_t kMinPrefetchRowCount = 256;

const uint8_t* AdvanceFlags(const uint8_t* flags, size_t first_row) {
  return flags == nullptr ? nullptr : flags + first_row;
}

bool IsCount(const AccumulatorSpec& spec) {
  return spec.kind == AccumulatorKind::kCount || spec.kind == AccumulatorKind::kShortCount;
}

// The columns that decide which rows an accumulator reads. Either may be nullptr.
struct RowFlags {
  const uint8_t* filter = nullptr;
  const uint8_t* nulls = nullptr;

  bool operator==(const RowFlags& other) const = default;
};

RowFlags GetRowFlags(const AccumulatorSpec& spec, std::span<const ColumnPtr> columns) {
  return {spec.filter_column >= 0 ? columns[spec.filter_column]->data<uint8_t>() : nullptr,
          spec.argument_column >= 0 ? columns[spec.argument_column]->nulls() : nullptr};
}

const Column* GetArgumentColumn(const AccumulatorSpec& spec, std::span<const ColumnPtr> columns) {
  return spec.argument_column >= 0 ? columns[spec.argument_column].get() : nullptr;
}

void PrefetchStates(std::span<char* const> records, const ChunkSelection& selection, size_t offset) {
  for (const uint16_t index : selection.rows()) {
    if (records[index] != nullptr) __builtin_prefetch(records[index] + offset);
  }
}

}  // namespace

RecordLayout::RecordLayout(std::vector<AccumulatorSpec> specs)
    : specs_(std::move(specs)), all_accumulators_(specs_.size()) {
  for (const AccumulatorSpec& spec : specs_) {
    fields_.push_back({CreateAccumulator(spec)});
    owns_heap_memory_ |= fields_.back().accumulator->OwnsHeapMemory();
  }
  std::iota(all_accumulators_.begin(), all_accumulators_.end(), 0);
  update_order_ = all_accumulators_;
  std::ranges::stable_sort(
      update_order_, {}, [&](size_t index) { return std::pair(specs_[index].filter_column, !IsCount(specs_[index])); });
  std::vector<int> storage_order = update_order_;
  // Within one filter, states of whole words come first, so that they stay aligned.
  std::ranges::stable_sort(storage_order, {}, [&](size_t index) {
    return std::pair(specs_[index].filter_column,
                     fields_[index].accumulator->GetInitialState().size() % sizeof(uint64_t) != 0);
  });
  for (const int index : storage_order) {
    fields_[index].offset = initial_record_.size();
    initial_record_ += fields_[index].accumulator->GetInitialState();
    if (specs_[index].filter_column < 0) unfiltered_size_ = initial_record_.size();
  }
  initial_record_.resize((initial_record_.size() + kRecordAlignment - 1) / kRecordAlignment * kRecordAlignment);
}

void RecordLayout::Update(std::span<const ColumnPtr> columns, size_t first_row, std::span<char* const> records,
                          uint64_t& heap_bytes) const {
  ChunkSelection selection;
  RowFlags selected_flags;
  std::array<size_t, kMaxFusedCountCount> count_offsets;
  size_t fused_count = 0;
  std::optional<InputPrefetch> prefetch;
  const size_t next_row = first_row + records.size();
  if (records.size() >= kMinPrefetchRowCount && !columns.empty() && next_row < columns.back()->size()) {
    prefetch.emplace(columns, std::min(next_row, columns.back()->size() - records.size()), records.size());
  }
  for (auto next = update_order_.begin(); next != update_order_.end();) {
    const int index = *next++;
    const RowFlags flags = GetRowFlags(specs_[index], columns);
    // A count shares the pass of the next accumulator if that reads the same rows.
    if (IsCount(specs_[index]) && fused_count < count_offsets.size() && next != update_order_.end() &&
        !fields_[*next].accumulator->OwnsHeapMemory() && flags == GetRowFlags(specs_[*next], columns)) {
      count_offsets[fused_count++] = fields_[index].offset;
      continue;
    }
    AccumulatorInput input{.column = GetArgumentColumn(specs_[index], columns),
                           .first_row = first_row,
                           .records = records,
                           .offset = fields_[index].offset,
                           .count_offsets = {count_offsets.data(), std::exchange(fused_count, 0)},
                           .prefetch = prefetch ? &*prefetch : nullptr};
    if (flags != RowFlags{}) {
      if (flags != selected_flags) {
        selection.Select(AdvanceFlags(flags.filter, first_row), AdvanceFlags(flags.nulls, first_row), records.size());
        selected_flags = flags;
        if (flags.filter != nullptr) PrefetchStates(records, selection, input.offset);
      }
      input.selection = &selection;
    }
    fields_[index].accumulator->Update(input, heap_bytes);
  }
}

void RecordLayout::UpdateSingleRecord(std::span<const ColumnPtr> columns, size_t first_row,
                                      std::span<const uint8_t> is_selected, char* record, uint64_t& heap_bytes) const {
  std::array<char*, kChunkRowCount> all_records;
  const std::span records(all_records.data(), is_selected.size());
  std::ranges::fill(records, record);
  ChunkSelection selection;
  std::optional<RowFlags> selected_flags;
  for (const int index : update_order_) {
    const RowFlags flags = GetRowFlags(specs_[index], columns);
    if (std::exchange(selected_flags, flags) != flags) {
      std::array<uint8_t, kChunkRowCount> filter;
      if (flags.filter != nullptr) {
        std::transform(is_selected.begin(), is_selected.end(), flags.filter + first_row, filter.begin(),
                       std::bit_and<>());
      }
      selection.Select(flags.filter != nullptr ? filter.data() : is_selected.data(),
                       AdvanceFlags(flags.nulls, first_row), records.size());
    }
    const AccumulatorInput input{.column = GetArgumentColumn(specs_[index], columns),
                                 .first_row = first_row,
                                 .records = records,
                                 .selection = &selection,
                                 .offset = fields_[index].offset,
                                 .has_single_record = true};
    fields_[index].accumulator->Update(input, heap_bytes);
  }
}

void RecordLayout::Merge(std::span<const ColumnPtr> partials, size_t first_row, std::span<char* const> records,
                         uint64_t& heap_bytes) const {
  ChunkSelection selection;
  for (size_t index = 0; index < fields_.size(); ++index) {
    if (!partials[index]) continue;
    AccumulatorInput input{partials[index].get(), first_row, records, nullptr, fields_[index].offset};
    if (input.column->nulls() != nullptr) {
      selection.Select(nullptr, input.column->nulls() + first_row, records.size());
      input.selection = &selection;
    }
    fields_[index].accumulator->Merge(input, heap_bytes);
  }
}

void RecordLayout::MergeAllRows(std::span<const ColumnPtr> partials, std::span<char* const> records,
                                uint64_t& heap_bytes) const {
  for (size_t begin = 0; begin < records.size(); begin += kChunkRowCount) {
    Merge(partials, begin, records.subspan(begin, std::min(kChunkRowCount, records.size() - begin)), heap_bytes);
  }
}

void RecordLayout::MergeRecord(const char* source, char* target, uint64_t& heap_bytes) const {
  for (const Field& field : fields_) {
    field.accumulator->MergeState(source + field.offset, target + field.offset, heap_bytes);
  }
}

std::vector<std::shared_ptr<Column>> RecordLayout::CreatePartialColumns(std::span<const int> accumulators,
                                                                        size_t row_count) const {
  std::vector<std::shared_ptr<Column>> partials;
  partials.reserve(accumulators.size());
  for (const int accumulator : accumulators) {
    partials.push_back(std::make_shared<Column>(fields_[accumulator].accumulator->GetPartialType(), row_count));
  }
  return partials;
}

void RecordLayout::ExportChunk(std::span<char* const> records, std::span<const int> accumulators,
                               std::span<const std::shared_ptr<Column>> partials, size_t first_row) const {
  for (size_t index = 0; index < accumulators.size(); ++index) {
    const Field& field = fields_[accumulators[index]];
    field.accumulator->Export(records, field.offset, *partials[index], first_row);
  }
}

void RecordLayout::Export(std::span<char* const> records, std::vector<ColumnPtr>& columns) const {
  Export(records, all_accumulators_, columns);
}

void RecordLayout::Export(std::span<char* const> records, std::span<const int> accumulators,
                          std::vector<ColumnPtr>& columns) const {
  const std::vector<std::shared_ptr<Column>> partials = CreatePartialColumns(accumulators, records.size());
  for (size_t begin = 0; begin < records.size(); begin += kChunkRowCount) {
    ExportChunk(records.subspan(begin, std::min(kChunkRowCount, records.size() - begin)), accumulators, partials,
                begin);
  }
  columns.insert(columns.end(), partials.begin(), partials.end());
}

void RecordLayout::Reset(char* record, uint64_t& heap_bytes) const {
  if (owns_heap_memory_) {
    for (const Field& field : fields_) field.accumulator->Destroy(record + field.offset, heap_bytes);
  }
  std::ranges::copy(initial_record_, record);
}

void RecordLayout::ConvertToPartials(const Batch& input, std::vector<ColumnPtr>& columns) const {
  const std::vector<std::shared_ptr<Column>> partials = CreatePartialColumns(all_accumulators_, input.row_count);
  std::vector<char*> all_records(std::min(kChunkRowCount, input.row_count));
  std::string initial_records;
  for (size_t index = 0; index < all_records.size(); ++index) initial_records += initial_record_;
  std::string storage = initial_records;
  for (size_t index = 0; index < all_records.size(); ++index) {
    all_records[index] = storage.data() + index * initial_record_.size();
  }
  uint64_t heap_bytes = 0;
  for (size_t begin = 0; begin < input.row_count; begin += kChunkRowCount) {
    const auto records = std::span(all_records).first(std::min(kChunkRowCount, input.row_count - begin));
    Update(input.columns, begin, records, heap_bytes);
    ExportChunk(records, all_accumulators_, partials, begin);
    for (size_t index = 0; owns_heap_memory_ && index < records.size(); ++index) Reset(records[index], heap_bytes);
    std::ranges::copy(initial_records, storage.begin());
  }
  columns.insert(columns.end(), partials.begin(), partials.end());
}

}  // namespace lockstep
