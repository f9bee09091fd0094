#pragma once

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "checkpoint/checkpoint.pb.h"
#include "physical/physical_plan.h"

// Where the Kafka tables of a `predecessor` have ended, and which of them a table of its successor continues.
namespace lockstep {

struct RemainingInput {
  std::vector<PartitionInfo> partitions;  // Each starts at the predecessor's next offset.
  bool has_same_topic_options = false;    // If so, the predecessor would have read the topics that are new since.
  // By GetTopicKey: two of the predecessor's tables that match equally well, and have ended at different offsets.
  std::map<std::string, std::pair<std::string, std::string>> conflicting_table_names;
};

// Returns the partitions of the predecessor's table with `table_index`, each starting at its next offset. No I/O.
std::vector<PartitionInfo> ListRemainingPartitions(const proto::Manifest& predecessor, int table_index,
                                                   const SourceOffsets& offsets);

// Returns the input of the Kafka table of `plan` with `table_index`. Each topic continues where the predecessor's
// queries of the same sinks have ended, or else its table of the same name, or else all its tables. No I/O.
RemainingInput MatchRemainingInput(const proto::Manifest& predecessor, const PhysicalPlan& plan, int table_index);

// Lists the table's present partitions with the starts of `input`. Blocks, and throws PlanError.
std::vector<PartitionInfo> ListRemainingInput(const TableDefinition& table, const Source& source,
                                              const RemainingInput& input);

}  // namespace lockstep
