#include "physical/shard_group.h"

#include <gtest/gtest.h>

#include "native/row_store.h"
#include "native/sort_key.h"

namespace lockstep {
namespace {

class SnapshotRecorder final : public StateWriter {
 public:
  SnapshotRecorder(const std::map<uint64_t, StateBlock>& previous_blocks, bool allows_reuse)
      : previous_blocks_(previous_blocks), allows_reuse_(allows_reuse) {}

  bool Reuse(uint64_t block_id) override {
    if (!allows_reuse_ || !previous_blocks_.contains(block_id)) return false;
    Add(block_id, previous_blocks_.at(block_id));
    return true;
  }

  void Add(uint64_t block_id, StateBlock block) override {
    EXPECT_TRUE(blocks_by_id.emplace(block_id, block).second) << "block id " << block_id << " is not unique";
    blocks.push_back(std::move(block));
  }

  std::map<uint64_t, StateBlock> blocks_by_id;
  std::vector<StateBlock> blocks;

 private:
  const std::map<uint64_t, StateBlock>& previous_blocks_;
  bool allows_reuse_;
};

Batch SelectKeyGroups(const Batch& batch, const std::vector<int>& key_columns, KeyGroupRange key_groups) {
  if (batch.row_count == 0 || key_columns.empty()) return batch;
  std::vector<uint64_t> hashes(batch.row_count);
  HashKeys(SelectElements(batch.columns, key_columns), hashes);
  std::vector<uint32_t> rows;
  for (uint32_t row = 0; row < batch.row_count; ++row) {
    if (key_groups.Contains(GetKeyGroup(hashes[row]))) rows.push_back(row);
  }
  return rows.empty() ? Batch{} : TakeRows(batch, rows);
}

}  // namespace

ShardGroup::ShardGroup(OperatorFactory create_operator, std::vector<std::vector<int>> key_columns, RandomSource& random)
    : create_operator_(std::move(create_operator)), key_columns_(std::move(key_columns)), random_(random) {
  shards_.push_back({{}, create_operator_()});
}

void ShardGroup::RunEpoch(std::span<const Batch> inputs, int64_t watermark) {
  for (Shard& shard : shards_) {
    std::vector<Batch> shard_inputs;
    shard_inputs.reserve(inputs.size());
    for (size_t index = 0; index < inputs.size(); ++index) {
      shard_inputs.push_back(SelectKeyGroups(inputs[index], key_columns_[index], shard.key_groups));
    }
    promised_watermark_ = shard.output_watermark;
    shard.instance->Process(shard_inputs, *this);
  }
  bool has_due_work = false;
  do {
    has_due_work = false;
    for (Shard& shard : shards_) {
      AdvanceShard(shard, watermark);
      has_due_work |= shard.instance->HasDueWork(watermark);
    }
    if (random_.DrawBoolean(6)) RescaleShards(watermark);
  } while (has_due_work && (watermark == kMaxWatermark || !random_.DrawBoolean(4)));
  for (const Shard& shard : shards_) {
    if (watermark == kMaxWatermark) EXPECT_EQ(shard.output_watermark, kMaxWatermark);
  }
}

void ShardGroup::AdvanceShard(Shard& shard, int64_t watermark) {
  promised_watermark_ = shard.output_watermark;
  shard.instance->Advance(watermark, random_.DrawElement<size_t>({1, 2, 7, 100, 2000}), *this);
  shard.output_watermark = shard.instance->GetOutputWatermark(watermark);
  EXPECT_GE(shard.output_watermark, promised_watermark_);
  EXPECT_LE(shard.output_watermark, watermark);
  if (random_.DrawBoolean(8)) TakeSnapshot(shard);
}

int64_t ShardGroup::GetOutputWatermark() const {
  return std::ranges::min_element(shards_, {}, &Shard::output_watermark)->output_watermark;
}

void ShardGroup::Emit(int output_index, Batch rows) {
  for (size_t row = 0; row < rows.row_count; ++row) {
    if (const ColumnPtr& sort_keys = rows.order.sort_keys) {
      ASSERT_GT(DecodeFireTime(sort_keys->data<StringRef>()[row].view()), promised_watermark_);
    }
    if (rows.order.watermarks) ASSERT_GE(rows.order.watermarks->data<int64_t>()[row], promised_watermark_);
  }
  (output_index == 0 ? output_batches_ : second_output_batches_).push_back(std::move(rows));
}

void ShardGroup::ReportLateRows(int /*output_index*/, const Batch& /*input*/, std::span<const uint32_t> rows,
                                Lateness /*lateness*/) {
  late_row_count_ += rows.size();
}

std::vector<StateBlock> ShardGroup::TakeSnapshot(Shard& shard) {
  SnapshotRecorder recorder(shard.previous_blocks, !random_.DrawBoolean(4));
  shard.instance->Snapshot(recorder);
  shard.previous_blocks = std::move(recorder.blocks_by_id);
  return std::move(recorder.blocks);
}

ShardGroup::Shard ShardGroup::RestoreShard(KeyGroupRange key_groups, const std::vector<StateBlock>& blocks,
                                           int64_t output_watermark) {
  Shard shard{key_groups, create_operator_(), {}, output_watermark};
  const std::vector<uint32_t> leading_columns = MakeRowRange(0, key_columns_.front().size());
  for (const StateBlock& block : blocks) {
    shard.instance->Restore(
        {.header = block.header,
         .rows = SelectKeyGroups(block.rows, {leading_columns.begin(), leading_columns.end()}, key_groups),
         .object = block.object,
         .key_groups = key_groups});
  }
  if (random_.DrawBoolean(4)) TakeSnapshot(shard);
  return shard;
}

void ShardGroup::RescaleShards(int64_t watermark) {
  const auto shard = shards_.begin() + random_.DrawInteger(std::ssize(shards_));
  const auto next_shard = shard + 1;
  std::vector<StateBlock> blocks = TakeSnapshot(*shard);
  const auto [begin, end] = shard->key_groups;
  const int64_t output_watermark = shard->output_watermark;
  if (next_shard != shards_.end() && random_.DrawBoolean() && !shard->instance->HasDueWork(watermark) &&
      !next_shard->instance->HasDueWork(watermark)) {
    std::ranges::copy(TakeSnapshot(*next_shard), std::back_inserter(blocks));
    *shard = RestoreShard({begin, next_shard->key_groups.end}, blocks, output_watermark);
    shards_.erase(next_shard);
  } else if (!key_columns_.front().empty() && shards_.size() < 4) {
    *shard = RestoreShard({begin, (begin + end) / 2}, blocks, output_watermark);
    shards_.insert(next_shard, RestoreShard({(begin + end) / 2, end}, blocks, output_watermark));
  } else {
    *shard = RestoreShard({begin, end}, blocks, output_watermark);
  }
}

}  // namespace lockstep
