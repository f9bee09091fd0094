#pragma once

#include <string_view>

#include "common/error.h"

namespace lockstep {

// The source no longer has records that a reader needs. `remedy` applies to a job that has not consumed them.
class LostInputError : public JobError {
 public:
  LostInputError(std::string_view cause, std::string_view remedy)
      : JobError("{}. {}", cause, remedy), cause_size_(cause.size()) {}

  std::string_view cause() const { return {what(), cause_size_}; }

 private:
  size_t cause_size_;
};

// Returns `replay()`, which rereads input that a job has consumed. The job cannot skip such records, so `remedy`
// replaces that of a LostInputError.
template <typename Replay>
auto ReplayConsumedInput(std::string_view remedy, const Replay& replay) {
  try {
    return replay();
  } catch (const LostInputError& error) {
    throw JobError("{}. {}", error.cause(), remedy);
  }
}

}  // namespace lockstep
