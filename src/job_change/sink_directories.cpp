#include "job_change/sink_directories.h"

#include <algorithm>

#include "checkpoint/stored_message.h"
#include "connectors/filesystem/nested_sinks.h"
#include "job_change/sink_change.h"

namespace lockstep {
namespace {

using DirectoryHashes = SinkDirectories::DirectoryHashes;

std::map<int, DirectoryHashes> GroupHashesByTable(const proto::JobSpec& spec) {
  std::map<int, DirectoryHashes> hashes;
  for (const proto::SinkDirectory& directory : spec.sink_directories())
    hashes[directory.table_index()] = directory.directory_hashes();
  return hashes;
}

const DirectoryHashes& GetHashes(const std::map<int, DirectoryHashes>& hashes, int table_index) {
  static const DirectoryHashes kNoHashes;
  const auto entry = hashes.find(table_index);
  return entry == hashes.end() ? kNoHashes : entry->second;
}

}  // namespace

void RecordSinkDirectories(const PhysicalPlan& plan, proto::JobSpec& spec) {
  spec.clear_sink_directories();
  for (const auto& [table_index, sink] : plan.connectors.sinks) {
    const std::string& directory = sink->GetProperties().directory;
    if (directory.empty()) continue;
    proto::SinkDirectory& entry = *spec.add_sink_directories();
    entry.set_table_index(table_index);
    entry.add_directory_hashes(ComputeChecksum(directory));
    for (const std::string& path : ListEnclosingDirectories(directory))
      entry.add_directory_hashes(ComputeChecksum(path));
  }
}

SinkDirectories::SinkDirectories(const proto::JobSpec& spec, const proto::PlanIdentity& current,
                                 const proto::Manifest& manifest)
    : current_hashes_(GroupHashesByTable(spec)), saved_hashes_(GroupHashesByTable(manifest.spec())) {
  // The job may have moved together with its files, and release 0.4.0 stored no hashes.
  for (const auto& table : current.tables()) {
    if (current_hashes_.contains(table.table_index()) && FindSameSink(manifest.identity(), table) != nullptr)
      saved_hashes_[table.table_index()] = current_hashes_.at(table.table_index());
  }
  for (const auto& [table_index, hashes] : saved_hashes_) marker_hashes_.insert(hashes.at(0));
  for (const proto::RemovedQuery& query : manifest.spec().removed_queries()) {
    if (!query.directory_hashes().empty()) marker_hashes_.insert(query.directory_hashes(0));
  }
}

const DirectoryHashes& SinkDirectories::GetSavedHashes(const proto::PlanIdentity::Table& saved_sink) const {
  return GetHashes(saved_hashes_, saved_sink.table_index());
}

std::vector<uint64_t> SinkDirectories::ListEnclosingMarkers(int sink_index) const {
  const DirectoryHashes& hashes = GetHashes(current_hashes_, sink_index);
  std::vector<uint64_t> enclosing_hashes;
  for (int index = 1; index < hashes.size(); ++index) {
    if (marker_hashes_.contains(hashes[index])) enclosing_hashes.push_back(hashes[index]);
  }
  return enclosing_hashes;
}

bool SinkDirectories::CoversQuery(int sink_index, const proto::RemovedQuery& query) const {
  const DirectoryHashes& hashes = GetHashes(current_hashes_, sink_index);
  return !hashes.empty() && std::ranges::count(query.directory_hashes(), hashes[0]) != 0;
}

}  // namespace lockstep
