#pragma once

#include <absl/base/thread_annotations.h>

#include <cstdint>
#include <exception>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "common/environment.h"
#include "common/job_attribution.h"
#include "runtime/spinning_mutex.h"

namespace lockstep {

// For the compiler's analysis: stands for the mutex of whichever scheduler runs the current event.
class ABSL_LOCKABLE ControlCapability{};
inline constexpr ControlCapability kControlCapability;

// Mark a function that only events may call, and a member that only events may use.
#define LOCKSTEP_IN_EVENT ABSL_EXCLUSIVE_LOCKS_REQUIRED(::lockstep::kControlCapability)
#define LOCKSTEP_CONTROL_STATE ABSL_GUARDED_BY(::lockstep::kControlCapability)

// Runs an engine's work on the node's threads, and owns the one mutex that guards the engine's control state.
// Data is processed without the mutex; only events, the decisions between tasks, hold it. No worker waits for it: a
// thread that finds another one running events leaves its own event to that thread.
class TaskScheduler : public std::enable_shared_from_this<TaskScheduler> {
 public:
  // Runs without the mutex, and returns an event. No two tasks have the same `worker_index` at once, and it is below
  // the parallelism.
  using Work = std::function<Task(int worker_index)>;

  // Both callbacks run with the mutex: `on_progress` after one or more events, and `on_failure` for the first
  // exception, after which nothing more starts.
  TaskScheduler(Environment& environment, int parallelism, Task on_progress,
                std::function<void(std::exception_ptr)> on_failure);

  // These are for events. The least `priority` runs first. Blocking work has no worker index.
  void Schedule(uint64_t priority, Work work);
  void ScheduleBlocking(std::function<Task()> work);
  void WakeAt(Duration time);  // Makes `on_progress` run then, unless it is to run earlier.

  Environment& environment() const { return environment_; }
  Duration GetTime() const { return environment_.GetMonotonicTime(); }
  Duration GetBusyTime();

  // Runs `event` with the mutex, after the earlier events and possibly after returning, unless the scheduler stops.
  void PostEvent(Task event);

  // Starts nothing more, and runs `on_stopped` as a blocking task once no work or event is running.
  void Stop(Task on_stopped);

  // Waits for the mutex and runs `event` with it, even after the stop. `event` must not schedule anything.
  void RunLocked(const Task& event);

 private:
  struct Entry {
    uint64_t priority;
    uint64_t sequence;
    Work work;

    bool operator<(const Entry& other) const {
      return std::pair(priority, sequence) > std::pair(other.priority, other.sequence);
    }
  };

  void RunWorker() ABSL_LOCKS_EXCLUDED(queue_mutex_);
  // These two release the mutex in between.
  void Execute(const std::function<Task()>& work) ABSL_EXCLUSIVE_LOCKS_REQUIRED(queue_mutex_);
  void AddEvent(Task event) ABSL_EXCLUSIVE_LOCKS_REQUIRED(queue_mutex_);
  void UnlockAndStartWorkers() ABSL_UNLOCK_FUNCTION(queue_mutex_);
  bool RunEvents(const std::vector<Task>& events) ABSL_LOCKS_EXCLUDED(queue_mutex_);  // Returns false after a failure.
  void NotifyIfStopped() ABSL_EXCLUSIVE_LOCKS_REQUIRED(queue_mutex_);

  Environment& environment_;
  const uint64_t admission_id_ = current_admission_id;
  const Task on_progress_;
  const std::function<void(std::exception_ptr)> on_failure_;

  std::mutex control_mutex_;
  std::vector<Entry> scheduled_entries_;  // By the events that are running.
  uint64_t next_sequence_ = 0;
  Duration wake_time_ = Duration::max();

  SpinningMutex queue_mutex_;
  std::vector<Entry> queue_ ABSL_GUARDED_BY(queue_mutex_);  // A heap.
  std::vector<Task> events_ ABSL_GUARDED_BY(queue_mutex_);
  bool is_running_events_ ABSL_GUARDED_BY(queue_mutex_) = false;
  std::vector<int> free_worker_indexes_ ABSL_GUARDED_BY(queue_mutex_);
  size_t posted_worker_count_ ABSL_GUARDED_BY(queue_mutex_) = 0;  // Posted and not yet running.
  int running_task_count_ ABSL_GUARDED_BY(queue_mutex_) = 0;
  Duration busy_time_ ABSL_GUARDED_BY(queue_mutex_) = Duration::zero();
  bool is_halted_ ABSL_GUARDED_BY(queue_mutex_) = false;
  Task on_stopped_ ABSL_GUARDED_BY(queue_mutex_);
};

}  // namespace lockstep
