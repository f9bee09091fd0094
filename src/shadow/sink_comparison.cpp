#include "shadow/sink_comparison.h"

#include <algorithm>
#include <utility>

#include "common/record_spool.h"
#include "formats/record_decoder.h"
#include "plan/partition_keys.h"
#include "reference/stateful_operator.h"
#include "reference/window.h"

namespace lockstep {
namespace {

constexpr size_t kSortBytes = size_t{128} << 20;
// A larger group is split between two payloads, which leaves its differences unexplained.
constexpr size_t kMaxGroupRowCount = 100'000;

bool IsPartitioned(const TableDefinition& table) { return table.options.contains(GetPartitionKeyOption(0)); }

// A row as it is sorted. Its bytes order it by group, then by payload and attributes.
struct SortedRow {
  std::optional<TimeRange> window;
  std::string_view key;
  std::string_view payload;
  std::string_view attributes;
  int side = 0;
};

void WriteOrderedTime(int64_t time, ByteWriter& writer) {
  writer.Write(__builtin_bswap64(static_cast<uint64_t>(time) ^ uint64_t{1} << 63));
}

int64_t ReadOrderedTime(ByteReader& reader) {
  return static_cast<int64_t>(__builtin_bswap64(reader.Read<uint64_t>()) ^ uint64_t{1} << 63);
}

std::string EncodeSortedRow(const SortedRow& row, bool is_session) {
  std::string bytes;
  ByteWriter writer(bytes);
  writer.Write(row.window.has_value());
  if (is_session) writer.WriteString(row.key);
  WriteOrderedTime(row.window.value_or(TimeRange()).start, writer);
  WriteOrderedTime(row.window.value_or(TimeRange()).end, writer);
  if (!is_session) writer.WriteString(row.key);
  writer.WriteString(row.payload);
  writer.WriteString(row.attributes);
  writer.Write(static_cast<uint8_t>(row.side));
  return bytes;
}

SortedRow DecodeSortedRow(std::string_view bytes, bool is_session) {
  ByteReader reader(bytes);
  SortedRow row;
  const bool has_window = reader.Read<bool>();
  if (is_session) row.key = reader.ReadString();
  const TimeRange window{ReadOrderedTime(reader), ReadOrderedTime(reader)};
  if (has_window) row.window = window;
  if (!is_session) row.key = reader.ReadString();
  row.payload = reader.ReadString();
  row.attributes = reader.ReadString();
  row.side = reader.Read<uint8_t>();
  return row;
}

class SinkComparer {
 public:
  SinkComparer(const SinkLayout& layout, const ComparisonScope& scope, const std::function<void(RowGroup)>& consume,
               SinkTotals& totals)
      : layout_(layout), scope_(scope), consume_(consume), decoder_(layout), totals_(totals) {}

  void AddRow(int side, std::string_view payload, std::string_view attributes) {
    SortedRow row{.payload = payload, .attributes = attributes, .side = side};
    const Row values = layout_.lineage.window ? decoder_.Decode(payload) : Row();
    if (!values.empty()) row.window = FindRowWindow(*layout_.lineage.window, values);
    std::string key;
    if (row.window) {
      ByteWriter writer(key);
      WriteValue({SelectColumns(values, layout_.lineage.key_columns)}, writer);
      first_ends_[side] = std::min(first_ends_[side], row.window->end);
      last_ends_[side] = std::max(last_ends_[side], row.window->end);
    }
    row.key = key;
    sorter_.Add(EncodeSortedRow(row, layout_.HasSessions()));
  }

  void Finish() {
    std::move(sorter_).Finish(
        [&](std::string_view bytes) { AddToGroup(DecodeSortedRow(bytes, layout_.HasSessions())); });
    FinishGroup();
  }

 private:
  int64_t GetMaxCompleteEnd() const {
    if (scope_.includes_all_windows) return scope_.until.value_or(kMaxWatermark);
    // Each side's last window may be partly visible.
    const auto get_previous_end = [&](int side) { return std::max(last_ends_[side], kMinWatermark + 1) - 1; };
    if (scope_.lockstep_watermark) {
      const int64_t watermark = *scope_.lockstep_watermark;
      const bool is_finite = watermark != kMinWatermark && watermark != kMaxWatermark;
      const int64_t end = is_finite ? layout_.lineage.window->spec.time_zone.ToLocalTime(watermark) + 1 : watermark;
      return std::min(end, scope_.until.value_or(get_previous_end(kFlinkSide)));
    }
    return scope_.until.value_or(std::min(get_previous_end(kFlinkSide), get_previous_end(kLockstepSide)));
  }

  bool IsInScope(const TimeRange& window) const {
    if (window.start < scope_.from.value_or(kMinWatermark) || window.end > GetMaxCompleteEnd()) return false;
    if (scope_.includes_all_windows) return true;
    if (!scope_.from && first_ends_[0] != first_ends_[1] && window.start < std::ranges::max(first_ends_)) return false;
    return !scope_.lockstep_watermark ||
           layout_.lineage.window->spec.GetFireTime(window.end) <= *scope_.lockstep_watermark;
  }

  bool ContinuesGroup(const SortedRow& row) const {
    if (row.key != group_key_ || row.window.has_value() != group_.window.has_value()) return false;
    if (row.payload == last_payload_) return true;
    if (!row.window || group_.rows[0].size() + group_.rows[1].size() >= kMaxGroupRowCount) return false;
    if (layout_.HasSessions()) return row.window->start <= group_.window->end;
    return row.window->start == group_.window->start && row.window->end == group_.window->end;
  }

  void AddToGroup(const SortedRow& row) {
    if (!ContinuesGroup(row)) {
      FinishGroup();
      group_ = {.window = row.window};
      group_key_ = row.key;
    }
    if (row.window) group_.window->end = std::max(group_.window->end, row.window->end);
    if (row.payload != last_payload_ || row.attributes != last_attributes_) unpaired_count_ = 0;
    last_payload_ = row.payload;
    last_attributes_ = row.attributes;
    // Lockstep's copies of a payload come first.
    const bool is_shared = row.side == kFlinkSide && unpaired_count_ > 0;
    if (is_shared) group_.rows[kLockstepSide].end()[-unpaired_count_--].is_shared = true;
    if (row.side == kLockstepSide) ++unpaired_count_;
    group_.rows[row.side].push_back({.payload = last_payload_, .attributes = last_attributes_, .is_shared = is_shared});
  }

  void FinishGroup() {
    const bool is_in_scope = !group_.window || IsInScope(*group_.window);
    bool is_equal = true;
    for (const int side : {kLockstepSide, kFlinkSide}) {
      (is_in_scope ? totals_.compared_row_counts : totals_.skipped_row_counts)[side] += std::ssize(group_.rows[side]);
      is_equal &= std::ranges::all_of(group_.rows[side], &SinkRow::is_shared);
    }
    if (is_in_scope && group_.window) {
      const TimeRange range = totals_.compared_range.value_or(*group_.window);
      totals_.compared_range = {std::min(range.start, group_.window->start), std::max(range.end, group_.window->end)};
    }
    if (!is_in_scope || is_equal) return;
    if (group_.window) {
      group_.max_complete_end = GetMaxCompleteEnd();
      ByteReader reader(group_key_);
      group_.key = ReadValue(reader).Get<Row>();
      for (std::vector<SinkRow>& rows : group_.rows) {
        for (SinkRow& row : rows) row.values = decoder_.Decode(row.payload);
      }
    }
    consume_(std::move(group_));
  }

  const SinkLayout& layout_;
  const ComparisonScope& scope_;
  const std::function<void(RowGroup)>& consume_;
  PayloadDecoder decoder_;
  RecordSorter sorter_{kSortBytes};
  std::array<int64_t, 2> first_ends_ = {kMaxWatermark, kMaxWatermark};
  std::array<int64_t, 2> last_ends_ = {kMinWatermark, kMinWatermark};
  RowGroup group_;
  std::string group_key_;
  std::string last_payload_;
  std::string last_attributes_;
  int64_t unpaired_count_ = 0;  // Lockstep's copies of `last_payload_` that Flink's have not matched.
  SinkTotals& totals_;
};

}  // namespace

std::optional<TimeRange> FindRowWindow(const OutputWindowColumns& columns, const Row& values) {
  const auto read_time = [&](int column) -> std::optional<int64_t> {
    if (column < 0 || values.empty() || values[column].IsNull()) return std::nullopt;
    return values[column].Get<Timestamp>().millis;
  };
  const WindowSpec& spec = columns.spec;
  const std::optional<int64_t> start = read_time(columns.start_column);
  std::optional<int64_t> end = read_time(columns.end_column);
  if (const std::optional<int64_t> time = read_time(columns.time_column); time && !end) {
    end = GetLocalTime(spec, values[columns.time_column]) + 1;
  }
  if (start) return TimeRange{*start, end.value_or(*start + spec.size)};
  if (!end) return std::nullopt;
  return TimeRange{spec.kind == WindowKind::kCumulate ? AlignDown(*end - 1, spec.size, spec.offset) : *end - spec.size,
                   *end};
}

SinkLayout DescribeSink(const LogicalPlan& plan, const TablePtr& table) {
  SinkLayout layout{.table = table};
  std::vector<LogicalNodePtr> roots;
  for (int index = 0; index < std::ssize(plan.queries); ++index) {
    if (plan.queries[index].sink != table) continue;
    layout.query_indexes.push_back(index);
    roots.push_back(plan.queries[index].root);
  }
  layout.root = roots.size() == 1 ? roots[0] : std::make_shared<LogicalNode>(UnionNode(), roots, roots[0]->schema);
  layout.payload = DescribeSinkPayload(*table);
  if (IsPartitioned(*table)) {
    throw PlanError("the partitioned sink `{}` cannot be compared by window or key; select other sinks with --sink",
                    table->name);
  }
  if (HasContainerPayloads(*table)) {
    throw PlanError("the Avro files of sink `{}` cannot be compared by row; select other sinks with --sink",
                    table->name);
  }
  layout.lineage = TraceLineage(layout.root, layout.payload.column_indexes);
  return layout;
}

PayloadDecoder::PayloadDecoder(const SinkLayout& layout, bool accepts_earlier_columns)
    : layout_(layout), readback_(CreateReadbackFormat(*layout.table, accepts_earlier_columns)) {
  decoder_ =
      readback_.format->CreateDecoder(ListColumnPaths(layout.payload.column_indexes.size()), {DecodeMode::kPlain});
}

Row PayloadDecoder::Decode(std::string_view payload) {
  padded_payload_.assign(payload).append(Record::kPadding, '\0');
  const Record record{.payload = {padded_payload_.data(), payload.size()}};
  const Batch rows = decoder_->Decode({&record, 1}).rows;
  if (rows.row_count != 1) return {};
  Row fields = rows.GetRow(0);
  Row values(layout_.root->schema.size());
  for (size_t index = 0; index < fields.size(); ++index) {
    const int column = layout_.payload.column_indexes[index];
    const bool is_empty_string = readback_.reads_empty_string_as_null && fields[index].IsNull() &&
                                 layout_.root->schema[column].type.kind == TypeKind::kString;
    values[column] = is_empty_string ? Value{std::string()} : std::move(fields[index]);
  }
  return values;
}

WindowEndFinder CreateWindowEndFinder(SinkLayout layout) {
  const auto shared_layout = std::make_shared<SinkLayout>(std::move(layout));
  return [shared_layout, decoder = std::make_shared<PayloadDecoder>(*shared_layout)](std::string_view payload) {
    const std::optional<OutputWindowColumns>& columns = shared_layout->lineage.window;
    const std::optional<TimeRange> window = columns ? FindRowWindow(*columns, decoder->Decode(payload)) : std::nullopt;
    return window ? std::optional(window->end) : std::nullopt;
  };
}

std::function<bool(std::string_view payload)> CreateForeignRowTest(const LogicalPlan& plan, const TablePtr& table) {
  const WindowEndBounds bounds = plan.window_end_bounds;
  if (bounds == WindowEndBounds{} || HasContainerPayloads(*table) || IsPartitioned(*table)) return nullptr;
  const auto layout = std::make_shared<SinkLayout>(DescribeSink(plan, table));
  if (!layout->lineage.window) return nullptr;
  return [bounds, layout, decoder = std::make_shared<PayloadDecoder>(*layout)](std::string_view payload) {
    const std::optional<TimeRange> window = FindRowWindow(*layout->lineage.window, decoder->Decode(payload));
    const int64_t max_truncation_ms = layout->HasSessions() ? layout->lineage.window->end_unit_ms - 1 : 0;
    return window && (window->end <= bounds.after || window->end + max_truncation_ms > bounds.until);
  };
}

void CompareSinkRows(const SinkLayout& layout, const std::array<AttributedRowScanner, 2>& scanners,
                     const ComparisonScope& scope, const std::function<void(RowGroup)>& consume, SinkTotals& totals) {
  SinkComparer comparer(layout, scope, consume, totals);
  for (const int side : {kLockstepSide, kFlinkSide}) {
    scanners[side](std::bind_front(&SinkComparer::AddRow, &comparer, side));
  }
  comparer.Finish();
}

}  // namespace lockstep
