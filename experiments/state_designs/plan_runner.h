#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "runtime/execution/shard.h"
#include "runtime/input/table_decoder.h"

namespace lockstep {

double GetProcessCpuSeconds();

// Independent of the order of rows.
struct RowDigest {
  void AddRow(const Row& row);
  bool operator==(const RowDigest& other) const = default;

  uint64_t row_count = 0;
  uint64_t hash_sum = 0;
};

// Runs a job over one table of one partition on the calling thread, with one shard for each operator.
class PlanRunner {
 public:
  PlanRunner(const std::string& sql, size_t memory_limit);

  // Returns the next rows in canonical order, or std::nullopt at the end.
  std::optional<Batch> ReadRows();

  // With `is_ahead` the rows are above the cut: they wait in front of each operator that needs them in order.
  void ProcessRows(const Batch& rows, bool is_ahead);

  // Emits every result that is due at `watermark`.
  void AdvanceTo(int64_t watermark);

  int64_t source_watermark() const { return source_watermark_; }
  const RowDigest& digest() const { return digest_; }
  size_t peak_bytes() const { return peak_bytes_; }  // Of state and waiting rows.
  size_t spilled_bytes() const { return memory_->written_bytes; }
  // The CPU time of generating the input and of the digest, which is not the engine's.
  double harness_seconds() const { return harness_seconds_; }
  double decode_seconds() const { return decode_seconds_; }

 private:
  class Output;

  void Route(StreamId stream, const Batch& rows);
  bool RunEpoch(bool is_ahead);
  bool RunOperator(int node_index, bool is_ahead);
  int64_t GetWatermark(StreamId stream) const;
  void RecordPeakBytes();

  PhysicalPlan plan_;
  std::shared_ptr<StateMemory> memory_;
  std::unique_ptr<SourceSession> session_;
  std::unique_ptr<PartitionReader> reader_;
  std::unique_ptr<TableDecoder> decoder_;
  std::map<int, std::unique_ptr<Shard>> shards_;                       // By node index.
  std::map<std::pair<int, size_t>, std::vector<Batch>> waiting_rows_;  // By node index and input index.
  int64_t source_watermark_ = kMinWatermark;
  int64_t cut_watermark_ = kMinWatermark;
  RowDigest digest_;
  size_t peak_bytes_ = 0;
  double harness_seconds_ = 0;
  double decode_seconds_ = 0;
};

}  // namespace lockstep
