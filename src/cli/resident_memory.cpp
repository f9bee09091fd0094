#include "cli/resident_memory.h"

#include <mimalloc.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <fstream>
#include <string>
#include <thread>

#include "common/resident_bytes.h"

namespace lockstep {

size_t ReadPeakResidentBytes() {
  std::ifstream file("/proc/self/status");
  size_t kibibyte_count = 0;
  for (std::string word; file >> word;) {
    if (word == "VmHWM:") file >> kibibyte_count;
  }
  return kibibyte_count << 10;
}

#ifdef LOCKSTEP_USES_MIMALLOC
namespace {

// Huge pages save TLB misses and page faults, which are half the CPU of a join with large state, but they keep about
// 100 MB more resident.
constexpr size_t kMinHugePageLimit = size_t{2} << 30;

// Faster than a node's threads fault pages in, so that no sample comes too late.
constexpr size_t kMaxGrowthBytesPerMs = size_t{8} << 20;
constexpr size_t kMinSampleIntervalMs = 4;
constexpr size_t kMaxSampleIntervalMs = 500;

// mimalloc postpones the return of a segment's free pages with every further free, so a spilling node keeps up to half
// its limit in them. Always returning them at once costs half as much CPU again (journal/spilling.md).
[[noreturn]] void ControlResidentMemory(size_t memory_limit) {
  const size_t threshold = memory_limit / 20 * 17;
  const int64_t page_delay_ms = mi_option_get(mi_option_decommit_delay);
  const int64_t segment_delay_ms = mi_option_get(mi_option_segment_decommit_delay);
  while (true) {
    const size_t resident_bytes = ReadResidentBytes();
    const size_t free_bytes = threshold - std::min(threshold, resident_bytes);
    mi_option_set(mi_option_decommit_delay, free_bytes == 0 ? 0 : page_delay_ms);
    mi_option_set(mi_option_segment_decommit_delay, resident_bytes > memory_limit / 2 ? 0 : segment_delay_ms);
    // Huge pages are never returned.
    if (resident_bytes > memory_limit / 2) mi_option_disable(mi_option_large_os_pages);
    std::this_thread::sleep_for(std::chrono::milliseconds(
        std::clamp(free_bytes / kMaxGrowthBytesPerMs, kMinSampleIntervalMs, kMaxSampleIntervalMs)));
  }
}

}  // namespace

void ConfigureAllocator(size_t memory_limit) {
  mi_option_set_enabled(mi_option_large_os_pages, memory_limit >= kMinHugePageLimit);
}

void StartResidentMemoryControl(size_t memory_limit) { std::thread(ControlResidentMemory, memory_limit).detach(); }
#else
void ConfigureAllocator(size_t /*memory_limit*/) {}
void StartResidentMemoryControl(size_t /*memory_limit*/) {}
#endif

}  // namespace lockstep
