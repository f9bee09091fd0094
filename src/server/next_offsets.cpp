#include "server/next_offsets.h"

#include <algorithm>
#include <map>
#include <optional>
#include <set>

#include "checkpoint/manifest.h"
#include "connectors/log_partition.h"
#include "connectors/source_offsets.h"

namespace lockstep {
namespace {

using Json = nlohmann::json;
using Positions = std::vector<int64_t>;  // By partition index.

// Returns the least positions of the table's pipelines that have `is_ordered`, or of all.
Positions ListPositions(const proto::Manifest& manifest, int table_index, std::optional<bool> is_ordered) {
  Positions positions(GetPartitions(manifest, table_index).size(), INT64_MAX);
  for (const proto::PartitionProgress& progress : manifest.progress()) {
    if (progress.table_index() != table_index || (is_ordered && progress.is_ordered() != *is_ordered)) continue;
    int64_t& position = positions.at(progress.partition_index());
    position = std::min(position, progress.position());
  }
  std::ranges::replace(positions, INT64_MAX, 0);
  return positions;
}

// Returns the sinks of the table's stateless queries by their positions. Those differ from the stateful queries'.
std::map<Positions, std::set<std::string>> GroupStatelessSinks(const proto::Manifest& manifest, int table_index) {
  std::map<Positions, std::set<std::string>> sink_names;
  for (const proto::PlanIdentity::Query& query : manifest.identity().queries()) {
    if (std::ranges::count(query.source_indexes(), table_index) == 0) continue;
    const bool is_ordered = std::ranges::count(query.unordered_source_indexes(), table_index) == 0;
    if (!is_ordered || !query.is_stateful())
      sink_names[ListPositions(manifest, table_index, is_ordered)].insert(query.sink_name());
  }
  if (sink_names.empty()) sink_names.try_emplace(ListPositions(manifest, table_index, std::nullopt));
  return sink_names;
}

// Returns one entry for each topic.
Json FormatTopicOffsets(const SourceOffsets& offsets, const std::vector<PartitionInfo>& partitions,
                        const Positions& positions) {
  std::vector<int64_t> next_offsets;
  std::map<std::string, int64_t> positions_by_name;
  for (size_t index = 0; index < partitions.size(); ++index) {
    next_offsets.push_back(GetOffset(positions[index]));
    positions_by_name[partitions[index].name] = positions[index];
  }
  std::map<std::string, std::vector<PartitionInfo>> remaining_by_topic;
  for (const PartitionInfo& partition : offsets.AdvancePartitions(partitions, next_offsets))
    remaining_by_topic[GetTopicKey(partition)].push_back(partition);
  Json entries = Json::array();
  for (const auto& [topic_key, remaining] : remaining_by_topic) {
    Json topic_positions = Json::array();
    bool is_inside_record = false;
    for (const PartitionInfo& partition : remaining) {
      const int64_t offset = GetLogRange(partition).start_offset;
      const int64_t row_index = std::max<int64_t>(positions_by_name.at(partition.name) - MakePosition(offset), 0);
      is_inside_record |= row_index > 0;
      topic_positions.push_back({{"partition", partition.name}, {"offset", offset}, {"row_index", row_index}});
    }
    const auto [topic, text] = *offsets.FormatStartOffsets(remaining).begin();
    // Any offset would omit or repeat some rows of that record.
    entries.push_back(is_inside_record
                          ? Json{{"topic", topic}, {"specific_offsets", nullptr}, {"positions", topic_positions}}
                          : Json{{"topic", topic}, {"specific_offsets", text}});
  }
  return entries;
}

}  // namespace

Json FormatNextOffsets(const PhysicalPlan& plan, const proto::Manifest& manifest) {
  Json entries = Json::array();
  for (const auto& [table_index, source] : plan.connectors.sources) {
    const std::shared_ptr<SourceOffsets> offsets = source->GetOffsets();
    if (offsets == nullptr) continue;
    const auto groups = GroupStatelessSinks(manifest, table_index);
    for (const auto& [positions, sink_names] : groups) {
      for (Json& entry : FormatTopicOffsets(*offsets, GetPartitions(manifest, table_index), positions)) {
        entry["table"] = plan.logical_plan.tables[table_index]->name;
        if (groups.size() > 1) entry["sinks"] = sink_names;
        entries.push_back(std::move(entry));
      }
    }
  }
  return entries;
}

}  // namespace lockstep
