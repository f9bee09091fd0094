#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "checkpoint/checkpoint.pb.h"
#include "store/object_store.h"

namespace lockstep {

// Packs the extents of a checkpoint's parts into objects that are named after their content. A copy that starts again
// with a later checkpoint keeps the blocks that have not changed. Attempt 0 in the names lets a job delete them in due
// course. Calls block, and write from several threads. Not thread-safe.
class PartCopier {
 public:
  // A running job soon deletes most of its newest objects. So these are read first, and up to `buffer_bytes` of them
  // before the first write.
  PartCopier(ObjectStore& source, ObjectStore& destination, std::string storage_id, size_t buffer_bytes)
      : source_(source), destination_(destination), storage_id_(std::move(storage_id)), buffer_bytes_(buffer_bytes) {}

  // Makes `manifest` refer to the copies. If an object is missing, it copies the others and then throws JobError.
  void CopyParts(proto::Manifest& manifest);

  // Deletes the objects that only earlier calls of CopyParts needed.
  void DeleteUnreferencedCopies();

 private:
  struct ContentId {
    uint32_t shard_index = 0;
    uint64_t size = 0;
    uint64_t checksum = 0;

    auto operator<=>(const ContentId& other) const = default;
  };

  struct Part {
    proto::PartReference* reference = nullptr;
    proto::PartIndex index;
  };

  using PlannedCopies = std::map<ContentId, proto::Extent>;
  using Content = std::pair<ContentId, std::string>;

  Part ReadPart(proto::PartReference& reference, bool is_state);
  std::map<std::string, PlannedCopies> PlanCopies(std::vector<Part>& parts);  // By source key.
  bool ReadObject(const PlannedCopies& copies);                               // Returns false if it is missing.
  void WriteBufferedContents();
  void RelocateExtent(uint32_t shard_index, proto::Extent& extent);

  ObjectStore& source_;
  ObjectStore& destination_;
  const std::string storage_id_;
  const size_t buffer_bytes_;
  std::vector<Content> buffered_contents_;
  size_t buffered_byte_count_ = 0;
  std::map<ContentId, std::pair<std::string, uint64_t>> locations_;  // The key and offset of each written copy.
  std::set<std::string> referenced_keys_;
};

}  // namespace lockstep
