#include "cluster/handover/predecessor_positions.h"

#include <algorithm>
#include <set>

#include "checkpoint/manifest.h"
#include "checkpoint/plan_identity.h"
#include "checkpoint/stored_plan.h"
#include "connectors/log_partition.h"
#include "connectors/source_offsets.h"

namespace lockstep {
namespace {

using Identity = proto::PlanIdentity;

// A table of the predecessor that the successor's table may continue.
struct Candidate {
  const Identity::Table* table = nullptr;
  std::set<std::string> sink_names;  // Of the queries that read it.
  std::map<std::string, std::vector<PartitionInfo>> partitions_by_topic;
};
using Candidates = std::vector<const Candidate*>;
// By sink of the successor's table: the other tables that the queries of that sink read.
using SiblingNames = std::map<std::string, std::set<std::string>>;

std::vector<Candidate> ListCandidates(const proto::Manifest& predecessor, const SourceOffsets& offsets) {
  const LogicalPlan stored_plan =
      predecessor.spec().plan().empty() ? LogicalPlan() : ReadStoredPlan(predecessor.spec());
  std::vector<Candidate> candidates;
  for (const Identity::Table& table : predecessor.identity().tables()) {
    Candidate candidate{&table};
    for (PartitionInfo& partition : ListRemainingPartitions(predecessor, table.table_index(), offsets))
      candidate.partitions_by_topic[GetTopicKey(partition)].push_back(std::move(partition));
    for (const Identity::Query& query : predecessor.identity().queries()) {
      if (std::ranges::count(query.source_indexes(), table.table_index()) == 0) continue;
      // The other name has a hash of the sink's OPTIONS hint, which can give each run its own path.
      candidate.sink_names.insert(stored_plan.tables.empty() ? query.sink_name()
                                                             : stored_plan.tables[query.sink_index()]->declared_name);
    }
    if (!candidate.partitions_by_topic.empty()) candidates.push_back(std::move(candidate));
  }
  return candidates;
}

// Keeps the candidates that meet `condition`, unless none does.
void PreferCandidates(Candidates& candidates, const auto& condition) {
  if (std::ranges::any_of(candidates, condition)) std::erase_if(candidates, std::not_fn(condition));
}

// Returns the best matches of `table` among `candidates`.
Candidates SelectCandidates(const Candidates& candidates, const Identity::Table& table,
                            const SiblingNames& sibling_names) {
  const auto select_by_table = [&](Candidates selected) {
    PreferCandidates(selected, [&](const Candidate* other) { return other->table->name() == table.name(); });
    PreferCandidates(selected,
                     [&](const Candidate* other) { return other->table->location_hash() == table.location_hash(); });
    return selected;
  };
  Candidates matches;
  for (const auto& [sink_name, table_names] : sibling_names) {
    Candidates sources = candidates;
    std::erase_if(sources, [&](const Candidate* other) {
      // The sink has not moved to this table if it still reads its earlier one.
      return !other->sink_names.contains(sink_name) || table_names.contains(other->table->name());
    });
    std::ranges::copy(select_by_table(std::move(sources)), std::back_inserter(matches));
  }
  return matches.empty() ? select_by_table(candidates) : matches;
}

}  // namespace

std::vector<PartitionInfo> ListRemainingPartitions(const proto::Manifest& predecessor, int table_index,
                                                   const SourceOffsets& offsets) {
  const std::vector<PartitionInfo> partitions = GetPartitions(predecessor, table_index);
  if (!std::ranges::all_of(partitions, IsLogPartition)) return {};
  const std::vector<int64_t> next_offsets = GetResumeOffsets(predecessor, table_index);
  std::vector<const proto::PartitionProgress*> slowest(partitions.size());
  for (const proto::PartitionProgress& progress : predecessor.progress()) {
    if (progress.table_index() != table_index) continue;
    const proto::PartitionProgress*& entry = slowest.at(progress.partition_index());
    if (entry == nullptr || progress.position() < entry->position()) entry = &progress;
  }
  std::vector<PartitionInfo> remaining;
  remaining.reserve(partitions.size());
  for (size_t index = 0; index < partitions.size(); ++index) {
    remaining.push_back(ContinueLogPartition(
        partitions[index], {slowest[index] != nullptr ? slowest[index]->resume_token() : "", next_offsets[index]}));
  }
  return offsets.AdvancePartitions(remaining, next_offsets);
}

RemainingInput MatchRemainingInput(const proto::Manifest& predecessor, const PhysicalPlan& plan, int table_index) {
  const SourceOffsets& offsets = *plan.connectors.sources.at(table_index)->GetOffsets();
  const Identity identity = ComputePlanIdentity(plan);
  const Identity::Table& table = GetTable(identity, table_index);
  SiblingNames sibling_names;
  for (const Query& query : plan.logical_plan.queries) {
    if (ListScannedTables(*query.root).contains(table_index)) sibling_names.try_emplace(query.sink->declared_name);
  }
  for (const Query& query : plan.logical_plan.queries) {
    const auto siblings = sibling_names.find(query.sink->declared_name);
    for (const auto& [other_index, other] : ListScannedTables(*query.root)) {
      if (siblings != sibling_names.end() && other_index != table_index) siblings->second.insert(other->name);
    }
  }
  const std::vector<Candidate> candidates = ListCandidates(predecessor, offsets);
  Candidates same_option_candidates;
  std::map<std::string, Candidates> candidates_by_topic;
  for (const Candidate& candidate : candidates) {
    if (candidate.table->location_hash() == table.location_hash()) same_option_candidates.push_back(&candidate);
    for (const auto& [topic, partitions] : candidate.partitions_by_topic)
      candidates_by_topic[topic].push_back(&candidate);
  }
  RemainingInput input{.has_same_topic_options = !same_option_candidates.empty()};
  same_option_candidates = SelectCandidates(same_option_candidates, table, sibling_names);
  for (const auto& [topic, topic_candidates] : candidates_by_topic) {
    const auto has_topic = [&](const Candidate* other) { return other->partitions_by_topic.contains(topic); };
    if (input.has_same_topic_options && std::ranges::none_of(same_option_candidates, has_topic)) continue;
    const Candidates matches = SelectCandidates(topic_candidates, table, sibling_names);
    const std::vector<PartitionInfo>& partitions = matches.front()->partitions_by_topic.at(topic);
    std::ranges::copy(partitions, std::back_inserter(input.partitions));
    for (const Candidate* other : matches) {
      if (offsets.FormatStartOffsets(other->partitions_by_topic.at(topic)) != offsets.FormatStartOffsets(partitions))
        input.conflicting_table_names[topic] = {matches.front()->table->name(), other->table->name()};
    }
  }
  return input;
}

std::vector<PartitionInfo> ListRemainingInput(const TableDefinition& table, const Source& source,
                                              const RemainingInput& input) {
  try {
    return input.has_same_topic_options ? source.ListContinuingPartitions(input.partitions)
                                        : source.ListInheritingPartitions(input.partitions);
  } catch (const JobError& error) {
    throw PlanError(table.location, "{}", error.what());
  }
}

}  // namespace lockstep
