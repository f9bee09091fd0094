#include "runtime/spill/heap_paging.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <chrono>
#include <csignal>
#include <ctime>
#include <exception>
#include <mutex>
#include <optional>
#include <thread>

#include "common/error.h"

namespace lockstep {
namespace {

// The program alone takes a quarter of this, so a lower limit only makes state spill sooner.
constexpr size_t kMinResidentLimit = size_t{128} << 20;

// Faster than a node's threads fault pages in, so that no sample comes too late.
constexpr size_t kMaxGrowthBytesPerMs = size_t{8} << 20;
constexpr size_t kMinPagingIntervalMs = 1;  // Mapping cached pages is faster than filling new ones.
constexpr size_t kMinSampleIntervalMs = 4;
constexpr size_t kMaxSampleIntervalMs = 500;

// Freed pages leave less room for paged ones, so they are also released after this many samples with eviction.
constexpr int kMaxEvictingSampleCount = 100;

// The program's code. The kernel counts it together with the pages of the paged heap.
constexpr size_t kProgramBytes = size_t{26} << 20;

struct ResidentMemory {
  size_t total_bytes = 0;
  size_t unpaged_bytes = 0;
};

// As unpaged memory reaches the limit, its free pages are released. At 105% of it, every allocation is paged. Paged
// memory gets what is left of the limit, and at least 3% of it.
class Pager {
 public:
  Pager(size_t memory_limit, std::filesystem::path directory)
      : directory_(std::move(directory)), limit_(std::max(memory_limit, kMinResidentLimit)) {}

  [[noreturn]] void Run(const AllocatorControl& allocator) {
    for (int evicting_sample_count = 0;;) {
      ResidentMemory memory = ReadResidentMemory();
      allocator.observe_resident_bytes(memory.total_bytes);
      if (memory.unpaged_bytes > limit_ ||
          (HasExcessPages(memory) && ++evicting_sample_count > kMaxEvictingSampleCount)) {
        allocator.release_free_pages();
        evicting_sample_count = 0;
      }
      memory = EvictExcessPages();
      // An allocation is counted only once it has been written, so several may be under way.
      heap_paging::min_paged_size = SubtractOrZero(limit_ / 20 * 21, memory.unpaged_bytes) / 4;
      const size_t min_interval_ms = heap_paging::heap != nullptr ? kMinPagingIntervalMs : kMinSampleIntervalMs;
      std::this_thread::sleep_for(std::chrono::milliseconds(std::clamp(
          SubtractOrZero(limit_, memory.total_bytes) / kMaxGrowthBytesPerMs, min_interval_ms, kMaxSampleIntervalMs)));
    }
  }

  void* Allocate(size_t size, size_t alignment) {
    if (has_error_) return nullptr;
    try {
      std::call_once(heap_flag_, [&] { heap_paging::heap = new PagedHeap(directory_); });
      return heap_paging::heap.load()->Allocate(size, alignment);
    } catch (const JobError&) {
      const std::lock_guard lock(error_mutex_);
      error_ = std::current_exception();
      has_error_ = true;
      return nullptr;
    }
  }

  // Stops after one pass over the heap. Async-signal-safe.
  ResidentMemory EvictExcessPages() const {
    ResidentMemory memory = ReadResidentMemory();
    PagedHeap* heap = heap_paging::heap;
    const size_t step_bytes = limit_ / 8;
    for (size_t size = 0; heap != nullptr && size < heap->file_size() && HasExcessPages(memory); size += step_bytes) {
      heap->EvictPages(step_bytes);
      memory = ReadResidentMemory();
    }
    return memory;
  }

  void ThrowIfFailed() {
    if (!has_error_) return;
    const std::lock_guard lock(error_mutex_);
    if (has_error_.exchange(false)) std::rethrow_exception(error_);
  }

 private:
  static size_t SubtractOrZero(size_t left, size_t right) { return left - std::min(left, right); }

  bool HasExcessPages(ResidentMemory memory) const {
    return memory.total_bytes > std::max(limit_, memory.unpaged_bytes + limit_ / 32);
  }

  ResidentMemory ReadResidentMemory() const {
    std::array<char, 128> text;
    const char* position = text.data();
    const char* const end = position + std::max<ssize_t>(pread(statm_.get(), text.data(), text.size(), 0), 0);
    std::array<size_t, 3> page_counts = {};  // Virtual, resident, and resident with a file.
    for (size_t& count : page_counts) position = std::min(std::from_chars(position, end, count).ptr + 1, end);
    return {page_counts[1] * page_size_, (page_counts[1] - page_counts[2]) * page_size_ + kProgramBytes};
  }

  const std::filesystem::path directory_;
  const size_t limit_;
  const size_t page_size_ = sysconf(_SC_PAGE_SIZE);
  const FileDescriptor statm_{open("/proc/self/statm", O_RDONLY | O_CLOEXEC)};
  std::once_flag heap_flag_;
  std::atomic<bool> has_error_ = false;
  std::mutex error_mutex_;
  std::exception_ptr error_;
};

std::atomic<Pager*> pager = nullptr;

// The paged heap keeps its own structures in ordinary memory.
thread_local bool is_inside_heap = false;

// A thread maps up to about 12 MB in a millisecond.
constexpr itimerspec kEvictionDelay = {.it_value = {.tv_nsec = 400'000}};

thread_local int eviction_scope_depth = 0;
thread_local std::optional<timer_t> eviction_timer;
thread_local volatile std::sig_atomic_t is_timer_running = 0;

void HandleEvictionSignal(int /*signal_number*/) {
  const int old_errno = errno;
  pager.load()->EvictExcessPages();
  if (is_timer_running != 0 && eviction_timer) timer_settime(*eviction_timer, 0, &kEvictionDelay, nullptr);
  errno = old_errno;
}

// Without a timer, the pager's thread still evicts.
void StartEvictionTimer() {
  if (is_timer_running != 0 || eviction_scope_depth == 0 || heap_paging::heap == nullptr) return;
  sigevent event = {.sigev_signo = SIGRTMIN, .sigev_notify = SIGEV_THREAD_ID};
  event._sigev_un._tid = gettid();
  timer_t timer = {};
  if (timer_create(CLOCK_MONOTONIC, &event, &timer) != 0) return;
  eviction_timer = timer;
  is_timer_running = 1;
  timer_settime(timer, 0, &kEvictionDelay, nullptr);
}

}  // namespace

void StartHeapPaging(size_t memory_limit, std::filesystem::path spill_directory, AllocatorControl allocator) {
  pager = new Pager(memory_limit, std::move(spill_directory));
  struct sigaction action = {};
  action.sa_handler = HandleEvictionSignal;
  action.sa_flags = SA_RESTART;
  sigaction(SIGRTMIN, &action, nullptr);
  std::thread([allocator = std::move(allocator)] { pager.load()->Run(allocator); }).detach();
}

PagingScope::PagingScope(bool is_paged) : was_paged_(std::exchange(heap_paging::is_thread_paged, is_paged)) {}

PagingScope::~PagingScope() { heap_paging::is_thread_paged = was_paged_; }

EvictionScope::EvictionScope() {
  ++eviction_scope_depth;
  StartEvictionTimer();
}

EvictionScope::~EvictionScope() {
  if (--eviction_scope_depth != 0 || !eviction_timer) return;
  is_timer_running = 0;
  timer_delete(*eviction_timer);
  eviction_timer.reset();
}

void ThrowIfPagingFailed() {
  if (pager != nullptr) pager.load()->ThrowIfFailed();
}

void* heap_paging::Allocate(size_t size, size_t alignment) noexcept {
  if (pager == nullptr || alignment > PagedHeap::kMaxAlignment || std::exchange(is_inside_heap, true)) return nullptr;
  void* pointer = pager.load()->Allocate(size, alignment);
  is_inside_heap = false;
  StartEvictionTimer();
  return pointer;
}

void heap_paging::Free(void* pointer) noexcept {
  is_inside_heap = true;
  heap.load()->Free(pointer);
  is_inside_heap = false;
}

}  // namespace lockstep
