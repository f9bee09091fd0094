#include "cli/resident_memory.h"

#include <jemalloc/jemalloc.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <fstream>
#include <string>
#include <thread>

#include "common/resident_bytes.h"

#ifdef LOCKSTEP_USES_JEMALLOC
// One arena lets any thread reuse what another has freed, which keeps a third less resident than a heap for each
// thread. Large thread caches keep its lock uncontended. Freed pages stay for two minutes, so that neither epochs nor
// checkpoints fault them in again.
const char* malloc_conf =
    "narenas:1,oversize_threshold:0,tcache_nslots_small_min:128,tcache_gc_incr_bytes:4194304,"
    "dirty_decay_ms:120000,thp:always";
#endif

namespace lockstep {

size_t ReadPeakResidentBytes() {
  std::ifstream file("/proc/self/status");
  size_t kibibyte_count = 0;
  for (std::string word; file >> word;) {
    if (word == "VmHWM:") file >> kibibyte_count;
  }
  return kibibyte_count << 10;
}

#ifdef LOCKSTEP_USES_JEMALLOC
namespace {

// Huge pages save TLB misses and page faults, which are half the CPU of a join with large state, but they keep more
// resident.
constexpr size_t kMinHugePageLimit = size_t{1} << 30;

// Faster than a node's threads fault pages in, so that no sample comes too late.
constexpr size_t kMaxGrowthBytesPerMs = size_t{8} << 20;
constexpr size_t kMinSampleIntervalMs = 4;
constexpr size_t kMaxSampleIntervalMs = 500;

void SetHugePages(bool is_enabled) { prctl(PR_SET_THP_DISABLE, is_enabled ? 0 : 1, 0, 0, 0); }

// Always returning freed pages at once would cost half as much CPU again (journal/spilling.md).
[[noreturn]] void ControlResidentMemory(size_t memory_limit) {
  const size_t threshold = memory_limit / 20 * 17;
  ssize_t default_delay_ms = 0;
  size_t value_size = sizeof(default_delay_ms);
  mallctl("opt.dirty_decay_ms", &default_delay_ms, &value_size, nullptr, 0);
  ssize_t current_delay_ms = default_delay_ms;
  while (true) {
    const size_t resident_bytes = ReadResidentBytes();
    const size_t free_bytes = threshold - std::min(threshold, resident_bytes);
    // Setting the delay returns every freed page, so it is set only when it changes.
    if (const ssize_t delay_ms = free_bytes == 0 ? 0 : default_delay_ms; delay_ms != current_delay_ms) {
      current_delay_ms = delay_ms;
      mallctl("arena.0.dirty_decay_ms", nullptr, nullptr, &current_delay_ms, sizeof(current_delay_ms));
    }
    mallctl("arena.0.decay", nullptr, nullptr, nullptr, 0);
    if (memory_limit >= kMinHugePageLimit) SetHugePages(resident_bytes <= memory_limit / 2);
    std::this_thread::sleep_for(std::chrono::milliseconds(
        std::clamp(free_bytes / kMaxGrowthBytesPerMs, kMinSampleIntervalMs, kMaxSampleIntervalMs)));
  }
}

}  // namespace

void ConfigureAllocator(size_t memory_limit) { SetHugePages(memory_limit >= kMinHugePageLimit); }

void StartResidentMemoryControl(size_t memory_limit) { std::thread(ControlResidentMemory, memory_limit).detach(); }
#else
void ConfigureAllocator(size_t /*memory_limit*/) {}
void StartResidentMemoryControl(size_t /*memory_limit*/) {}
#endif

}  // namespace lockstep
