#include "runtime/input/table_decoder.h"

#include <algorithm>

namespace lockstep {

TableDecoder::TableDecoder(const SourceStep& step, std::shared_ptr<const Source> source, DecodeMode mode,
                           int worker_count)
    : source_(std::move(source)), mode_(mode), fields_(step.fields), decoders_(worker_count) {
  if (!step.watermark) return;
  ExpressionPtr watermark = step.watermark;
  if (mode == DecodeMode::kScan) {
    const std::vector<int> columns = CollectColumns(*watermark);
    fields_.clear();
    for (const int column : columns) fields_.push_back(step.fields[column]);
    watermark = ReplaceColumns(watermark, [&](const Expression& column) {
      const auto index = std::ranges::find(columns, column.column_index) - columns.begin();
      return MakeColumnReference(static_cast<int>(index), column.type);
    });
  }
  evaluate_watermark_ = CompileColumnEvaluator(watermark);
}

DecodedChunk TableDecoder::Decode(const RecordChunk& chunk, int worker_index) {
  std::unique_ptr<ChunkDecoder>& decoder = decoders_[worker_index];
  if (!decoder) decoder = source_->CreateDecoder(fields_, mode_);
  if (chunk.next_offset > kMaxOffset) {
    throw JobError("offset {} of partition {} exceeds the limit of {}", chunk.next_offset, chunk.partition_index,
                   kMaxOffset);
  }
  DecodedChunk decoded{.resume_token = chunk.resume_token, .end_position = MakePosition(chunk.next_offset)};
  try {
    DecodedRows result = decoder->Decode(chunk);
    decoded.watermarks = ProposeWatermarks(result.rows);
    decoded.rows = std::move(result.rows);
    decoded.rows.order.watermarks = decoded.watermarks;
    decoded.malformed_records = std::move(result.malformed_records);
  } catch (const JobError&) {
    decoded.error = std::current_exception();
  }
  for (const Record& record : chunk.records) decoded.input_byte_count += record.payload.size();
  decoded.byte_size = decoded.rows.ComputeByteSize();
  for (const MalformedRecord& record : decoded.malformed_records) decoded.byte_size += record.payload.size();
  return decoded;
}

std::shared_ptr<Column> TableDecoder::ProposeWatermarks(const Batch& rows) const {
  auto proposals = std::make_shared<Column>(DataType{TypeKind::kBigInt}, rows.row_count);
  int64_t* values = proposals->mutable_data<int64_t>();
  if (!evaluate_watermark_ || rows.row_count == 0) {
    std::fill_n(values, rows.row_count, kMinWatermark);
    return proposals;
  }
  const ColumnPtr timestamps = evaluate_watermark_(rows);
  const auto* elements = timestamps->data<Timestamp>();
  const uint8_t* nulls = timestamps->nulls();
  for (size_t row = 0; row < rows.row_count; ++row) {
    values[row] = nulls != nullptr && nulls[row] != 0 ? kMinWatermark : elements[row].millis;
  }
  return proposals;
}

}  // namespace lockstep
