#include "runtime/task_scheduler.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace lockstep {
namespace {

// A worker then returns its thread, so that jobs on one node take turns.
constexpr int kMaxTasksPerTurn = 32;

}  // namespace

TaskScheduler::TaskScheduler(Environment& environment, int parallelism, Task on_progress,
                             std::function<void(std::exception_ptr)> on_failure)
    : environment_(environment),
      on_progress_(std::move(on_progress)),
      on_failure_(std::move(on_failure)),
      free_worker_indexes_(parallelism) {
  std::iota(free_worker_indexes_.begin(), free_worker_indexes_.end(), 0);
}

void TaskScheduler::Schedule(uint64_t priority, Work work) {
  scheduled_entries_.push_back({priority, next_sequence_++, std::move(work)});
}

void TaskScheduler::ScheduleBlocking(std::function<Task()> work) {
  environment_.PostBlocking([self = shared_from_this(), work = std::move(work)] {
    self->queue_mutex_.Lock();
    if (!self->is_halted_) self->Execute(work);
    self->UnlockAndStartWorkers();
  });
}

void TaskScheduler::WakeAt(Duration time) {
  if (time >= wake_time_) return;
  wake_time_ = time;
  environment_.PostDelayed(std::max(time - GetTime(), Duration::zero()), [weak_self = weak_from_this(), time] {
    if (const auto self = weak_self.lock()) {
      self->PostEvent([&wake_time = self->wake_time_, time] {
        if (wake_time == time) wake_time = Duration::max();
      });
    }
  });
}

Duration TaskScheduler::GetBusyTime() {
  queue_mutex_.Lock();
  const Duration busy_time = busy_time_;
  queue_mutex_.Unlock();
  return busy_time;
}

void TaskScheduler::PostEvent(Task event) {
  queue_mutex_.Lock();
  AddEvent(std::move(event));
  UnlockAndStartWorkers();
}

void TaskScheduler::RunLocked(const Task& event) {
  const std::scoped_lock lock(control_mutex_);
  event();
}

void TaskScheduler::Stop(Task on_stopped) {
  queue_mutex_.Lock();
  is_halted_ = true;
  on_stopped_ = std::move(on_stopped);
  NotifyIfStopped();
  queue_mutex_.Unlock();
}

void TaskScheduler::RunWorker() {
  queue_mutex_.Lock();
  --posted_worker_count_;
  const int worker_index = free_worker_indexes_.back();
  free_worker_indexes_.pop_back();
  for (int count = 0; count < kMaxTasksPerTurn && !queue_.empty() && !is_halted_; ++count) {
    std::pop_heap(queue_.begin(), queue_.end());
    Work work = std::move(queue_.back().work);
    queue_.pop_back();
    const Duration start_time = GetTime();
    // The work's captures, which can be large, are freed without a lock too.
    Execute([&] { return std::exchange(work, nullptr)(worker_index); });
    busy_time_ += GetTime() - start_time;
  }
  free_worker_indexes_.push_back(worker_index);
  UnlockAndStartWorkers();
}

void TaskScheduler::Execute(const std::function<Task()>& work) {
  ++running_task_count_;
  UnlockAndStartWorkers();
  Task event;
  RunForJob(admission_id_, [&] {
    try {
      event = work();
    } catch (...) {
      event = [error = std::current_exception()] { std::rethrow_exception(error); };
    }
  });
  queue_mutex_.Lock();
  --running_task_count_;
  AddEvent(std::move(event));
}

void TaskScheduler::AddEvent(Task event) {
  events_.push_back(std::move(event));
  if (std::exchange(is_running_events_, true)) return;
  while (!events_.empty() && !is_halted_) {
    std::vector<Task> events = std::exchange(events_, {});
    UnlockAndStartWorkers();
    bool has_failed = false;
    RunForJob(admission_id_, [&] { has_failed = !RunEvents(events); });
    events.clear();  // Their captures are freed without a lock.
    queue_mutex_.Lock();
    is_halted_ |= has_failed;
    for (Entry& entry : scheduled_entries_) {
      queue_.push_back(std::move(entry));
      std::push_heap(queue_.begin(), queue_.end());
    }
    scheduled_entries_.clear();
  }
  events_.clear();
  is_running_events_ = false;
  NotifyIfStopped();
}

bool TaskScheduler::RunEvents(const std::vector<Task>& events) {
  const std::scoped_lock lock(control_mutex_);
  try {
    for (const Task& event : events) event();
    on_progress_();
    return true;
  } catch (...) {
    on_failure_(std::current_exception());
    return false;
  }
}

void TaskScheduler::UnlockAndStartWorkers() {
  const size_t needed_count = is_halted_ ? 0 : std::min(queue_.size(), free_worker_indexes_.size());
  const size_t added_count = needed_count - std::min(needed_count, posted_worker_count_);
  posted_worker_count_ += added_count;
  // The engine may stop and release this scheduler as soon as the lock is free.
  const std::shared_ptr<TaskScheduler> self = added_count != 0 ? shared_from_this() : nullptr;
  queue_mutex_.Unlock();
  for (size_t count = 0; count < added_count; ++count) environment_.PostCompute([self] { self->RunWorker(); });
}

void TaskScheduler::NotifyIfStopped() {
  if (!on_stopped_ || running_task_count_ != 0 || is_running_events_) return;
  queue_.clear();
  environment_.PostBlocking(std::exchange(on_stopped_, nullptr));
}

}  // namespace lockstep
