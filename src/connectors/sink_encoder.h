#pragma once

#include <string>

#include "types/batch.h"

namespace lockstep {

// Turns a query's rows into staged bytes. Not thread-safe.
class SinkEncoder {
 public:
  virtual ~SinkEncoder() = default;

  // Appends to `staged_bytes`. The concatenation of several calls' bytes, in any order, is valid too.
  virtual void Encode(const Batch& rows, std::string& staged_bytes) = 0;
};

}  // namespace lockstep
