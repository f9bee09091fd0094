#include "checkpoint/part_writer.h"

#define XXH_STATIC_LINKING_ONLY
#include <xxhash.h>

#include <algorithm>

#include "checkpoint/audit_trail.h"
#include "checkpoint/store_layout.h"
#include "common/error.h"

namespace lockstep {
namespace {

// A publisher holds one segment in memory at a time.
constexpr size_t kMaxSegmentBytes = size_t{4} << 20;
// Other nodes fetch the object with the runs and the index whole, so it should hold little state.
constexpr size_t kMaxBytesBeforeRuns = size_t{256} << 10;

}  // namespace

PartWriter::PartWriter(std::shared_ptr<ObjectStore> store, std::string job_id, int shard_index, uint64_t attempt_id,
                       size_t max_object_bytes, std::unique_ptr<UploadQueue> uploads)
    : store_(std::move(store)),
      job_id_(std::move(job_id)),
      shard_index_(shard_index),
      attempt_id_(attempt_id),
      max_object_bytes_(max_object_bytes),
      uploads_(std::move(uploads)) {}

void PartWriter::WriteOutput(uint64_t checkpoint_id, OutputBuffers output) {
  AppendPieces(checkpoint_id, std::move(output.pieces));
  AppendRuns(checkpoint_id, std::move(output.runs));
  FlushObject();
}

SavedPart PartWriter::WriteSnapshot(NodeSnapshot& snapshot, OutputBuffers output) {
  const uint64_t checkpoint_id = snapshot.checkpoint_id;
  if (!snapshot.overrides.empty())
    output.pieces[kOverrideDestination].push_back(EncodeOverrides(snapshot.overrides, checkpoint_id));
  AppendPieces(checkpoint_id, std::move(output.pieces));

  SavedPart part;
  // No restore reads the state of a job that has ended.
  if (!snapshot.is_final) AppendShards(snapshot, part.index);
  if (!output.runs.empty() && open_size_ > kMaxBytesBeforeRuns) FlushObject();
  AppendRuns(checkpoint_id, std::move(output.runs));
  for (auto& [destination, staged] : outputs_[checkpoint_id]) *part.index.add_outputs() = std::move(staged);
  outputs_.erase(checkpoint_id);

  std::string index_bytes = part.index.SerializeAsString();
  *part.reference.mutable_index() = AppendExtent(checkpoint_id, {&index_bytes, 1});
  FlushObject(/*is_last_of_part=*/true);
  if (uploads_ != nullptr) uploads_->WaitForUploads();

  KeyGroupRange key_groups{kKeyGroupCount, 0};
  for (const proto::Shard& shard : part.index.shards()) {
    key_groups = {std::min(key_groups.begin, shard.key_group_begin()), std::max(key_groups.end, shard.key_group_end())};
  }
  part.reference.set_shard_index(shard_index_);
  part.reference.set_key_group_begin(key_groups.begin);
  part.reference.set_key_group_end(key_groups.end);
  MeasureRetention(checkpoint_id, part);
  return part;
}

void PartWriter::AppendRuns(uint64_t checkpoint_id, std::map<int, std::vector<SortedRun>> output) {
  for (auto& [destination, runs] : output) {
    proto::StagedOutput& staged = outputs_[checkpoint_id][destination];
    staged.set_destination(destination);
    for (SortedRun& run : runs) {
      *staged.add_runs() = std::move(run.description);
      for (std::string& segment : run.segments) *staged.add_segments() = AppendExtent(checkpoint_id, {&segment, 1});
    }
  }
}

void PartWriter::AppendPieces(uint64_t checkpoint_id, std::map<int, std::vector<std::string>> output) {
  for (auto& [destination, pieces] : output) {
    proto::StagedOutput& staged = outputs_[checkpoint_id][destination];
    staged.set_destination(destination);
    for (size_t begin = 0; begin < pieces.size();) {
      size_t end = begin + 1;
      size_t size = pieces[begin].size();
      while (end < pieces.size() && size + pieces[end].size() <= kMaxSegmentBytes) size += pieces[end++].size();
      *staged.add_segments() = AppendExtent(checkpoint_id, std::span(pieces).subspan(begin, end - begin));
      begin = end;
    }
  }
}

void PartWriter::AppendShards(NodeSnapshot& snapshot, proto::PartIndex& index) {
  absl::flat_hash_map<uint64_t, proto::Extent> blocks;
  for (ShardState<SnapshotBlock>& state : snapshot.shards) {
    proto::Shard& shard = *index.add_shards();
    shard.set_state_id(state.state_id);
    shard.set_key_group_begin(state.key_groups.begin);
    shard.set_key_group_end(state.key_groups.end);
    shard.set_watermark(state.watermark);
    shard.set_has_due_work(state.has_due_work);
    shard.set_is_spilled_and_not_due(state.is_spilled_and_not_due);
    shard.set_has_shared_log(state.has_shared_log);
    for (SnapshotBlock& block : state.blocks) {
      proto::Extent& extent = *shard.add_blocks();
      if (block.serialize) {
        std::string bytes = std::exchange(block.serialize, nullptr)();
        extent = AppendExtent(snapshot.checkpoint_id, {&bytes, 1});
      } else {
        const auto previous = previous_blocks_.find(block.block_id);
        LOCKSTEP_CHECK(previous != previous_blocks_.end(), "block {} is not in the previous snapshot", block.block_id);
        extent = previous->second;
      }
      blocks[block.block_id] = extent;
    }
  }
  previous_blocks_ = std::move(blocks);
}

proto::Extent PartWriter::AppendExtent(uint64_t checkpoint_id, std::span<std::string> pieces) {
  if (open_size_ >= max_object_bytes_) FlushObject();
  if (open_key_.empty()) {
    open_key_ = GetPartKey(job_id_, shard_index_, attempt_id_, checkpoint_id, object_count_++);
    objects_[open_key_].checkpoint_id = checkpoint_id;
  }
  proto::Extent extent;
  extent.set_key(open_key_);
  extent.set_offset(open_size_);
  XXH3_state_t hash_state;
  XXH3_64bits_reset(&hash_state);
  for (std::string& piece : pieces) {
    XXH3_64bits_update(&hash_state, piece.data(), piece.size());
    open_size_ += piece.size();
    open_pieces_.push_back(std::move(piece));
  }
  extent.set_size(open_size_ - extent.offset());
  extent.set_checksum(XXH3_64bits_digest(&hash_state));
  return extent;
}

void PartWriter::FlushObject(bool is_last_of_part) {
  if (open_size_ > 0) {
    if (uploads_ != nullptr && !is_last_of_part) {
      uploads_->StartUpload(open_key_, std::move(open_pieces_));
    } else {
      // The key is unique to this writer, so an existing object is the result of an earlier request of this call.
      store_->Create(open_key_, std::vector<std::string_view>(open_pieces_.begin(), open_pieces_.end()));
    }
    objects_[open_key_].size = open_size_;
  }
  open_key_.clear();
  open_pieces_.clear();
  open_size_ = 0;
}

void PartWriter::MeasureRetention(uint64_t checkpoint_id, SavedPart& part) {
  part.state_keys.insert(part.reference.index().key());
  uint64_t reused_bytes = 0;
  for (const proto::Shard& shard : part.index.shards()) {
    for (const proto::Extent& block : shard.blocks()) {
      part.state_keys.insert(block.key());
      part.live_state_bytes += block.size();
      if (objects_.at(block.key()).checkpoint_id < checkpoint_id) reused_bytes += block.size();
    }
  }
  std::set<uint64_t> retained_checkpoint_ids;
  std::erase_if(objects_, [&](const auto& item) {
    const auto& [key, object] = item;
    const bool is_referenced = part.state_keys.contains(key);
    if (object.checkpoint_id == checkpoint_id) part.written_bytes += object.size;
    if (object.checkpoint_id < checkpoint_id && is_referenced) {
      part.retained_bytes += object.size;
      retained_checkpoint_ids.insert(object.checkpoint_id);
    }
    return object.checkpoint_id <= checkpoint_id && !is_referenced;
  });
  part.retained_bytes -= std::min(part.retained_bytes, reused_bytes);
  part.retained_checkpoint_count = retained_checkpoint_ids.size();
}

}  // namespace lockstep
