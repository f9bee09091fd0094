#pragma once

#include <functional>
#include <span>

namespace lockstep {

// An optional interface of a RecordSplitter that must read beyond kMaxRecordSize to classify an oversized record.
class LookaheadSplitter {
 public:
  // Fills `output` with the next bytes, and returns a smaller count only at the end of the file.
  using ByteReader = std::function<size_t(std::span<char> output)>;
  // Opens the file at `index` of the bytes of the current call of Split.
  using ByteReaderFactory = std::function<ByteReader(size_t index)>;

  virtual ~LookaheadSplitter() = default;

  virtual void SetLookahead(ByteReaderFactory open_reader) = 0;
};

}  // namespace lockstep
