#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>

#include "connectors/generator/vireo_stream.h"

// Each function generates the whole stream on `thread_count` threads and returns the number of bids. They block, and
// throw JobError.
namespace lockstep {

// Writes part-0000.jsonl and so on into `directory`, which it creates. With a `sample_divisor` above 1, the files have
// only the bids that determine the results of a sample of users and bidders (docs/files.md).
int64_t WriteVireoFiles(const VireoParameters& parameters, const std::filesystem::path& directory,
                        uint64_t sample_divisor, int thread_count);

// Keeps nothing, to measure the generator alone.
int64_t DiscardVireoBids(const VireoParameters& parameters, int thread_count);

struct VireoTopic {
  std::string name;
  std::map<std::string, std::string> properties;  // Of the Java client, with 'bootstrap.servers'.
  bool is_live = false;         // Sends each bid when the wall clock reaches its arrival time, instead of at once.
  int64_t clock_offset_ms = 0;  // With `is_live`: wall time minus arrival time.
};

// Creates the topic if it is missing. A bid's offset in an empty topic is its line index in the files.
int64_t ProduceVireoBids(const VireoParameters& parameters, const VireoTopic& topic, int thread_count);

}  // namespace lockstep
