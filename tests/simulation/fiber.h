#pragma once

#include <boost/context/fiber.hpp>

#include "common/environment.h"

namespace lockstep {

// A task with a stack of its own. It must have finished before it is destroyed.
class Fiber {
 public:
  explicit Fiber(Task task);

  // Runs the task until it yields or ends. Returns whether it has ended.
  bool Resume();

  // Called by the task.
  void Yield();

 private:
  void FinishSwitchToFiber();

  boost::context::stack_context stack_;
  boost::context::fiber fiber_;
  boost::context::fiber caller_;
  // For AddressSanitizer.
  void* fake_stack_ = nullptr;
  const void* caller_stack_bottom_ = nullptr;
  size_t caller_stack_size_ = 0;
};

}  // namespace lockstep
