#include "connectors/jdbc/session_pool.h"

#include <absl/cleanup/cleanup.h>
#include <libpq-fe.h>
#include <poll.h>
#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <functional>
#include <thread>
#include <utility>

namespace lockstep {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// A server accepts 100 sessions by default, and a job can have dozens of sinks on each node.
constexpr size_t kMaxSlotCount = 8;
constexpr std::chrono::seconds kMaxExclusiveTime = 1s;
constexpr std::chrono::seconds kMaxIdleTime = 3s;
constexpr std::chrono::seconds kMaxSessionAge = 20s;
constexpr std::chrono::milliseconds kExpiryPollInterval = 500ms;

// A command can open a session before it forks its nodes, which must inherit no lock of libpq or OpenSSL.
std::mutex& GetForkMutex() {
  static std::mutex mutex;
  [[maybe_unused]] static const int kStatus =
      pthread_atfork([] { mutex.lock(); }, [] { mutex.unlock(); }, [] { mutex.unlock(); });
  return mutex;
}

// It can also open one before it blocks the signals that it waits for.
void StartThreadWithoutSignals(std::function<void()> function) {
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  const absl::Cleanup restore_signals = [&] { pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr); };
  GetForkMutex();
  std::thread(std::move(function)).detach();
}

}  // namespace

void PostgresSession::HandleDeleter::operator()(pg_conn* session) const { PQfinish(session); }

SessionPool& SessionPool::FindOrCreate(const std::map<std::string, std::string>& parameters) {
  static std::mutex mutex;
  // Blocking threads may outlive static destructors.
  static auto& pools = *new std::map<std::pair<pid_t, std::map<std::string, std::string>>, SessionPool>();
  const std::scoped_lock lock(mutex);
  // A forked node must neither use nor finish the sessions of its parent.
  return pools[{::getpid(), parameters}];
}

SessionPool::Slot SessionPool::TryAcquireSlot(const std::string& client_name, std::chrono::milliseconds timeout) {
  const auto has_free_slot = [&] {
    return slot_holders_.size() < kMaxSlotCount ||
           (Clock::now() > slot_holders_.front().start_time + kMaxExclusiveTime &&
            std::ranges::count(slot_holders_, client_name, &SlotHolder::client_name) == 0);
  };
  std::unique_lock lock(mutex_);
  if (!slot_released_.wait_for(lock, timeout, has_free_slot)) return nullptr;
  const auto holder = slot_holders_.insert(slot_holders_.end(), {client_name, Clock::now()});
  lock.unlock();
  return {this, [this, holder](const void* /*pool*/) {
            const std::scoped_lock release_lock(mutex_);
            slot_holders_.erase(holder);
            slot_released_.notify_all();
          }};
}

std::optional<PostgresSession> SessionPool::TakeIdleSession(const std::string& password) {
  const std::scoped_lock lock(mutex_);
  for (auto entry = idle_sessions_.end(); entry != idle_sessions_.begin();) {
    if ((--entry)->session.password != password) continue;
    PostgresSession session = std::move(entry->session);
    entry = idle_sessions_.erase(entry);
    // An idle session becomes readable when the server ends it.
    if (pollfd socket{PQsocket(session.handle.get()), POLLIN}; poll(&socket, 1, 0) == 0) return session;
  }
  if (!idle_sessions_.empty() && idle_sessions_.size() + slot_holders_.size() > kMaxSlotCount)
    idle_sessions_.erase(idle_sessions_.begin());
  return std::nullopt;
}

void SessionPool::AddIdleSession(PostgresSession session) {
  const std::scoped_lock lock(mutex_);
  if (!session.may_stay_idle || Clock::now() > session.open_time + kMaxSessionAge ||
      idle_sessions_.size() >= kMaxSlotCount)
    return;
  idle_sessions_.push_back({std::move(session), Clock::now() + kMaxIdleTime});
  if (!std::exchange(has_expiry_thread_, true)) StartThreadWithoutSignals([this] { CloseExpiredSessions(); });
}

void SessionPool::CloseExpiredSessions() {
  while (true) {
    std::this_thread::sleep_for(kExpiryPollInterval);
    const std::scoped_lock lock(mutex_, GetForkMutex());
    std::erase_if(idle_sessions_, [](const IdleSession& entry) { return Clock::now() > entry.expiry_time; });
    has_expiry_thread_ = !idle_sessions_.empty();
    if (!has_expiry_thread_) return;
  }
}

int SessionPool::CountTimeout(const std::string& statement_key, Clock::time_point start_time) {
  const std::scoped_lock lock(mutex_);
  TimeoutSeries& series = timeouts_by_statement_[statement_key];
  if (start_time > series.last_time) series = {series.count + 1, Clock::now()};
  return series.count;
}

void SessionPool::ResetTimeoutCount(const std::string& statement_key) {
  const std::scoped_lock lock(mutex_);
  timeouts_by_statement_.erase(statement_key);
}

size_t SessionPool::GetPreferredServer() {
  const std::scoped_lock lock(mutex_);
  return preferred_server_index_;
}

void SessionPool::SetPreferredServer(size_t server_index) {
  const std::scoped_lock lock(mutex_);
  preferred_server_index_ = server_index;
}

}  // namespace lockstep
