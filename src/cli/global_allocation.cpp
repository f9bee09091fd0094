// Replaces operator new and delete, so that every C++ allocation can be paged (runtime/spill/heap_paging.h).
// The nothrow forms stay the allocator's. Sanitizers need their own operators.
#ifdef LOCKSTEP_USES_JEMALLOC

#include <jemalloc/jemalloc.h>

#include <cstdlib>
#include <new>

#include "runtime/spill/heap_paging.h"

namespace {

void* ThrowIfNull(void* pointer) {
  if (pointer == nullptr) throw std::bad_alloc();
  return pointer;
}

}  // namespace

void* operator new(size_t size) {
  void* pointer = lockstep::AllocateIfPaged(size, __STDCPP_DEFAULT_NEW_ALIGNMENT__);
  return pointer != nullptr ? pointer : ThrowIfNull(malloc(size));
}

void* operator new(size_t size, std::align_val_t alignment) {
  void* pointer = lockstep::AllocateIfPaged(size, static_cast<size_t>(alignment));
  return pointer != nullptr ? pointer : ThrowIfNull(aligned_alloc(static_cast<size_t>(alignment), size));
}

void* operator new[](size_t size) { return operator new(size); }
void* operator new[](size_t size, std::align_val_t alignment) { return operator new(size, alignment); }

void operator delete(void* pointer) noexcept {
  if (!lockstep::FreeIfPaged(pointer)) free(pointer);
}

// The size saves the allocator a lookup.
void operator delete(void* pointer, size_t size) noexcept {
  if (pointer != nullptr && !lockstep::FreeIfPaged(pointer)) sdallocx(pointer, size, 0);
}

void operator delete(void* pointer, std::align_val_t /*alignment*/) noexcept { operator delete(pointer); }
void operator delete(void* pointer, size_t /*size*/, std::align_val_t /*alignment*/) noexcept {
  operator delete(pointer);
}
void operator delete[](void* pointer) noexcept { operator delete(pointer); }
void operator delete[](void* pointer, size_t size) noexcept { operator delete(pointer, size); }
void operator delete[](void* pointer, std::align_val_t /*alignment*/) noexcept { operator delete(pointer); }
void operator delete[](void* pointer, size_t /*size*/, std::align_val_t /*alignment*/) noexcept {
  operator delete(pointer);
}

#endif
