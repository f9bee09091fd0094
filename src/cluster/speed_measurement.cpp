#include "cluster/speed_measurement.h"

#include <algorithm>
#include <atomic>
#include <ctime>
#include <thread>
#include <vector>

namespace lockstep {
namespace {

using Clock = std::chrono::steady_clock;

constexpr int kMultiplicationsPerStep = 10'000;

Duration GetCpuTime(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

// Returns the number of multiplications, which is positive even if the thread starts after `deadline`.
uint64_t MultiplyUntil(Clock::time_point deadline) {
  volatile uint64_t result = 1;  // Keeps the compiler from removing the loop.
  uint64_t count = 0;
  do {
    uint64_t value = result;
    for (int index = 0; index < kMultiplicationsPerStep; ++index) value = (value ^ value >> 29) * 0x9e3779b97f4a7c15;
    result = value;
    count += kMultiplicationsPerStep;
  } while (Clock::now() < deadline);
  return count;
}

}  // namespace

double MeasureThreadSpeed(size_t thread_count, Duration duration) {
  const Clock::time_point start_time = Clock::now();
  const Duration process_start_time = GetCpuTime(CLOCK_PROCESS_CPUTIME_ID);
  std::atomic<uint64_t> multiplication_count = 0;
  std::atomic<int64_t> thread_nanoseconds = 1;
  std::vector<std::jthread> threads(thread_count);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      multiplication_count += MultiplyUntil(start_time + duration);
      thread_nanoseconds += GetCpuTime(CLOCK_THREAD_CPUTIME_ID).count();
    });
  }
  threads.clear();
  const std::chrono::duration<double> process_time = GetCpuTime(CLOCK_PROCESS_CPUTIME_ID) - process_start_time;
  const double cpu_share = process_time / (Clock::now() - start_time) / static_cast<double>(thread_count);
  return std::min(cpu_share, 1.0) * static_cast<double>(multiplication_count) / static_cast<double>(thread_nanoseconds);
}

}  // namespace lockstep
