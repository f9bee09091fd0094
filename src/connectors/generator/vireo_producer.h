#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <string>

#include "connectors/generator/vireo_stream.h"

// Each function generates the whole stream on `thread_count` threads and returns the number of bids. They block, and
// throw JobError.
namespace lockstep {

struct VireoFiles {
  std::filesystem::path directory;
  // Above 1, the files have only the bids that determine the results of a sample of users and bidders (docs/files.md).
  uint64_t sample_divisor = 1;
  // If set, each bid has the field "append_time": its Kafka timestamp under this VireoTopic::clock_offset_ms.
  std::optional<int64_t> clock_offset_ms;
};

// Writes part-0000.jsonl and so on into the directory, which it creates.
int64_t WriteVireoFiles(const VireoParameters& parameters, const VireoFiles& files, int thread_count);

// A sample in append order, divided by key so that independent processes can replay it (docs/files.md).
struct VireoSampleShards {
  // Returns the step of a bid. It is called for each bid of one partition, by ascending offset.
  using StepAssigner = std::function<int64_t(int64_t offset, int64_t arrival_ms)>;

  std::filesystem::path directory;
  uint64_t sample_divisor = 1;
  size_t shard_count = 1;                                                 // For the users, and again for the bidders.
  std::function<StepAssigner(int partition_index)> create_step_assigner;  // Calls may be concurrent.
};

// Writes the partitions of each shard into users-INDEX/input/bid or bidders-INDEX/input/bid below the directory.
int64_t WriteVireoSampleShards(const VireoParameters& parameters, const VireoSampleShards& shards, int thread_count);

// Keeps nothing, to measure the generator alone.
int64_t DiscardVireoBids(const VireoParameters& parameters, int thread_count);

struct VireoTopic {
  std::string name;
  std::map<std::string, std::string> properties;  // Of the Java client, with 'bootstrap.servers'.
  bool is_live = false;         // Sends each bid when the wall clock reaches its arrival time, instead of at once.
  int64_t clock_offset_ms = 0;  // A bid's send time and Kafka timestamp, minus its arrival time.
};

// Creates the topic if it is missing. A bid's offset in an empty topic is its line index in the files.
int64_t ProduceVireoBids(const VireoParameters& parameters, const VireoTopic& topic, int thread_count);

}  // namespace lockstep
