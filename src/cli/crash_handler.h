#pragma once

#include <cstdint>
#include <functional>
#include <string>

namespace lockstep {

using CrashReporter = std::function<void(uint64_t admission_id, const std::string& cause)>;

// If a thread faults or aborts while it works for a job (common/job_attribution.h), `reporter` runs on another thread.
// The process then ends as it would have, after at most 2 s. A signal from another process is no crash. Call it once.
void InstallCrashHandler(CrashReporter reporter);

// Does the same for an exception that is about to end the process, and returns.
void ReportFatalException(const std::exception& error);

}  // namespace lockstep
