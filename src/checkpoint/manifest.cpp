#include "checkpoint/manifest.h"

#include <algorithm>
#include <map>

#include "checkpoint/stored_message.h"
#include "common/error.h"

namespace lockstep {
namespace {

template <typename Message>
bool OverlapsKeyGroups(const Message& message, KeyGroupRange key_groups) {
  return message.key_group_begin() < key_groups.end && key_groups.begin < message.key_group_end();
}

PartitionState DecodePartitionState(const proto::PartitionProgress& progress) {
  PartitionState state{.table_index = progress.table_index(),
                       .partition_index = progress.partition_index(),
                       .is_ordered = progress.is_ordered(),
                       .resume_token = progress.resume_token(),
                       .position = progress.position(),
                       .watermark = progress.watermark(),
                       .is_finished = progress.is_finished(),
                       .row_count = progress.row_count(),
                       .malformed_record_count = progress.malformed_record_count(),
                       .skipped_record_count = progress.skipped_record_count(),
                       .partial_record_count = progress.partial_record_count(),
                       .outlier_count = progress.outlier_count()};
  state.is_watermark_provisional = progress.is_watermark_provisional();
  return state;
}

ShardState<BlockLoader> DecodeShard(const std::shared_ptr<ObjectStore>& store, const proto::Shard& shard) {
  ShardState<BlockLoader> state{.state_id = shard.state_id(),
                                .key_groups = {shard.key_group_begin(), shard.key_group_end()},
                                .watermark = shard.watermark(),
                                .has_due_work = shard.has_due_work()};
  for (const proto::Extent& block : shard.blocks()) {
    state.blocks.emplace_back([store, block] { return ReadExtent(*store, block); });
  }
  return state;
}

}  // namespace

proto::Manifest ReadManifest(ObjectStore& store, const std::string& key) {
  proto::Manifest manifest;
  if (!ReadStoredMessage(store, key, manifest)) {
    throw JobError("store object '{}' is missing, but the log refers to it", key);
  }
  return manifest;
}

proto::PartIndex ReadPartIndex(ObjectStore& store, const proto::PartReference& reference) {
  proto::PartIndex index;
  if (!index.ParseFromString(ReadExtent(store, reference.index()))) {
    throw JobError("store object '{}' is corrupt: its index cannot be parsed", reference.index().key());
  }
  return index;
}

RestoredState LoadRestoredState(const std::shared_ptr<ObjectStore>& store, const proto::Manifest& manifest,
                                KeyGroupRange key_groups) {
  RestoredState state;
  for (const auto& progress : manifest.progress()) state.partitions.push_back(DecodePartitionState(progress));
  for (const proto::PartReference& part : manifest.parts()) {
    if (!OverlapsKeyGroups(part, key_groups)) continue;
    const proto::PartIndex index = ReadPartIndex(*store, part);
    for (const proto::Shard& shard : index.shards()) {
      if (OverlapsKeyGroups(shard, key_groups)) state.shards.push_back(DecodeShard(store, shard));
    }
  }
  return state;
}

proto::PartitionProgress EncodePartitionState(const PartitionState& state) {
  proto::PartitionProgress progress;
  progress.set_table_index(state.table_index);
  progress.set_partition_index(state.partition_index);
  progress.set_is_ordered(state.is_ordered);
  progress.set_resume_token(state.resume_token);
  progress.set_position(state.position);
  progress.set_watermark(state.watermark);
  progress.set_is_watermark_provisional(state.is_watermark_provisional);
  progress.set_is_finished(state.is_finished);
  progress.set_row_count(state.row_count);
  progress.set_malformed_record_count(state.malformed_record_count);
  progress.set_skipped_record_count(state.skipped_record_count);
  progress.set_partial_record_count(state.partial_record_count);
  progress.set_outlier_count(state.outlier_count);
  return progress;
}

std::vector<PartitionInfo> GetPartitions(const proto::Manifest& manifest, int table_index) {
  std::vector<PartitionInfo> partitions;
  const auto table = std::ranges::find(manifest.tables(), table_index, &proto::TablePartitions::table_index);
  if (table == manifest.tables().end()) return partitions;
  for (const proto::Partition& partition : table->partitions()) {
    partitions.push_back({partition.name(), partition.connector_descriptor(), partition.weight()});
  }
  return partitions;
}

void SetPartitions(proto::Manifest& manifest, int table_index, const std::vector<PartitionInfo>& partitions) {
  auto& tables = *manifest.mutable_tables();
  const auto found = std::ranges::find(tables, table_index, &proto::TablePartitions::table_index);
  proto::TablePartitions& table = found == tables.end() ? *tables.Add() : *found;
  table.set_table_index(table_index);
  table.clear_partitions();
  for (const PartitionInfo& info : partitions) {
    proto::Partition& partition = *table.add_partitions();
    partition.set_name(info.name);
    partition.set_connector_descriptor(info.descriptor);
    partition.set_weight(info.weight);
  }
}

std::vector<int64_t> GetResumeOffsets(const proto::Manifest& manifest, int table_index) {
  std::vector<int64_t> offsets(GetPartitions(manifest, table_index).size(), -1);
  for (const proto::PartitionProgress& progress : manifest.progress()) {
    if (progress.table_index() != table_index) continue;
    int64_t& offset = offsets.at(progress.partition_index());
    // The position after a record's last row still has that record's offset.
    const int64_t next_offset = GetOffset(progress.position() - 1) + 1;
    if (offset < 0 || next_offset < offset) offset = next_offset;
  }
  std::ranges::replace(offsets, -1, 0);
  return offsets;
}

InputCounts CountInput(const proto::Manifest& manifest) {
  std::map<int64_t, InputCounts> partition_counts;
  for (const proto::PartitionProgress& progress : manifest.progress()) {
    InputCounts& counts = partition_counts[MakePartitionId(progress.table_index(), progress.partition_index())];
    counts.row_count = std::max(counts.row_count, progress.row_count());
    counts.malformed_record_count = std::max(counts.malformed_record_count, progress.malformed_record_count());
    counts.skipped_record_count = std::max(counts.skipped_record_count, progress.skipped_record_count());
    counts.partial_record_count = std::max(counts.partial_record_count, progress.partial_record_count());
    counts.outlier_count = std::max(counts.outlier_count, progress.outlier_count());
  }
  InputCounts total;
  for (const auto& [partition_id, counts] : partition_counts) {
    total.row_count += counts.row_count;
    total.malformed_record_count += counts.malformed_record_count;
    total.skipped_record_count += counts.skipped_record_count;
    total.partial_record_count += counts.partial_record_count;
    total.outlier_count += counts.outlier_count;
  }
  return total;
}

}  // namespace lockstep
