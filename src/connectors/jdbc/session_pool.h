#pragma once

#include <chrono>
#include <condition_variable>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

struct pg_conn;

namespace lockstep {

struct PostgresSession {
  struct HandleDeleter {
    void operator()(pg_conn* session) const;
  };

  std::unique_ptr<pg_conn, HandleDeleter> handle;
  std::chrono::steady_clock::time_point open_time;
  std::string password;        // Of the options for which it was opened. It serves no table with another.
  bool may_stay_idle = false;  // The server had enough connection slots left for its other clients.
  std::set<std::string, std::less<>> accessible_catalogs;  // See PostgresConnection::CanAccess.
};

// The sessions that one process has with one server list and user. Thread-safe.
class SessionPool {
 public:
  // The permission to use one session. Its destructor releases it.
  using Slot = std::shared_ptr<const void>;

  // A pool is never destroyed.
  static SessionPool& FindOrCreate(const std::map<std::string, std::string>& parameters);

  // Returns nullptr after `timeout`. A `client_name` without a slot gets an additional one while another client's has
  // been held for long, so that a lock on one table stops no other.
  Slot TryAcquireSlot(const std::string& client_name, std::chrono::milliseconds timeout);

  // Without one for `password`, it closes another if the caller's new session would exceed the limit.
  std::optional<PostgresSession> TakeIdleSession(const std::string& password);

  // Closes `session` unless it is taken again soon, or if it is old. The server's other clients then get its connection
  // slot, and its successor gets the server's current settings.
  void AddIdleSession(PostgresSession session);

  // Returns how often in a row the statement has timed out. Executions that overlap count once, because one stall ends
  // them all.
  int CountTimeout(const std::string& statement_key, std::chrono::steady_clock::time_point start_time);
  void ResetTimeoutCount(const std::string& statement_key);

  // The index of the server in the list that has last accepted a session.
  size_t GetPreferredServer();
  void SetPreferredServer(size_t server_index);

 private:
  using TimePoint = std::chrono::steady_clock::time_point;

  struct SlotHolder {
    std::string client_name;
    TimePoint start_time;
  };

  struct IdleSession {
    PostgresSession session;
    TimePoint expiry_time;
  };

  struct TimeoutSeries {
    int count = 0;
    TimePoint last_time;
  };

  void CloseExpiredSessions();

  std::mutex mutex_;  // Guards the other members.
  std::condition_variable slot_released_;
  std::list<SlotHolder> slot_holders_;      // The oldest is the first.
  std::vector<IdleSession> idle_sessions_;  // The most recently used is the last.
  std::map<std::string, TimeoutSeries> timeouts_by_statement_;
  bool has_expiry_thread_ = false;
  size_t preferred_server_index_ = 0;
};

}  // namespace lockstep
