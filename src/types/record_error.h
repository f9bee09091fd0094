#pragma once

#include <cstdint>
#include <functional>
#include <string_view>

#include "common/error.h"
#include "types/batch.h"

namespace lockstep {

// A JobError that one input record has caused. The layer that knows the names of tables and partitions adds them.
class RecordError : public JobError {
 public:
  RecordError(int64_t partition_id, int64_t offset, std::string_view cause)
      : JobError("{}", cause), partition_id_(partition_id), offset_(offset) {}

  int64_t partition_id() const { return partition_id_; }
  int64_t offset() const { return offset_; }

 private:
  int64_t partition_id_;
  int64_t offset_;
};

// Throws RecordError if `row` of `rows` comes from one record, and otherwise JobError.
[[noreturn]] void ThrowRowError(const Batch& rows, size_t row, std::string_view cause);

// Calls `function` with each of `rows` alone, and passes its first JobError to ThrowRowError.
void ThrowFirstRowError(const Batch& rows, const std::function<void(const Batch& row)>& function);

// Returns `function(rows)`, which must treat rows independently and have no effect. If it throws JobError, the error
// is attributed to the first row that causes it.
template <typename Function>
auto ApplyWithRowErrors(const Batch& rows, const Function& function) {
  try {
    return function(rows);
  } catch (const JobError&) {
    ThrowFirstRowError(rows, function);
    throw;
  }
}

}  // namespace lockstep
