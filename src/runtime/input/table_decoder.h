#pragma once

#include <exception>
#include <memory>
#include <string>
#include <vector>

#include "native/expression/column_evaluator.h"
#include "physical/physical_plan.h"

namespace lockstep {

// The rows of one RecordChunk.
struct DecodedChunk {
  Batch rows;
  // Also rows.order.watermarks. It first holds the watermark that each row proposes, or kMinWatermark for none;
  // PartitionBuffer replaces each with the partition's watermark before the row.
  std::shared_ptr<Column> watermarks;
  std::vector<MalformedRecord> malformed_records;
  std::string resume_token;
  int64_t end_position = 0;
  size_t input_byte_count = 0;
  size_t byte_size = 0;
  std::exception_ptr error;  // It is thrown in partition order, so that a job names its first malformed record.
};

// Decodes one table's chunks and evaluates its watermark expression. Each worker may use it with its own index.
class TableDecoder {
 public:
  // Returns the step's fields, or with DecodeMode::kScan only those that the watermark needs.
  TableDecoder(const SourceStep& step, std::shared_ptr<const Source> source, DecodeMode mode, int worker_count);

  DecodedChunk Decode(const RecordChunk& chunk, int worker_index);

 private:
  std::shared_ptr<Column> ProposeWatermarks(const Batch& rows) const;

  std::shared_ptr<const Source> source_;
  DecodeMode mode_;
  std::vector<FieldPath> fields_;
  ColumnEvaluator evaluate_watermark_;
  std::vector<std::unique_ptr<ChunkDecoder>> decoders_;  // By worker index.
};

}  // namespace lockstep
