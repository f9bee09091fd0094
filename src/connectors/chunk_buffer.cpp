#include "connectors/chunk_buffer.h"

#include <utility>

#include "formats/format.h"

namespace lockstep {

ChunkBuffer::~ChunkBuffer() {
  constexpr size_t kMaxSpareSize = 4 << 20;
  Block& spare = GetSpareBlock();
  if (block_.line_count > spare.line_count && block_.line_count * sizeof(CacheLine) <= kMaxSpareSize) {
    std::swap(spare, block_);
  }
}

char* ChunkBuffer::Allocate(size_t size) {
  const size_t line_count = (size + Record::kPadding) / sizeof(CacheLine) + 1;
  if (block_.line_count < line_count) block_ = std::exchange(GetSpareBlock(), {});
  if (block_.line_count < line_count) block_ = {std::make_unique_for_overwrite<CacheLine[]>(line_count), line_count};
  return reinterpret_cast<char*>(block_.lines.get());
}

size_t ChunkBuffer::GetCapacity() const { return block_.line_count * sizeof(CacheLine) - Record::kPadding; }

ChunkBuffer::Block& ChunkBuffer::GetSpareBlock() {
  thread_local Block spare;
  return spare;
}

}  // namespace lockstep
