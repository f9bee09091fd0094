#pragma once

#include <algorithm>
#include <map>

#include "common/environment.h"

namespace lockstep {

// By default, only delays take time.
class VirtualTimeEnvironment final : public Environment {
 public:
  Duration GetMonotonicTime() const override { return now_ += clock_read_duration_; }
  int64_t GetWallTimeMs() const override { return 0; }
  void PostCompute(Task task) override { PostDelayed({}, std::move(task)); }
  void PostBlocking(Task task) override { PostDelayed({}, std::move(task)); }
  void PostDelayed(Duration delay, Task task) override { tasks_.emplace(now_ + delay, std::move(task)); }
  void Sleep(Duration /*duration*/) override {}
  Duration GetComputeTime() const override { return {}; }
  double MeasureSpeed(Duration /*duration*/) override { return 1; }

  void SetClockReadDuration(Duration duration) { clock_read_duration_ = duration; }

  // Returns false if there is none.
  bool RunNextTask() {
    if (tasks_.empty()) return false;
    const auto entry = tasks_.extract(tasks_.begin());
    now_ = std::max(now_, entry.key());
    entry.mapped()();
    return true;
  }

 private:
  mutable Duration now_{};
  Duration clock_read_duration_{};
  std::multimap<Duration, Task> tasks_;
};

}  // namespace lockstep
