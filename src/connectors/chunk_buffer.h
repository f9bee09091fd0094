#pragma once

#include <cstddef>
#include <memory>

namespace lockstep {

// Uninitialized bytes for the records of a chunk, followed by Record::kPadding. Each thread reuses the buffer that it
// released last, which is still in its cache.
class ChunkBuffer {
 public:
  ChunkBuffer() = default;
  ChunkBuffer(const ChunkBuffer&) = delete;
  ChunkBuffer& operator=(const ChunkBuffer&) = delete;
  ~ChunkBuffer();

  // Returns room for `size` bytes, aligned to a cache line. Earlier content is lost.
  char* Allocate(size_t size);

  // The room that Allocate has really provided.
  size_t GetCapacity() const;

 private:
  struct alignas(64) CacheLine {
    char bytes[64];
  };
  struct Block {
    std::unique_ptr<CacheLine[]> lines;
    size_t line_count = 0;
  };

  static Block& GetSpareBlock();

  Block block_;
};

}  // namespace lockstep
