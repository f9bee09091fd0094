#include "cluster/thread_environment.h"

#include <asio/executor_work_guard.hpp>
#include <asio/io_context.hpp>
#include <asio/post.hpp>
#include <asio/steady_timer.hpp>
#include <pthread.h>

#include <condition_variable>
#include <deque>
#include <future>
#include <mutex>
#include <thread>
#include <vector>

namespace lockstep {
namespace {

// Each sink may block a thread during an outage, and the log must still find one.
constexpr size_t kMaxBlockingThreadCount = 2048;

// Runs tasks in order of posting. It starts a thread whenever a task would otherwise wait.
class ThreadPool {
 public:
  ThreadPool(const char* thread_name, size_t max_thread_count)
      : thread_name_(thread_name), max_thread_count_(max_thread_count) {}

  void Post(Task task) {
    std::unique_lock lock(mutex_);
    tasks_.push_back(std::move(task));
    if (!idle_threads_.empty()) {
      // The thread that ran last has the warmest caches.
      IdleThread* thread = idle_threads_.back();
      idle_threads_.pop_back();
      thread->is_woken = true;
      lock.unlock();
      thread->condition.notify_one();
    } else if (thread_count_ < max_thread_count_) {
      ++thread_count_;
      lock.unlock();
      std::thread([this] { RunTasks(); }).detach();
    }
  }

  size_t max_thread_count() const { return max_thread_count_; }

  Duration GetBusyTime() {
    const std::lock_guard lock(mutex_);
    UpdateBusyTime();
    return busy_time_;
  }

 private:
  void UpdateBusyTime() {
    const auto now = std::chrono::steady_clock::now();
    busy_time_ += running_task_count_ * (now - std::exchange(update_time_, now));
  }

  struct IdleThread {
    std::condition_variable condition;
    bool is_woken = false;
  };

  [[noreturn]] void RunTasks() {
    pthread_setname_np(pthread_self(), thread_name_);
    IdleThread self;
    std::unique_lock lock(mutex_);
    while (true) {
      if (tasks_.empty()) {
        self.is_woken = false;
        idle_threads_.push_back(&self);
        self.condition.wait(lock, [&] { return self.is_woken; });
        continue;
      }
      Task task = std::move(tasks_.front());
      tasks_.pop_front();
      UpdateBusyTime();
      ++running_task_count_;
      lock.unlock();
      std::exchange(task, nullptr)();
      lock.lock();
      UpdateBusyTime();
      --running_task_count_;
    }
  }

  const char* thread_name_;
  size_t max_thread_count_;
  std::mutex mutex_;
  std::deque<Task> tasks_;
  std::vector<IdleThread*> idle_threads_;
  size_t thread_count_ = 0;
  int running_task_count_ = 0;
  Duration busy_time_{};
  std::chrono::steady_clock::time_point update_time_;
};

// Returns multiplications per nanosecond of elapsed time.
double MeasureThreadSpeed(Duration duration) {
  constexpr int kMultiplicationsPerStep = 10'000;
  const auto start_time = std::chrono::steady_clock::now();
  volatile uint64_t result = 1;  // Keeps the compiler from removing the loop.
  for (double count = kMultiplicationsPerStep;; count += kMultiplicationsPerStep) {
    uint64_t value = result;
    for (int index = 0; index < kMultiplicationsPerStep; ++index) value = (value ^ value >> 29) * 0x9e3779b97f4a7c15;
    result = value;
    const Duration elapsed_time = std::chrono::steady_clock::now() - start_time;
    if (elapsed_time >= duration) return count / static_cast<double>(elapsed_time.count());
  }
}

}  // namespace

struct ThreadEnvironment::State {
  explicit State(int compute_thread_count) : compute_pool("compute", compute_thread_count) {}

  asio::io_context io_context;
  ThreadPool compute_pool;
  ThreadPool blocking_pool{"blocking", kMaxBlockingThreadCount};
  Task after_blocking_task;
};

ThreadEnvironment::ThreadEnvironment(int compute_thread_count)
    : state_(std::make_unique<State>(compute_thread_count)) {}

ThreadEnvironment::~ThreadEnvironment() = default;

ThreadEnvironment& ThreadEnvironment::Create(int compute_thread_count, Task after_blocking_task) {
  auto* environment = new ThreadEnvironment(compute_thread_count);
  environment->state_->after_blocking_task = std::move(after_blocking_task);
  return *environment;
}

asio::io_context& ThreadEnvironment::io_context() { return state_->io_context; }

void ThreadEnvironment::RunEventLoop() {
  const auto work_guard = asio::make_work_guard(state_->io_context);
  state_->io_context.run();
}

void ThreadEnvironment::StopEventLoop() { state_->io_context.stop(); }

Duration ThreadEnvironment::GetMonotonicTime() const { return std::chrono::steady_clock::now().time_since_epoch(); }

int64_t ThreadEnvironment::GetWallTimeMs() const {
  return std::chrono::system_clock::now().time_since_epoch() / std::chrono::milliseconds(1);
}

void ThreadEnvironment::PostCompute(Task task) { state_->compute_pool.Post(std::move(task)); }

void ThreadEnvironment::PostBlocking(Task task) {
  state_->blocking_pool.Post([this, task = std::move(task)]() mutable {
    std::exchange(task, nullptr)();
    state_->after_blocking_task();
  });
}

void ThreadEnvironment::PostDelayed(Duration delay, Task task) {
  if (delay <= Duration::zero()) return asio::post(state_->io_context, std::move(task));
  auto timer = std::make_shared<asio::steady_timer>(state_->io_context, delay);
  timer->async_wait([timer, task = std::move(task)](const std::error_code&) { task(); });
}

void ThreadEnvironment::Sleep(Duration duration) { std::this_thread::sleep_for(duration); }

Duration ThreadEnvironment::GetComputeTime() const { return state_->compute_pool.GetBusyTime(); }

double ThreadEnvironment::MeasureSpeed(Duration duration) {
  std::vector<std::future<double>> speeds(state_->compute_pool.max_thread_count());
  for (std::future<double>& speed : speeds) {
    auto promise = std::make_shared<std::promise<double>>();
    speed = promise->get_future();
    PostCompute([promise, duration] { promise->set_value(MeasureThreadSpeed(duration)); });
  }
  double speed_sum = 0;
  for (std::future<double>& speed : speeds) speed_sum += speed.get();
  return speed_sum / static_cast<double>(speeds.size());
}

}  // namespace lockstep
