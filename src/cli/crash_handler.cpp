#include "cli/crash_handler.h"

#include <semaphore.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <thread>

#include "common/job_attribution.h"

namespace lockstep {
namespace {

struct FatalSignal {
  int number;
  const char* cause;
  struct sigaction previous_action;
};

// SIGBUS is missing because it means a fault of the node's disk or memory.
std::array<FatalSignal, 4> fatal_signals = {{{SIGSEGV, "a segmentation fault"},
                                             {SIGILL, "an illegal instruction"},
                                             {SIGFPE, "an arithmetic fault"},
                                             {SIGABRT, "an abort"}}};

// The crashed thread may hold a lock that the reporter needs.
constexpr int kReportTimeoutMs = 2000;

struct Crash {
  std::atomic<uint64_t> admission_id = 0;
  std::atomic<const char*> cause = nullptr;
  sem_t occurrence{};
  std::atomic<bool> is_reported = false;
} first_crash;

// Async-signal-safe.
void WaitForReport(const char* cause) {
  uint64_t no_id = 0;
  if (current_admission_id != 0 && first_crash.admission_id.compare_exchange_strong(no_id, current_admission_id)) {
    first_crash.cause = cause;
    sem_post(&first_crash.occurrence);
  }
  constexpr timespec kMillisecond{.tv_nsec = 1'000'000};
  for (int time_ms = 0; time_ms < kReportTimeoutMs && first_crash.admission_id != 0 && !first_crash.is_reported;
       ++time_ms) {
    nanosleep(&kMillisecond, nullptr);
  }
}

void HandleFatalSignal(int number, siginfo_t* details, void* /*context*/) {
  const FatalSignal& signal = *std::ranges::find(fatal_signals, number, &FatalSignal::number);
  const bool is_from_kernel = details->si_code > 0;
  if (is_from_kernel || details->si_pid == getpid()) WaitForReport(signal.cause);
  sigaction(number, &signal.previous_action, nullptr);
  raise(number);  // It is delivered after the return, so a core dump has the thread's original stack.
}

void RunReporter(const CrashReporter& reporter) {
  while (sem_wait(&first_crash.occurrence) != 0) {  // A signal has interrupted it.
  }
  try {
    reporter(first_crash.admission_id, first_crash.cause.load());
  } catch (const std::exception& error) {
    spdlog::error("cannot report the node's crash: {}", error.what());
  }
  first_crash.is_reported = true;
}

}  // namespace

void InstallCrashHandler(CrashReporter reporter) {
  sem_init(&first_crash.occurrence, 0, 0);
  std::thread(RunReporter, std::move(reporter)).detach();
  struct sigaction action{};
  action.sa_sigaction = HandleFatalSignal;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  for (FatalSignal& signal : fatal_signals) sigaction(signal.number, &action, &signal.previous_action);
}

void ReportFatalException(const std::exception& error) { WaitForReport(error.what()); }

}  // namespace lockstep
