// Replaces operator new and delete, so that every C++ allocation can be paged (runtime/spill/heap_paging.h).
// The nothrow forms stay the allocator's. Sanitizers need their own operators.
#ifdef LOCKSTEP_USES_MIMALLOC

#include <mimalloc.h>

#include <new>

#include "runtime/spill/heap_paging.h"

void* operator new(size_t size) {
  void* pointer = lockstep::AllocateIfPaged(size, __STDCPP_DEFAULT_NEW_ALIGNMENT__);
  return pointer != nullptr ? pointer : mi_new(size);
}

void* operator new(size_t size, std::align_val_t alignment) {
  void* pointer = lockstep::AllocateIfPaged(size, static_cast<size_t>(alignment));
  return pointer != nullptr ? pointer : mi_new_aligned(size, static_cast<size_t>(alignment));
}

void* operator new[](size_t size) { return operator new(size); }
void* operator new[](size_t size, std::align_val_t alignment) { return operator new(size, alignment); }

void operator delete(void* pointer) noexcept {
  if (!lockstep::FreeIfPaged(pointer)) mi_free(pointer);
}

void operator delete(void* pointer, size_t /*size*/) noexcept { operator delete(pointer); }
void operator delete(void* pointer, std::align_val_t /*alignment*/) noexcept { operator delete(pointer); }
void operator delete(void* pointer, size_t /*size*/, std::align_val_t /*alignment*/) noexcept {
  operator delete(pointer);
}
void operator delete[](void* pointer) noexcept { operator delete(pointer); }
void operator delete[](void* pointer, size_t /*size*/) noexcept { operator delete(pointer); }
void operator delete[](void* pointer, std::align_val_t /*alignment*/) noexcept { operator delete(pointer); }
void operator delete[](void* pointer, size_t /*size*/, std::align_val_t /*alignment*/) noexcept {
  operator delete(pointer);
}

#endif
