#include "formats/record_decoder.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <numeric>

#include "formats/unpaired_surrogates.h"
#include "plan/surrogate_marker.h"
#include "types/nested_column.h"
#include "types/order_key.h"

namespace lockstep {
namespace {

constexpr int64_t kNoRow = -1;

bool Contains(const FieldPath& outer, const FieldPath& inner) {
  return outer.size() <= inner.size() && std::equal(outer.begin(), outer.end(), inner.begin());
}

// Returns the rows whose position is not kNoRow, by position.
std::vector<uint32_t> SortRows(const Column& positions) {
  const auto* position = positions.data<int64_t>();
  std::vector<uint32_t> rows(positions.size());
  std::iota(rows.begin(), rows.end(), 0);
  std::erase_if(rows, [&](uint32_t row) { return position[row] == kNoRow; });
  const auto get_position = [&](uint32_t row) { return position[row]; };
  if (!std::ranges::is_sorted(rows, {}, get_position)) std::ranges::sort(rows, {}, get_position);
  return rows;
}

}  // namespace

std::string DescribeInvalidValue(std::string_view text, const DataType& type) {
  constexpr size_t kMaxQuotedSize = 64;
  return fmt::format("'{}{}' is not a valid {}", absl::CHexEscape(std::string(text.substr(0, kMaxQuotedSize))),
                     text.size() > kMaxQuotedSize ? "..." : "", type.ToString());
}

void ThrowInvalidValue(std::string_view text, const DataType& type) {
  throw MalformedError("{}", DescribeInvalidValue(text, type));
}

std::vector<FieldPath> ListColumnPaths(size_t column_count) {
  std::vector<FieldPath> paths(column_count);
  for (int index = 0; index < std::ssize(paths); ++index) paths[index] = {index};
  return paths;
}

std::vector<bool> FindUsedColumns(const Schema& schema, const std::vector<FieldPath>& fields) {
  std::vector<bool> is_used(schema.size());
  for (const FieldPath& field : fields) is_used[field.front()] = true;
  return is_used;
}

const DataType& GetFieldType(const Schema& schema, const FieldPath& field) {
  const DataType* type = &schema[field.front()].type;
  for (const int index : std::span(field).subspan(1)) type = &GetChildType(*type, index);
  return *type;
}

const Value& GetFieldValue(const Row& row, std::span<const int> path) {
  static const Value kNull;
  const Value& value = path.front() < std::ssize(row) ? row[path.front()] : kNull;
  return path.size() == 1 || value.IsNull() ? value : GetFieldValue(value.Get<Row>(), path.subspan(1));
}

RecordDecoder::RecordDecoder(const Schema& schema, const std::vector<FieldPath>& fields, bool ignores_parse_errors,
                             std::unique_ptr<RecordParser> parser, const FastPathFactory& create_fast_path,
                             bool decodes_whole_columns)
    : ignores_parse_errors_(ignores_parse_errors), parser_(std::move(parser)) {
  std::vector<FieldPath> paths = fields;
  for (FieldPath& path : paths) path.resize(RemoveSurrogateMarker(path).size());
  std::vector<FieldPath> sorted_fields = paths;
  for (FieldPath& field : sorted_fields) field.resize(decodes_whole_columns ? 1 : field.size());
  std::ranges::sort(sorted_fields);
  for (const FieldPath& field : sorted_fields) {
    if (!decoded_fields_.empty() && Contains(decoded_fields_.back(), field)) continue;
    decoded_fields_.push_back(field);
    decoded_types_.push_back(GetFieldType(schema, field));
  }
  for (const FieldPath& field : paths) {
    const bool keeps_surrogates = field != fields[outputs_.size()];
    const auto outer = std::ranges::upper_bound(decoded_fields_, field) - 1;
    outputs_.push_back({static_cast<size_t>(outer - decoded_fields_.begin()),
                        FieldPath(field.begin() + std::ssize(*outer), field.end()), GetFieldType(schema, field),
                        keeps_surrogates});
  }
  fast_path_ = create_fast_path(decoded_fields_);
}

DecodedRows RecordDecoder::Decode(std::span<const Record> records) {
  std::vector<Column> columns;
  columns.reserve(decoded_types_.size());
  for (const DataType& type : decoded_types_) columns.emplace_back(type, records.size());
  auto positions = std::make_shared<Column>(DataType{TypeKind::kBigInt}, records.size());
  auto* position = positions->mutable_data<int64_t>();
  for (const Record& record : records) *position++ = MakePosition(record.offset);

  DecodedRows decoded;
  has_surrogates_.assign(columns.size(), false);
  RunFastPath(records, columns);
  const std::vector<uint32_t> selected_rows =
      ParseDeclinedRecords(records, columns, *positions, decoded.malformed_records);

  Batch rows{.row_count = positions->size(), .order = {.positions = positions}};
  rows.columns.reserve(columns.size());
  for (Column& column : columns) rows.columns.push_back(std::make_shared<Column>(std::move(column)));
  const bool is_one_row_per_record =
      declined_indexes_.empty() || (rows.row_count == records.size() && selected_rows.size() == records.size());
  if (!is_one_row_per_record) rows = TakeRows(rows, selected_rows);

  decoded.rows = {.row_count = rows.row_count, .order = std::move(rows.order)};
  decoded.rows.columns.reserve(outputs_.size());
  for (const Output& output : outputs_)
    decoded.rows.columns.push_back(ExtractField(rows.columns[output.column_index], output));
  return decoded;
}

void RecordDecoder::RunFastPath(std::span<const Record> records, std::span<Column> columns) {
  declined_indexes_.clear();
  if (!fast_path_) {
    declined_indexes_.resize(records.size());
    std::iota(declined_indexes_.begin(), declined_indexes_.end(), 0);
    return;
  }
  const auto is_tombstone = [](const Record& record) { return record.payload.data() == nullptr; };
  if (std::ranges::none_of(records, is_tombstone)) return fast_path_->Decode(records, columns, declined_indexes_);

  // Every fast path declines an empty payload.
  static constexpr char kPadding[Record::kPadding] = {};
  std::vector<Record> readable_records(records.begin(), records.end());
  std::ranges::replace_if(readable_records, is_tombstone, Record{.payload = {kPadding, kPadding}});
  fast_path_->Decode(readable_records, columns, declined_indexes_);
}

// Fills `parsed_rows_`. Returns false if decoding must stop.
bool RecordDecoder::ParseRecord(const Record& record, std::vector<MalformedRecord>& malformed_records) {
  parsed_rows_.clear();
  using enum MalformedRecord::Kind;
  const auto report_record = [&](MalformedRecord::Kind kind, const char* reason) {
    const NulledValues nulled = parser_->TakeNulledValues();
    if (kind == kNulled && nulled.count == 0) return;
    malformed_records.push_back({.offset = record.offset,
                                 .reason = kind == kNulled ? nulled.first_reason : reason,
                                 .payload = std::string(record.payload),
                                 .kind = kind,
                                 .nulled_value_count = parsed_rows_.empty() ? 0 : nulled.count});
  };
  if (record.payload.data() == nullptr && !parser_->ReadsNullPayloads()) {
    report_record(kSkipped, "it is null");
    return true;
  }
  try {
    parser_->Parse(record.payload, parsed_rows_);
    parsed_rows_.empty() ? report_record(kSkipped, "it holds no row") : report_record(kNulled, "");
  } catch (const TrailingTextError& error) {
    report_record(parsed_rows_.empty() ? kSkipped : kPartial, error.what());
  } catch (const MalformedError& error) {
    if (!ignores_parse_errors_) parsed_rows_.clear();
    report_record(parsed_rows_.empty() ? kMalformed : kPartial, error.what());
    return ignores_parse_errors_;
  }
  return true;
}

// A record's first row goes to the record's own index, and further rows go to the end. Returns the rows in order.
std::vector<uint32_t> RecordDecoder::ParseDeclinedRecords(std::span<const Record> records, std::span<Column> columns,
                                                          Column& positions,
                                                          std::vector<MalformedRecord>& malformed_records) {
  if (declined_indexes_.empty()) return {};
  for (const uint32_t record_index : declined_indexes_) {
    if (!ParseRecord(records[record_index], malformed_records)) {
      std::fill_n(positions.mutable_data<int64_t>() + record_index, records.size() - record_index, kNoRow);
      break;
    }
    if (parsed_rows_.empty()) positions.mutable_data<int64_t>()[record_index] = kNoRow;
    for (size_t row_index = 0; row_index < parsed_rows_.size(); ++row_index) {
      if (row_index > 0) positions.AppendValue({MakePosition(records[record_index].offset, row_index)});
      for (size_t index = 0; index < columns.size(); ++index) {
        const Value& value = GetFieldValue(parsed_rows_[row_index], decoded_fields_[index]);
        if (ContainsSurrogate(value, decoded_types_[index])) has_surrogates_[index] = true;
        row_index == 0 ? columns[index].SetValue(record_index, value) : columns[index].AppendValue(value);
      }
    }
  }
  return SortRows(positions);
}

ColumnPtr RecordDecoder::ExtractField(ColumnPtr source, const Output& output) const {
  const bool replaces_surrogates = has_surrogates_[output.column_index] && !output.keeps_surrogates;
  if (!replaces_surrogates && (fast_path_ || output.path.empty())) {
    for (const int index : output.path) source = SelectChild(*source, index);
    return source;
  }
  auto target = std::make_shared<Column>(output.type, source->size());
  for (size_t row = 0; row < source->size(); ++row) {
    Value value = source->GetValue(row);
    if (replaces_surrogates) ReplaceSurrogates(value, source->type());
    target->SetValue(row, value.IsNull() || output.path.empty() ? value : GetFieldValue(value.Get<Row>(), output.path));
  }
  return target;
}

}  // namespace lockstep
