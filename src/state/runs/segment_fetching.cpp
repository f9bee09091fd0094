#include "state/runs/segment_fetching.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <future>

#include "common/error.h"

namespace lockstep {
namespace {

constexpr size_t kMaxConcurrentReadCount = 32;
constexpr size_t kMaxConcurrentDownloadCount = 2;
constexpr Duration kFirstPollInterval = std::chrono::microseconds(50);
constexpr Duration kRetryInterval = std::chrono::seconds(1);

// Returns false if a retry may succeed. A probe that needs the segment meets any lasting error itself.
bool TryDownload(const std::weak_ptr<RunSegment>& weak_segment) {
  try {
    if (const SegmentPtr segment = weak_segment.lock()) segment->Download();
    return true;
  } catch (const TransientError& error) {
    spdlog::debug("the download of a run is repeated: {}", error.what());
    return false;
  }
}

}  // namespace

void RunConcurrentReads(const PageAllocator& pages, size_t count, const std::function<void(size_t index)>& read) {
  struct Reads {
    std::vector<std::packaged_task<void()>> tasks;
    std::atomic<size_t> next_index = 0;
  };
  if (count == 0) return;
  const auto reads = std::make_shared<Reads>();
  std::vector<std::future<void>> results(count);
  for (size_t index = 0; index < count; ++index) {
    results[index] = reads->tasks.emplace_back([&read, index] { read(index); }).get_future();
  }
  const auto run_reads = [reads] {
    for (size_t index = 0; (index = reads->next_index++) < reads->tasks.size();) reads->tasks[index]();
  };
  for (size_t index = 1; pages.environment() != nullptr && index < std::min(count, kMaxConcurrentReadCount); ++index) {
    pages.environment()->PostBlocking(run_reads);
  }
  run_reads();
  // In the simulator, other blocking tasks continue only while this one sleeps.
  Duration poll_interval = kFirstPollInterval;
  for (const std::future<void>& result : results) {
    for (; result.wait_for(Duration::zero()) != std::future_status::ready; poll_interval += poll_interval / 8) {
      pages.environment()->Sleep(poll_interval);
    }
  }
  for (std::future<void>& result : results) result.get();
}

void StartDownloads(const PageAllocator& pages, const std::vector<SegmentPtr>& segments) {
  Environment* environment = pages.environment();
  if (environment == nullptr) return;
  std::array<std::vector<std::weak_ptr<RunSegment>>, kMaxConcurrentDownloadCount> queues;
  for (size_t count = 0; const SegmentPtr& segment : segments) {
    if (!segment->FindPage()) queues[count++ % queues.size()].push_back(segment);
  }
  for (auto& queue : queues) {
    if (queue.empty()) continue;
    environment->PostBlocking([environment, queue = std::move(queue)] {
      try {
        for (const std::weak_ptr<RunSegment>& segment : queue) {
          while (!TryDownload(segment)) environment->Sleep(kRetryInterval);
        }
      } catch (const std::exception& error) {
        spdlog::warn("restored runs stay in the store, because their download failed: {}", error.what());
      }
    });
  }
}

}  // namespace lockstep
