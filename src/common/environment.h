#pragma once

#include <chrono>
#include <cstdint>
#include <functional>

namespace lockstep {

using Duration = std::chrono::nanoseconds;
using Task = std::function<void()>;

// Time and threads. Code that runs in a cluster reads no other clock and starts no thread, so that the simulator can
// run a whole cluster in one thread from a seed. Thread-safe. Tasks must not throw.
class Environment {
 public:
  virtual ~Environment() = default;

  // Time since an arbitrary origin. It never decreases.
  virtual Duration GetMonotonicTime() const = 0;

  // Milliseconds since 1970. It may jump, and differs between nodes.
  virtual int64_t GetWallTimeMs() const = 0;

  // Runs `task` on one of the node's worker threads. It must not wait for a task that has not begun, nor for
  // the network, except to read restored state that is not downloaded yet.
  virtual void PostCompute(Task task) = 0;

  // Runs `task` on a thread that may wait for a store, a sink or a broker.
  virtual void PostBlocking(Task task) = 0;

  // Runs the short `task` after `delay`.
  virtual void PostDelayed(Duration delay, Task task) = 0;

  // Suspends the calling blocking task.
  virtual void Sleep(Duration duration) = 0;

  // The time that compute tasks have taken so far, summed over the worker threads. It includes time without a CPU.
  virtual Duration GetComputeTime() const = 0;

  // Occupies every worker thread with fixed work for `duration`, and returns their mean speed, in a unit that all nodes
  // share. It depends on the machine, and not on the node's jobs. Call it from a blocking task.
  virtual double MeasureSpeed(Duration duration) = 0;
};

}  // namespace lockstep
