#pragma once

#include <map>
#include <memory>
#include <span>
#include <vector>

#include "native/operator.h"
#include "physical/random_rows.h"
#include "state/key_hash.h"

namespace lockstep {

// Runs the shards of one operator with random row budgets, snapshots, splits and merges, and checks the contract of
// Operator on the way.
class ShardGroup : private OperatorOutput {
 public:
  // `key_columns` is by input. If they are empty, there is one shard.
  ShardGroup(OperatorFactory create_operator, std::vector<std::vector<int>> key_columns, RandomSource& random);

  // At kMaxWatermark it emits everything, and otherwise a random part of what is due.
  void RunEpoch(std::span<const Batch> inputs, int64_t watermark);

  const std::vector<Batch>& output_batches() const { return output_batches_; }
  // Returns and forgets the batches of the second output.
  std::vector<Batch> TakeSecondOutput() { return std::exchange(second_output_batches_, {}); }
  int64_t GetOutputWatermark() const;
  size_t late_row_count() const { return late_row_count_; }

 private:
  struct Shard {
    KeyGroupRange key_groups;
    std::unique_ptr<Operator> instance;
    std::map<uint64_t, StateBlock> previous_blocks;
    int64_t output_watermark = kMinWatermark;
  };

  void Emit(int output_index, Batch rows) override;
  void ReportLateRows(int output_index, const Batch& input, std::span<const uint32_t> rows,
                      Lateness /*lateness*/) override;

  void AdvanceShard(Shard& shard, int64_t watermark);
  std::vector<StateBlock> TakeSnapshot(Shard& shard);
  Shard RestoreShard(KeyGroupRange key_groups, const std::vector<StateBlock>& blocks, int64_t output_watermark);
  void RescaleShards(int64_t watermark);

  OperatorFactory create_operator_;
  std::vector<std::vector<int>> key_columns_;
  RandomSource& random_;
  std::vector<Shard> shards_;
  int64_t promised_watermark_ = kMinWatermark;  // Of the shard that is running.
  std::vector<Batch> output_batches_;
  std::vector<Batch> second_output_batches_;
  size_t late_row_count_ = 0;
};

}  // namespace lockstep
