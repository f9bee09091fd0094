// Makes RLIMIT_DATA a cap on the memory that a process holds. The limit counts writable private mappings, and mimalloc
// leaves the pages that it returns writable. This protects them, as mimalloc's debug build does; mimalloc calls
// mprotect before it reuses them.

#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cstdint>

namespace {

// The paged heap is the only mapping with MADV_RANDOM. It is shared, so the limit does not count it.
std::atomic<uintptr_t> paged_heap_address = 0;
std::atomic<size_t> paged_heap_size = 0;

}  // namespace

// NOLINTNEXTLINE(readability-identifier-naming,readability-inconsistent-declaration-parameter-name)
extern "C" int madvise(void* address, size_t size, int advice) noexcept {
  if (advice == MADV_RANDOM) {
    paged_heap_address = reinterpret_cast<uintptr_t>(address);
    paged_heap_size = size;
  }
  const auto result = static_cast<int>(syscall(SYS_madvise, address, size, advice));
  const bool is_paged = reinterpret_cast<uintptr_t>(address) - paged_heap_address < paged_heap_size;
  return advice == MADV_DONTNEED && result == 0 && !is_paged ? mprotect(address, size, PROT_NONE) : result;
}
