#pragma once

#include "cli/job_file.h"

namespace lockstep {

// Runs the bare SELECT statements of `job` in turn on the reference engine, whose order makes LIMIT repeatable. Prints
// a table on a terminal, and JSON lines otherwise.
void PreviewSelects(const JobFile& job);

}  // namespace lockstep
