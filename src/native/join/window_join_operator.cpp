#include "native/join/window_join_operator.h"

#include <algorithm>
#include <limits>

#include "native/join/hash_join.h"
#include "native/join/version1_window_progress.h"
#include "state/key_hash.h"

namespace lockstep {
namespace {

// Shares of the buffer manager's capacity.
constexpr size_t kChunkDivisor = 16;
constexpr size_t kMinPageDivisor = 1024;
constexpr size_t kMaxMinPageSize = 64 << 10;

// Each level of partitioning uses 8 hash bits below those of the key group.
constexpr size_t kMaxPartitionCount = 64;
constexpr int kMaxPartitionLevel = 3;

// Only stores rows until the window fires. If its smaller side is then too large to load, it is partitioned by key.
class JoinBuffer final : public WindowBuffer {
 public:
  JoinBuffer(const WindowJoinProgram& program, const FiringWindow& window, PageAllocator& pages)
      : program_(program), window_(window), pages_(pages) {
    partitions_.push_back({CreateInputs()});
  }

  void AddRows(size_t input_index, const Batch& input, std::span<const uint32_t> rows) override {
    partitions_.front().inputs[input_index].Append(input.columns, rows);
  }

  size_t EmitRows(size_t row_budget, OperatorOutput& output) override {
    if (!join_ && parts_.empty()) StartNextPartition();
    if (!join_) return PartitionNextBlock();
    const size_t work_count = join_->EmitRows(row_budget, output);
    if (join_->IsFinished()) join_.reset();
    return work_count;
  }

  bool IsFinished() const override { return !join_ && partitions_.empty(); }

  void MoveToPages() override {
    for (Partition& partition : partitions_) {
      for (BlockRows& rows : partition.inputs) rows.MoveToPages(pages_, GetMinPageSize());
    }
    if (join_) join_->MoveToPages(pages_);
  }

  // The rows in `parts_` precede those that are not partitioned yet.
  void Snapshot(const std::string& header_prefix, BlockIdSequence& block_ids, StateWriter& writer) override {
    if (join_) join_->Snapshot(header_prefix, block_ids, writer);
    for (std::vector<Partition>* partitions : {&parts_, &partitions_}) {
      for (Partition& partition : *partitions) {
        for (const size_t side : {kLeftSide, kRightSide})
          partition.inputs[side].Snapshot(header_prefix + static_cast<char>(side), block_ids, writer);
      }
    }
  }

  void Restore(ByteReader& header, const Batch& rows) override {
    const size_t tag = header.Read<uint8_t>();
    if (tag <= kRightSide) {
      return AddRows(
          tag, rows,
          version1_progress_ ? version1_progress_->RestoreKeyRows(tag, rows, *join_) : MakeRowRange(0, rows.row_count));
    }
    if (!join_) join_ = std::make_unique<HashJoin>(program_, window_, CreateInputs(), GetChunkSize());
    if (tag == Version1WindowProgress::kTag) {
      version1_progress_ = std::make_unique<Version1WindowProgress>(program_, rows);
    } else {
      join_->RestoreRows(header.Read<HashJoin::Cursor>(), tag != HashJoin::kNumberedRowsTag, rows);
    }
  }

  OperatorMetrics GetMetrics() const override {
    OperatorMetrics metrics = join_ ? join_->GetMetrics() : OperatorMetrics{};
    for (const std::vector<Partition>* partitions : {&parts_, &partitions_}) {
      for (const Partition& partition : *partitions) {
        for (const BlockRows& rows : partition.inputs) metrics += rows.metrics();
      }
    }
    return metrics;
  }

 private:
  // All rows of some keys.
  struct Partition {
    JoinInputs inputs;
    int level = 0;
  };

  JoinInputs CreateInputs() const {
    return {BlockRows(program_.inputs[kLeftSide].stored_types()),
            BlockRows(program_.inputs[kRightSide].stored_types())};
  }

  size_t GetChunkSize() const { return pages_.manager()->capacity() / kChunkDivisor + 1; }
  size_t GetMinPageSize() const { return std::min(pages_.manager()->capacity() / kMinPageDivisor, kMaxMinPageSize); }

  size_t GetBuildSize(const Partition& partition) const {
    return partition.inputs[HashJoin::ChooseBuildSide(program_, partition.inputs)].metrics().state_bytes;
  }

  // Partitioning writes and reads both sides, so it costs more than streaming one side past a few chunks.
  void StartNextPartition() {
    constexpr size_t kMaxChunkCount = 3;
    Partition& partition = partitions_.back();
    const bool is_paged =
        std::ranges::any_of(partition.inputs, [](const auto& rows) { return rows.metrics().page_bytes != 0; });
    const size_t chunk_count = GetBuildSize(partition) / GetChunkSize() + 1;
    if (is_paged && chunk_count > kMaxChunkCount && partition.level < kMaxPartitionLevel) {
      parts_.assign(std::min(chunk_count * 5 / 4, kMaxPartitionCount), {CreateInputs(), partition.level + 1});
      return;
    }
    join_ = std::make_unique<HashJoin>(program_, window_, std::move(partition.inputs),
                                       is_paged ? GetChunkSize() : std::numeric_limits<size_t>::max());
    partitions_.pop_back();
  }

  size_t PartitionNextBlock() {
    Partition& source = partitions_.back();
    const size_t side = source.inputs[kLeftSide].block_count() != 0 ? kLeftSide : kRightSide;
    const Batch rows = source.inputs[side].TakeFirstBlock();
    const bool is_last_block = source.inputs[side].block_count() == 0;
    std::vector<uint64_t> hashes(rows.row_count);
    HashKeys(program_.inputs[side].SelectKeys(rows).columns, hashes);
    std::vector<std::vector<uint32_t>> part_rows(parts_.size());
    for (uint32_t row = 0; row < rows.row_count; ++row) {
      const uint8_t hash_byte = hashes[row] >> (56 - kKeyGroupBits - 8 * source.level);
      part_rows[hash_byte * parts_.size() >> 8].push_back(row);
    }
    for (size_t index = 0; index < parts_.size(); ++index) {
      parts_[index].inputs[side].Append(rows.columns, part_rows[index]);
      parts_[index].inputs[side].MoveToPages(pages_, is_last_block ? 0 : 2 * GetChunkSize() / parts_.size());
    }
    if (is_last_block && source.inputs[kRightSide].block_count() == 0) FinishPartitioning();
    return rows.row_count;
  }

  // A part with most of the rows has a hot key, which further partitioning would not divide.
  void FinishPartitioning() {
    size_t total_size = 0;
    for (const Partition& part : parts_) total_size += GetBuildSize(part);
    partitions_.pop_back();
    for (Partition& part : std::exchange(parts_, {})) {
      if (GetBuildSize(part) > total_size / 2) part.level = kMaxPartitionLevel;
      if (part.inputs[kLeftSide].block_count() + part.inputs[kRightSide].block_count() != 0)
        partitions_.push_back(std::move(part));
    }
  }

  const WindowJoinProgram& program_;
  FiringWindow window_;
  PageAllocator& pages_;
  std::vector<Partition> partitions_;  // They are joined from the last.
  std::vector<Partition> parts_;       // Of the last partition, while it is being divided.
  std::unique_ptr<HashJoin> join_;
  std::unique_ptr<Version1WindowProgress> version1_progress_;
};

}  // namespace

std::unique_ptr<Operator> CreateWindowJoinOperator(const std::shared_ptr<const WindowJoinProgram>& program,
                                                   const std::shared_ptr<PageAllocator>& pages) {
  const auto create_buffer = [program, pages](const FiringWindow& window) {
    return std::make_unique<JoinBuffer>(*program, window, *pages);
  };
  return CreateWindowBufferOperator(program->inputs, create_buffer, pages);
}

}  // namespace lockstep
