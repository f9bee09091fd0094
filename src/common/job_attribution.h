#pragma once

#include <cstdint>
#include <utility>

// Tells for which job a thread works, so that a crash of the process can be blamed on that job.
namespace lockstep {

// The JobRecord.admission_id of the job, or 0 if the thread works for the node. A signal handler may read it.
inline thread_local constinit uint64_t current_admission_id = 0;

// Calls `function` on behalf of a job. An exception leaves the id set, for the handler that ends the process.
void RunForJob(uint64_t admission_id, auto&& function) {
  const uint64_t previous_id = std::exchange(current_admission_id, admission_id);
  function();
  current_admission_id = previous_id;
}

}  // namespace lockstep
