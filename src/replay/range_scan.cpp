#include "replay/range_scan.h"

#include <algorithm>
#include <future>
#include <semaphore>
#include <tuple>

#include "connectors/log_partition.h"

namespace lockstep {
namespace {

constexpr std::chrono::seconds kReadTimeout{60};
constexpr size_t kChunkBytes = size_t{256} << 10;
constexpr size_t kSessionBytes = size_t{32} << 20;

bool ScanPartitions(const Source& source, const std::map<int, PartitionInfo>& partitions, const ChunkConsumer& consume,
                    ScanDeadline deadline) {
  std::counting_semaphore<> readable(0);
  const std::unique_ptr<SourceSession> session = source.OpenSession(kSessionBytes);
  std::map<int, std::unique_ptr<PartitionReader>> readers;
  for (const auto& [index, partition] : partitions) {
    readers[index] = session->OpenPartition(index, partition, {}, [&] { readable.release(); });
  }
  auto read_deadline = std::chrono::steady_clock::now() + kReadTimeout;
  const auto has_expired = [&] { return std::chrono::steady_clock::now() >= deadline; };
  while (!readers.empty() && !has_expired()) {
    bool has_progress = false;
    std::erase_if(readers, [&](const auto& entry) {
      if (has_expired()) return false;
      const ReadResult result = entry.second->Read(kChunkBytes);
      if (result.status == ReadStatus::kPending) return false;
      has_progress = true;
      return result.status != ReadStatus::kData || !consume(*result.chunk);
    });
    if (has_progress) {
      read_deadline = std::chrono::steady_clock::now() + kReadTimeout;
      continue;
    }
    std::ignore = readable.try_acquire_until(std::min(read_deadline, deadline));
    if (std::chrono::steady_clock::now() >= read_deadline) {
      throw TransientError("Kafka partition {} could not be read within {} s",
                           partitions.at(readers.begin()->first).name, kReadTimeout.count());
    }
  }
  return readers.empty();
}

}  // namespace

bool ScanOffsetRanges(const Source& source, const std::vector<PartitionInfo>& partitions,
                      const std::map<int, OffsetRange>& ranges, int thread_count, const ChunkConsumer& consume,
                      ScanDeadline deadline) {
  LOCKSTEP_CHECK(thread_count > 0, "thread_count is {}", thread_count);
  std::map<int, std::map<int, PartitionInfo>> partitions_by_thread;
  for (const auto& [index, range] : ranges) {
    if (range.begin >= range.end) continue;
    partitions_by_thread[index % thread_count][index] = SelectLogRange(partitions.at(index), range.begin, range.end);
  }
  std::vector<std::future<bool>> scans;
  scans.reserve(partitions_by_thread.size());
  for (const auto& entry : partitions_by_thread) {
    scans.push_back(
        std::async(std::launch::async, [&] { return ScanPartitions(source, entry.second, consume, deadline); }));
  }
  bool is_complete = true;
  for (std::future<bool>& scan : scans) is_complete &= scan.get();
  return is_complete;
}

}  // namespace lockstep
