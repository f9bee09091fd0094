#include "simulation/fiber.h"

#include <boost/context/protected_fixedsize_stack.hpp>
#include <sanitizer/asan_interface.h>

#include <vector>

#if !__has_feature(address_sanitizer)
#define __sanitizer_start_switch_fiber(...) std::ignore = std::make_tuple(__VA_ARGS__)   // NOLINT
#define __sanitizer_finish_switch_fiber(...) std::ignore = std::make_tuple(__VA_ARGS__)  // NOLINT
#endif

namespace lockstep {
namespace {

constexpr size_t kStackSize = size_t{1} << 20;

// Mapping a stack with a guard page for each blocking task would dominate the simulator's time.
class StackPool {
 public:
  static boost::context::stack_context allocate() {
    if (GetFreeStacks().empty()) return boost::context::protected_fixedsize_stack(kStackSize).allocate();
    const boost::context::stack_context stack = GetFreeStacks().back();
    GetFreeStacks().pop_back();
    ASAN_UNPOISON_MEMORY_REGION(static_cast<char*>(stack.sp) - kStackSize, kStackSize);
    return stack;
  }

  static void deallocate(const boost::context::stack_context& stack) { GetFreeStacks().push_back(stack); }

 private:
  static std::vector<boost::context::stack_context>& GetFreeStacks() {
    static std::vector<boost::context::stack_context> stacks;
    return stacks;
  }
};

}  // namespace

Fiber::Fiber(Task task)
    : stack_(StackPool::allocate()),
      fiber_(std::allocator_arg, boost::context::preallocated(stack_.sp, stack_.size, stack_), StackPool(),
             [this, task = std::move(task)](boost::context::fiber&& caller) mutable {
               FinishSwitchToFiber();
               caller_ = std::move(caller);
               std::exchange(task, nullptr)();
               __sanitizer_start_switch_fiber(&fake_stack_, caller_stack_bottom_, caller_stack_size_);
               return std::move(caller_);
             }) {}

bool Fiber::Resume() {
  void* fake_stack = nullptr;
  __sanitizer_start_switch_fiber(&fake_stack, static_cast<char*>(stack_.sp) - stack_.size, stack_.size);
  fiber_ = std::move(fiber_).resume();
  __sanitizer_finish_switch_fiber(fake_stack, nullptr, nullptr);
  return !fiber_;
}

void Fiber::Yield() {
  __sanitizer_start_switch_fiber(&fake_stack_, caller_stack_bottom_, caller_stack_size_);
  caller_ = std::move(caller_).resume();
  FinishSwitchToFiber();
}

void Fiber::FinishSwitchToFiber() {
  __sanitizer_finish_switch_fiber(fake_stack_, &caller_stack_bottom_, &caller_stack_size_);
}

}  // namespace lockstep
