#pragma once

#include <map>
#include <set>
#include <vector>

#include "checkpoint/checkpoint.pb.h"
#include "physical/physical_plan.h"

// The completeness marker of a filesystem sink also covers the sinks below its directory. These declarations tell which
// markers cover which sinks before and after a change of the job.
namespace lockstep {

// Stores a proto::SinkDirectory in `spec` for each filesystem sink of `plan`.
void RecordSinkDirectories(const PhysicalPlan& plan, proto::JobSpec& spec);

class SinkDirectories {
 public:
  using DirectoryHashes = google::protobuf::RepeatedField<uint64_t>;

  // `spec` and `current` describe the changed job, and `manifest` the saved one. It keeps no reference to them.
  SinkDirectories(const proto::JobSpec& spec, const proto::PlanIdentity& current, const proto::Manifest& manifest);

  // Returns the proto::SinkDirectory::directory_hashes of a sink of the saved job, or none for another connector.
  const DirectoryHashes& GetSavedHashes(const proto::PlanIdentity::Table& saved_sink) const;

  // Returns the hashes of the directories above the current sink with `sink_index` in which the job has had a marker.
  std::vector<uint64_t> ListEnclosingMarkers(int sink_index) const;

  // Whether the marker of the current sink with `sink_index` covers the directory that `query` has written.
  bool CoversQuery(int sink_index, const proto::RemovedQuery& query) const;

 private:
  std::map<int, DirectoryHashes> current_hashes_;  // Both are by table index.
  std::map<int, DirectoryHashes> saved_hashes_;
  std::set<uint64_t> marker_hashes_;
};

}  // namespace lockstep
