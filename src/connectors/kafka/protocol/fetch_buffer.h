#pragma once

#include <cstddef>
#include <memory>

namespace lockstep {

using FetchBuffer = std::shared_ptr<char[]>;

// Returns `size` uninitialized bytes, after which Record::kPadding more can be read. They are charged to the process's
// BufferManager until the last reference is released. Thread-safe.
FetchBuffer AllocateFetchBuffer(size_t size);

}  // namespace lockstep
