#pragma once

#include <memory>

#include "common/buffer_manager.h"
#include "native/join/window_join_program.h"
#include "native/operator.h"

namespace lockstep {

// The inputs must be ordered if the program emits sort keys.
std::unique_ptr<Operator> CreateWindowJoinOperator(const std::shared_ptr<const WindowJoinProgram>& program,
                                                   const std::shared_ptr<PageAllocator>& pages);

}  // namespace lockstep
