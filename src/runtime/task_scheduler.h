#pragma once

#include <cstdint>
#include <exception>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "common/environment.h"

namespace lockstep {

// Runs an engine's work on the node's threads, and owns the one mutex that guards the engine's control state.
// Data is processed without the mutex; only the decisions between tasks hold it.
class TaskScheduler : public std::enable_shared_from_this<TaskScheduler> {
 public:
  // Runs without the mutex, and returns a function that then runs with it. No two tasks have the same `worker_index`
  // at once, and it is below the parallelism.
  using Work = std::function<Task(int worker_index)>;

  // Both callbacks run with the mutex: `on_progress` after every piece of work or event, and `on_failure` for the first
  // exception, after which nothing more starts.
  TaskScheduler(Environment& environment, int parallelism, Task on_progress,
                std::function<void(std::exception_ptr)> on_failure);

  // These require the mutex. The least `priority` runs first. Blocking work has no worker index.
  void Schedule(uint64_t priority, Work work);
  void ScheduleBlocking(std::function<Task()> work);
  void WakeAt(Duration time);  // Makes `on_progress` run then, unless it is to run earlier.
  Duration GetTime() const { return environment_.GetMonotonicTime(); }
  Duration busy_time() const { return busy_time_; }

  // Runs `event` with the mutex, unless the scheduler has stopped.
  void HandleEvent(const Task& event);

  // Starts nothing more, and runs `on_stopped` as a blocking task once no work is running.
  void Stop(Task on_stopped);

  std::unique_lock<std::mutex> Lock();

 private:
  struct Entry {
    uint64_t priority;
    uint64_t sequence;
    Work work;

    bool operator<(const Entry& other) const {
      return std::pair(priority, sequence) > std::pair(other.priority, other.sequence);
    }
  };

  void RunWorker();
  // Runs `work` with `lock` released, and then its completion.
  void Execute(const std::function<Task()>& work, std::unique_lock<std::mutex>& lock);
  void Dispatch(const Task& event);
  void StartWorkers();
  void NotifyIfStopped();

  Environment& environment_;
  const Task on_progress_;
  const std::function<void(std::exception_ptr)> on_failure_;

  std::mutex mutex_;
  std::vector<Entry> queue_;  // A heap.
  uint64_t next_sequence_ = 0;
  std::vector<int> free_worker_indexes_;
  size_t posted_worker_count_ = 0;  // Posted and not yet running.
  int running_task_count_ = 0;
  Duration wake_time_ = Duration::max();
  Duration busy_time_{};
  bool is_halted_ = false;
  Task on_stopped_;
};

}  // namespace lockstep
