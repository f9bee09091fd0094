#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

namespace lockstep {

struct PartitionInfo;

inline constexpr char kJobCopySeparator = '.';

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

  // Gives each of `partitions` that is also in `earlier_partitions` the start offset that it has there. No I/O.
  virtual void CopyStartOffsets(const std::vector<PartitionInfo>& earlier_partitions,
                                std::vector<PartitionInfo>& partitions) const = 0;

  // Tells the servers, if the table asks for that, that the job's checkpoint covers the records before `next_offsets`.
  // In a copy of a job that may be a trial, `job_id` continues with kJobCopySeparator and an id of the copy.
  // `confirm_ownership` runs before each write, and prevents it by throwing.
  virtual void CommitOffsets(const std::string& job_id, const std::vector<PartitionInfo>& partitions,
                             const std::vector<int64_t>& next_offsets,
                             const std::function<void()>& confirm_ownership) = 0;
};

}  // namespace lockstep
