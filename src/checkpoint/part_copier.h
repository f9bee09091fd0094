#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "checkpoint/checkpoint.pb.h"
#include "store/object_store.h"

namespace lockstep {

// Gives each extent of a checkpoint's parts an object of its own, named after its content. So a copy that starts again
// with a later checkpoint keeps the blocks that have not changed. Attempt 0 in the names lets a job delete them in due
// course. Calls block. Not thread-safe.
class PartCopier {
 public:
  // A running job soon deletes most of its newest objects. So these are read first, and up to `buffer_bytes` of them
  // before the first write.
  PartCopier(ObjectStore& source, ObjectStore& destination, std::string job_id, size_t buffer_bytes)
      : source_(source), destination_(destination), job_id_(std::move(job_id)), buffer_bytes_(buffer_bytes) {}

  // Makes `manifest` refer to the copies. If an object is missing, it copies the others and then throws JobError.
  void CopyParts(proto::Manifest& manifest);

  // Deletes those that only earlier calls of CopyParts needed.
  void DeleteUnreferencedCopies();

 private:
  struct Copy {
    proto::Extent source;
    std::string destination_key;
  };

  void PlanPart(proto::PartReference& part, bool is_state);
  // Returns whether the copy is still missing, and is not planned yet.
  bool RenameExtent(uint32_t shard_index, proto::Extent& extent);
  bool ReadObject(const std::vector<Copy>& copies);  // Returns false if it is missing.
  void WriteBufferedCopies();

  ObjectStore& source_;
  ObjectStore& destination_;
  const std::string job_id_;
  const size_t buffer_bytes_;
  std::map<std::string, std::vector<Copy>> planned_copies_;  // By source key.
  // These have destination keys.
  std::map<std::string, std::string> buffered_copies_;
  std::set<std::string> written_keys_;
  std::set<std::string> referenced_keys_;
  size_t buffered_byte_count_ = 0;
};

}  // namespace lockstep
