#include "native/aggregate/slice_tables.h"

#include <algorithm>
#include <array>
#include <numeric>

#include "state/prefetch.h"

namespace lockstep {
namespace {

// Moves the rows for which `should_move` holds to `target`, and keeps the order in both. Returns the others.
template <typename ShouldMove>
std::span<uint32_t> MoveRowsIf(std::span<uint32_t> rows, ShouldMove should_move, uint32_t* __restrict target) {
  size_t kept_count = 0;
  for (size_t index = 0; index < rows.size(); ++index) {
    const uint32_t row = rows[index];
    rows[kept_count] = row;
    target[index - kept_count] = row;
    kept_count += !should_move(row);
  }
  return rows.first(kept_count);
}

// Divides the rows of one batch by slice, one chunk at a time.
class SliceSplitter {
 public:
  SliceSplitter(const Batch& input, const WindowAssigner& assigner)
      : assigner_(assigner),
        times_(GetLocalTimes(input)),
        watermarks_(input.order.watermarks ? input.order.watermarks->data<int64_t>() : nullptr) {}

  // Calls `consume(slice_end, rows)` once for each slice, with its ascending `rows` that are not behind. Nearly all
  // rows of a chunk lie in a few slices, which are extracted one by one with two comparisons a row and no division.
  template <typename Consume>
  void Split(std::span<uint32_t> rows, Consume consume) {
    constexpr size_t kMaxPassCount = 32;
    constexpr size_t kTimesPerCacheLine = 8;
    if (rows.empty()) return;
    for (size_t row = rows.front(); row <= rows.back(); row += kTimesPerCacheLine) {
      PrefetchAhead(times_[row], kChunkRowCount);
      if (watermarks_ != nullptr) PrefetchAhead(watermarks_[row], kChunkRowCount);
    }
    if (watermarks_ != nullptr) {
      max_watermark_ = watermarks_[rows.back()];
      for (size_t row = rows.front(); row < rows.back(); ++row) {
        max_watermark_ = std::max(max_watermark_, watermarks_[row]);
      }
    }
    const auto length = static_cast<uint64_t>(assigner_.slice_length());
    std::array<uint32_t, kChunkRowCount> slice_rows;
    for (size_t scan_budget = rows.size() * kMaxPassCount; !rows.empty() && scan_budget >= rows.size();) {
      scan_budget -= rows.size();
      const int64_t slice_end = assigner_.GetSliceEnd(times_[rows[rows.size() / 2]]);
      const auto is_in_slice = [times = times_, last_time = slice_end - 1, length](uint32_t row) {
        return static_cast<uint64_t>(last_time - times[row]) < length;
      };
      const size_t row_count = rows.size();
      rows = MoveRowsIf(rows, is_in_slice, slice_rows.data());
      ConsumeSlice(slice_end, {slice_rows.data(), row_count - rows.size()}, consume);
    }
    SplitBySorting(rows, consume);
  }

  std::vector<uint32_t> TakeRowsBehind() {
    std::ranges::sort(rows_behind_);
    return std::move(rows_behind_);
  }

 private:
  template <typename Consume>
  void SplitBySorting(std::span<uint32_t> rows, Consume& consume) {
    std::vector<std::pair<int64_t, uint32_t>> entries;
    for (const uint32_t row : rows) entries.emplace_back(assigner_.GetSliceEnd(times_[row]), row);
    std::ranges::sort(entries);
    for (size_t begin = 0, end = 0; begin < entries.size(); begin = end) {
      for (; end < entries.size() && entries[end].first == entries[begin].first; ++end) rows[end] = entries[end].second;
      ConsumeSlice(entries[begin].first, rows.subspan(begin, end - begin), consume);
    }
  }

  template <typename Consume>
  void ConsumeSlice(int64_t slice_end, std::span<uint32_t> rows, Consume& consume) {
    const int64_t fire_time = assigner_.spec().GetFireTime(slice_end);
    if (fire_time <= max_watermark_) {
      const size_t behind_count = rows_behind_.size();
      rows_behind_.resize(behind_count + rows.size());
      rows = MoveRowsIf(rows, [&](uint32_t row) { return watermarks_[row] >= fire_time; }, &rows_behind_[behind_count]);
      rows_behind_.resize(rows_behind_.size() - rows.size());
    }
    if (!rows.empty()) consume(slice_end, rows);
  }

  const WindowAssigner& assigner_;
  const int64_t* times_;
  const int64_t* watermarks_;
  int64_t max_watermark_ = kMinWatermark;
  std::vector<uint32_t> rows_behind_;
};

// Writes to `rows` the rows of a chunk for which `filter`, if not nullptr, is TRUE.
std::span<uint32_t> ListChunkRows(const Column* filter, size_t first_row, size_t row_count, uint32_t* rows) {
  if (filter == nullptr) {
    std::iota(rows, rows + row_count, static_cast<uint32_t>(first_row));
    return {rows, row_count};
  }
  ChunkSelection selection;
  selection.Select(filter->data<uint8_t>() + first_row, nullptr, row_count);
  return {rows, std::ranges::transform(selection.rows(), rows, [&](uint16_t index) { return first_row + index; }).out};
}

}  // namespace

const int64_t* GetLocalTimes(const Batch& input) {
  const Column& times = *input.columns.back();
  if (times.nulls() != nullptr && std::ranges::count(std::span(times.nulls(), input.row_count), 1) != 0) {
    throw JobError("the event time of a row in a window aggregate is NULL");
  }
  return times.data<int64_t>();
}

Batch ConvertToPartials(const Batch& input, InputForm form, const GroupContext& context) {
  if (form == InputForm::kPartials) return input;
  Batch partials{input.row_count, {input.columns.begin(), input.columns.begin() + context.key_count}, input.order};
  context.layout.ConvertToPartials(input, partials.columns);
  partials.columns.push_back(input.columns.back());
  return partials;
}

std::vector<uint32_t> FindRowsBehind(const Batch& input, const WindowAssigner& assigner) {
  SliceSplitter splitter(input, assigner);
  std::array<uint32_t, kChunkRowCount> rows;
  for (size_t begin = 0; input.order.watermarks && begin < input.row_count; begin += kChunkRowCount) {
    const size_t count = std::min(kChunkRowCount, input.row_count - begin);
    splitter.Split(ListChunkRows(nullptr, begin, count, rows.data()), [](int64_t, std::span<const uint32_t>) {});
  }
  return splitter.TakeRowsBehind();
}

LateRowVerdict JudgeLateRow(const WindowAssigner& assigner, int64_t local_time, int64_t watermark) {
  const int64_t slice_end = assigner.GetSliceEnd(local_time);
  const int64_t first_end = assigner.GetFirstWindowEnd(slice_end);
  const int64_t last_end = assigner.GetLastWindowEnd(slice_end);
  if (first_end > last_end) return {};
  if (assigner.spec().GetFireTime(last_end) <= watermark) return {.is_dropped = true};
  return {.first_window_end = std::clamp(assigner.GetFirstUnfiredEnd(watermark), first_end, last_end)};
}

GroupTable& SliceTables::FindOrCreateTable(int64_t slice_end) {
  std::shared_ptr<GroupTable>& table = tables_[slice_end];
  if (!table) table = std::make_shared<GroupTable>(context_);
  return *table;
}

std::vector<uint32_t> SliceTables::Fold(const Batch& input, InputForm form, int filter_column) {
  if (input.row_count == 0) return {};
  const KeyColumns keys({input.columns.begin(), input.columns.begin() + context_.key_count}, input.row_count);
  const Column* filter = filter_column >= 0 ? input.columns[filter_column].get() : nullptr;
  SliceSplitter splitter(input, assigner_);
  std::array<uint32_t, kChunkRowCount> rows;
  std::array<char*, kChunkRowCount> all_records;
  for (size_t begin = 0; begin < input.row_count; begin += kChunkRowCount) {
    const std::span records(all_records.data(), std::min(kChunkRowCount, input.row_count - begin));
    std::ranges::fill(records, nullptr);
    splitter.Split(ListChunkRows(filter, begin, records.size(), rows.data()),
                   [&](int64_t slice_end, std::span<const uint32_t> slice_rows) {
                     // A HOP whose slide exceeds its size has slices without a window.
                     if (assigner_.GetFirstWindowEnd(slice_end) > assigner_.GetLastWindowEnd(slice_end)) return;
                     FindOrCreateTable(slice_end).FindOrCreateRecords(keys, slice_rows, begin, records.data());
                   });
    if (form == InputForm::kRows) {
      context_.layout.Update(input.columns, begin, records, context_.metrics.state_bytes);
    } else {
      context_.layout.Merge(std::span(input.columns).subspan(context_.key_count), begin, records,
                            context_.metrics.state_bytes);
    }
  }
  return splitter.TakeRowsBehind();
}

}  // namespace lockstep
