#include "reference/driver/table_reader.h"

#include <asio/post.hpp>
#include <asio/thread_pool.hpp>

#include <algorithm>

namespace lockstep {
namespace {

std::optional<int64_t> EvaluateTime(const RowEvaluator& evaluate, const Row& row) {
  if (!evaluate) return std::nullopt;
  const Value value = evaluate(row);
  return value.IsNull() ? std::nullopt : std::optional(value.Get<Timestamp>().millis);
}

}  // namespace

struct TableReader::ThreadPool : asio::thread_pool {
  using thread_pool::thread_pool;
};

int FindOrAppendField(std::vector<FieldPath>& fields, const FieldPath& field) {
  const auto index = static_cast<int>(std::ranges::find(fields, field) - fields.begin());
  if (index == std::ssize(fields)) fields.push_back(field);
  return index;
}

TableReader::TableReader(const TableDefinition& table, const Source& source, std::vector<FieldPath> fields,
                         const RowSample& sample)
    : table_name_(table.name),
      table_index_(table.table_index),
      source_(source),
      fields_(std::move(fields)),
      session_(source.OpenSession(kReferenceSessionBytes)) {
  const auto compile_expression = [&](const ExpressionPtr& expression) {
    return CompileRowEvaluator(ReplaceColumns(expression, [&](const Expression& column) {
      return MakeColumnReference(FindOrAppendField(fields_, {column.column_index}), column.type);
    }));
  };
  if (table.watermark) watermark_ = compile_expression(table.watermark);
  if (table.event_time) event_time_ = compile_expression(table.event_time);
  std::ranges::transform(sample.filters, std::back_inserter(filters_), CompileRowEvaluator);
  if (IsSampled()) threads_ = std::make_unique<ThreadPool>(sample.thread_count);
}

TableReader::~TableReader() = default;

std::optional<int64_t> TableReader::ComputeWatermark(const Row& row) const { return EvaluateTime(watermark_, row); }

std::optional<int64_t> TableReader::ComputeEventTime(const Row& row) const { return EvaluateTime(event_time_, row); }

SampledRows TableReader::DecodeChunk(const RecordChunk& chunk) {
  DecodedRows decoded = DecodeAllRows(chunk);
  SampledRows result{.malformed_record_count = std::ranges::count_if(
                         decoded.malformed_records,
                         [](const MalformedRecord& record) { return record.kind != MalformedRecord::Kind::kNulled; })};
  std::vector<Row> sampled_rows;
  for (size_t index = 0; index < decoded.rows.row_count; ++index) {
    RowEntry& entry = result.entries.emplace_back(decoded.rows.order.positions->data<int64_t>()[index]);
    if (!IsSampled()) continue;
    Row row = decoded.rows.GetRow(index);
    entry = ClassifyRow(row, entry.position);
    if (!entry.is_excluded) sampled_rows.push_back(std::move(row));
  }
  std::vector<DataType> types;
  types.reserve(decoded.rows.columns.size());
  for (const auto& column : decoded.rows.columns) types.push_back(column->type());
  result.rows = IsSampled() ? MakeBatch(types, sampled_rows) : std::move(decoded.rows);
  return result;
}

void TableReader::PostTask(std::function<void()> task) { asio::post(*threads_, std::move(task)); }

DecodedRows TableReader::DecodeAllRows(const RecordChunk& chunk) {
  std::unique_lock lock(mutex_);
  if (idle_decoders_.empty()) idle_decoders_.push_back(source_.CreateDecoder(fields_, {DecodeMode::kPlain}));
  std::unique_ptr<ChunkDecoder> decoder = std::move(idle_decoders_.back());
  idle_decoders_.pop_back();
  lock.unlock();
  DecodedRows decoded;
  try {
    decoded = decoder->Decode(chunk);
  } catch (const JobError& error) {
    throw DecodingError(table_index_, error);
  }
  lock.lock();
  idle_decoders_.push_back(std::move(decoder));
  return decoded;
}

RowEntry TableReader::ClassifyRow(const Row& row, int64_t position) const {
  try {
    if (std::ranges::any_of(filters_, [&](const RowEvaluator& filter) { return filter(row).Get<bool>(); }))
      return {position};
    return {.position = position, .is_excluded = true, .excluded_watermark = ComputeWatermark(row)};
  } catch (const JobError&) {
    return {position};  // The queries decide whether the row fails them: an earlier filter may remove it.
  }
}

}  // namespace lockstep
