#include "runtime/task_scheduler.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace lockstep {
namespace {

// A worker then returns its thread, so that jobs on one node take turns.
constexpr int kMaxTasksPerTurn = 32;

// The mutex is held for about a microsecond, and a sleep in the kernel costs several.
constexpr int kLockAttemptCount = 200;

}  // namespace

TaskScheduler::TaskScheduler(Environment& environment, int parallelism, Task on_progress,
                             std::function<void(std::exception_ptr)> on_failure)
    : environment_(environment),
      on_progress_(std::move(on_progress)),
      on_failure_(std::move(on_failure)),
      free_worker_indexes_(parallelism) {
  std::iota(free_worker_indexes_.begin(), free_worker_indexes_.end(), 0);
}

std::unique_lock<std::mutex> TaskScheduler::Lock() {
  for (int attempt = 0; attempt < kLockAttemptCount; ++attempt) {
    if (mutex_.try_lock()) return {mutex_, std::adopt_lock};
  }
  return std::unique_lock(mutex_);
}

void TaskScheduler::Schedule(uint64_t priority, Work work) {
  queue_.push_back({priority, next_sequence_++, std::move(work)});
  std::push_heap(queue_.begin(), queue_.end());
}

void TaskScheduler::ScheduleBlocking(std::function<Task()> work) {
  environment_.PostBlocking([self = shared_from_this(), work = std::move(work)] {
    std::unique_lock lock = self->Lock();
    if (self->is_halted_) return;
    self->Execute(work, lock);
    self->StartWorkers();
  });
}

void TaskScheduler::WakeAt(Duration time) {
  if (time >= wake_time_) return;
  wake_time_ = time;
  environment_.PostDelayed(std::max(time - GetTime(), Duration::zero()), [weak_self = weak_from_this(), time] {
    if (const auto self = weak_self.lock()) {
      self->HandleEvent([&] {
        if (self->wake_time_ == time) self->wake_time_ = Duration::max();
      });
    }
  });
}

void TaskScheduler::HandleEvent(const Task& event) {
  const std::unique_lock lock = Lock();
  Dispatch(event);
  StartWorkers();
}

void TaskScheduler::Stop(Task on_stopped) {
  const std::unique_lock lock = Lock();
  is_halted_ = true;
  on_stopped_ = std::move(on_stopped);
  NotifyIfStopped();
}

void TaskScheduler::RunWorker() {
  std::unique_lock lock = Lock();
  --posted_worker_count_;
  const int worker_index = free_worker_indexes_.back();
  free_worker_indexes_.pop_back();
  for (int count = 0; count < kMaxTasksPerTurn && !queue_.empty() && !is_halted_; ++count) {
    std::pop_heap(queue_.begin(), queue_.end());
    Work work = std::move(queue_.back().work);
    queue_.pop_back();
    StartWorkers();
    const Duration start_time = GetTime();
    // The work's captures, which can be large, are freed without the mutex too.
    Execute([&] { return std::exchange(work, nullptr)(worker_index); }, lock);
    busy_time_ += GetTime() - start_time;
  }
  free_worker_indexes_.push_back(worker_index);
  StartWorkers();
}

void TaskScheduler::Execute(const std::function<Task()>& work, std::unique_lock<std::mutex>& lock) {
  ++running_task_count_;
  lock.unlock();
  Task completion;
  try {
    completion = work();
  } catch (...) {
    completion = [error = std::current_exception()] { std::rethrow_exception(error); };
  }
  lock = Lock();
  Dispatch(completion);
  completion = nullptr;
  --running_task_count_;
  NotifyIfStopped();
}

void TaskScheduler::Dispatch(const Task& event) {
  if (is_halted_) return;
  try {
    event();
    on_progress_();
  } catch (...) {
    is_halted_ = true;
    on_failure_(std::current_exception());
  }
}

void TaskScheduler::StartWorkers() {
  while (!is_halted_ && posted_worker_count_ < std::min(queue_.size(), free_worker_indexes_.size())) {
    ++posted_worker_count_;
    environment_.PostCompute([self = shared_from_this()] { self->RunWorker(); });
  }
}

void TaskScheduler::NotifyIfStopped() {
  if (!on_stopped_ || running_task_count_ != 0) return;
  queue_.clear();
  environment_.PostBlocking(std::exchange(on_stopped_, nullptr));
}

}  // namespace lockstep
