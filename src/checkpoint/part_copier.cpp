#include "checkpoint/part_copier.h"

#include <algorithm>

#include "checkpoint/manifest.h"
#include "checkpoint/store_layout.h"
#include "checkpoint/stored_message.h"
#include "checkpoint/stored_state.h"

namespace lockstep {

void PartCopier::CopyParts(proto::Manifest& manifest) {
  referenced_keys_.clear();
  planned_copies_.clear();
  for (proto::PartReference& part : *manifest.mutable_parts()) PlanPart(part, /*is_state=*/true);
  for (proto::PendingCheckpoint& pending : *manifest.mutable_pending()) {
    for (proto::PartReference& part : *pending.mutable_parts()) PlanPart(part, /*is_state=*/false);
  }
  std::erase_if(buffered_copies_, [&](const auto& entry) { return !referenced_keys_.contains(entry.first); });
  buffered_byte_count_ = 0;
  for (const auto& [key, bytes] : buffered_copies_) buffered_byte_count_ += bytes.size();

  std::vector<std::string> source_keys;
  source_keys.reserve(planned_copies_.size());
  for (const auto& [key, copies] : planned_copies_) source_keys.push_back(key);
  std::ranges::stable_sort(source_keys, std::greater(), ParsePartCheckpointId);
  std::string missing_key;
  for (const std::string& key : source_keys) {
    if (!ReadObject(planned_copies_.at(key))) missing_key = key;
    if (buffered_byte_count_ > buffer_bytes_) WriteBufferedCopies();
  }
  if (!missing_key.empty()) ThrowMissingObject(missing_key);
  WriteBufferedCopies();
}

// A manifest refers to a part once for its state, and again while its output is pending.
void PartCopier::PlanPart(proto::PartReference& part, bool is_state) {
  proto::PartIndex index = ReadPartIndex(source_, part);
  is_state ? index.clear_outputs() : index.clear_shards();
  index.clear_object_shares();
  const auto plan_copy = [&](proto::Extent& extent) {
    const proto::Extent source = extent;
    if (RenameExtent(part.shard_index(), extent)) planned_copies_[source.key()].push_back({source, extent.key()});
  };
  ForEachStateExtent(index, plan_copy);
  for (proto::StagedOutput& output : *index.mutable_outputs())
    std::ranges::for_each(*output.mutable_segments(), plan_copy);
  std::string bytes = index.SerializeAsString();
  part.mutable_index()->set_size(bytes.size());
  part.mutable_index()->set_checksum(ComputeChecksum(bytes));
  if (RenameExtent(part.shard_index(), *part.mutable_index())) buffered_copies_[part.index().key()] = std::move(bytes);
}

bool PartCopier::RenameExtent(uint32_t shard_index, proto::Extent& extent) {
  const std::string key = GetPartKey(job_id_, static_cast<int>(shard_index), 0, extent.size(), extent.checksum());
  extent.set_key(key);
  extent.set_offset(0);
  return referenced_keys_.insert(key).second && !written_keys_.contains(key) && !buffered_copies_.contains(key);
}

bool PartCopier::ReadObject(const std::vector<Copy>& copies) {
  std::vector<proto::Extent> extents(copies.size());
  std::ranges::transform(copies, extents.begin(), &Copy::source);
  return ReadExtents(source_, extents, [&](size_t index, std::string_view bytes) {
    buffered_copies_[copies[index].destination_key] = bytes;
    buffered_byte_count_ += bytes.size();
  });
}

void PartCopier::WriteBufferedCopies() {
  for (const auto& [key, bytes] : std::exchange(buffered_copies_, {})) {
    CreateObject(destination_, key, bytes);
    written_keys_.insert(key);
  }
  buffered_byte_count_ = 0;
}

void PartCopier::DeleteUnreferencedCopies() {
  for (const std::string& key : written_keys_) {
    if (!referenced_keys_.contains(key)) destination_.Delete(key);
  }
}

}  // namespace lockstep
