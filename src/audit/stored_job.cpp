#include "audit/stored_job.h"

#include <fmt/ranges.h>

#include <set>

#include "checkpoint/cluster_log.h"
#include "checkpoint/manifest.h"

namespace lockstep {
namespace {

const proto::JobRecord& SelectJob(const proto::LogEntry& entry, const std::string& name) {
  if (entry.jobs().empty()) throw PlanError("the store holds no job; give the job's --store");
  if (name.empty() && entry.jobs_size() == 1) return entry.jobs(0);
  if (const proto::JobRecord* record = FindJob(entry, name)) return *record;
  std::vector<std::string> names;
  for (const proto::JobRecord& record : entry.jobs()) names.push_back(record.name());
  throw PlanError("--name must be one of the store's jobs: {}", fmt::join(names, ", "));
}

std::vector<StreamId> GetInputStreams(const PhysicalNode& node) {
  if (const auto* transform = std::get_if<TransformStep>(&node.step)) return {transform->input};
  if (const auto* sink = std::get_if<SinkStep>(&node.step)) return sink->inputs;
  std::vector<StreamId> streams;
  if (const auto* step = std::get_if<OperatorStep>(&node.step)) {
    for (const OperatorInput& input : step->inputs) std::ranges::copy(input.streams, std::back_inserter(streams));
  }
  return streams;
}

}  // namespace

StoredJob ReadStoredJob(ObjectStore& store, const std::string& name) {
  while (true) {
    const proto::LogEntry entry = ReadLatestEntry(store);
    const proto::JobRecord& record = SelectJob(entry, name);
    try {
      return {record, ReadManifest(store, record.manifest_key())};
    } catch (const JobError&) {
      // A running job deletes a manifest once it has a later one.
      if (!ReadEntryAfter(store, entry.sequence())) throw;
    }
  }
}

std::vector<const SourceStep*> FindQuerySources(const PhysicalPlan& plan, int query_index) {
  std::vector<const SourceStep*> sources;
  std::set<int> producer_indexes;
  for (auto index = static_cast<int>(plan.nodes.size()) - 1; index >= 0; --index) {
    const PhysicalNode& node = plan.nodes[index];
    const auto* sink = std::get_if<SinkStep>(&node.step);
    if (sink != nullptr ? sink->query_index != query_index : !producer_indexes.contains(index)) continue;
    if (const auto* source = std::get_if<SourceStep>(&node.step)) sources.push_back(source);
    for (const StreamId stream : GetInputStreams(node)) producer_indexes.insert(stream.node_index);
  }
  return sources;
}

}  // namespace lockstep
