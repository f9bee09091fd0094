#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <vector>

namespace lockstep {

struct PartitionInfo;

// The offsets that a table covers in one partition at the moment. `end` is exclusive.
struct OffsetRange {
  int64_t begin = 0;
  int64_t end = 0;
};

// The offsets that a source's servers keep. A job resumes from its checkpoint. Vectors are
// by partition index. Thread-safe. The methods block, and throw TransientError or JobError.
class SourceOffsets {
 public:
  virtual ~SourceOffsets() = default;

  virtual std::vector<OffsetRange> ListOffsetRanges(const std::vector<PartitionInfo>& partitions) = 0;

  // Returns what remains of `partitions` from `next_offsets` on. Omits those of another connector. No I/O.
  virtual std::vector<PartitionInfo> AdvancePartitions(const std::vector<PartitionInfo>& partitions,
                                                       const std::vector<int64_t>& next_offsets) const = 0;

  // Returns, by topic, the value of 'scan.startup.specific-offsets' for the starts of `partitions`. No I/O.
  virtual std::map<std::string, std::string> FormatStartOffsets(const std::vector<PartitionInfo>& partitions) const = 0;

  // Tells the servers, if the table asks for that, that the job's checkpoint covers the records before `next_offsets`.
  // `confirm_ownership` runs before each write, and prevents it by throwing.
  virtual void CommitOffsets(const std::string& job_id, const std::vector<PartitionInfo>& partitions,
                             const std::vector<int64_t>& next_offsets,
                             const std::function<void()>& confirm_ownership) = 0;
};

}  // namespace lockstep
