#pragma once

#include <unistd.h>

#include <chrono>
#include <condition_variable>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "connectors/kafka/client/broker_outages.h"
#include "connectors/kafka/client/broker_socket.h"
#include "connectors/kafka/client/client_options.h"

namespace lockstep {

// A socket, and what its handshake has negotiated.
struct BrokerSession {
  BrokerSession(const BrokerAddress& address, std::chrono::milliseconds timeout, int cancellation_descriptor)
      : socket(address, timeout, cancellation_descriptor) {}

  // A forked node inherits the pool, and would read the responses to its siblings' requests.
  bool IsUsable() const {
    return process_id == ::getpid() && std::chrono::steady_clock::now() < expiry_time && !socket.IsClosedByPeer();
  }

  BrokerSocket socket;
  const pid_t process_id = ::getpid();
  std::map<int16_t, std::pair<int16_t, int16_t>> version_ranges;  // By API key.
  std::chrono::steady_clock::time_point expiry_time = std::chrono::steady_clock::time_point::max();
  std::chrono::steady_clock::time_point last_response_time;
};

// The idle sessions of all tables of a process that have equal client options. Their number follows that of the
// clients in use, so a sink to which this node does not write costs no connection (journal/kafka-connections.md).
// Thread-safe.
class ConnectionPool {
 public:
  static std::shared_ptr<ConnectionPool> FindOrCreate(const KafkaClientOptions& options);

  explicit ConnectionPool(KafkaClientOptions options) : options_(std::move(options)) {}

  // While the result exists, the pool keeps one more idle session with each broker.
  std::shared_ptr<const void> RegisterClient() const { return client_token_; }

  // Shared, because the leader's listings can see an outage that ends before an attempt compiles its own plan. Calls
  // with other options, which may be wrong, are no evidence, and nor are those of a time before the pool's clients.
  BrokerOutages& outages() { return outages_; }

  // Returns nullptr if there is no usable one.
  std::unique_ptr<BrokerSession> TakeSession(const BrokerAddress& address);
  // `session` must have no request in flight.
  void ReturnSession(const BrokerAddress& address, std::unique_ptr<BrokerSession> session);
  // Follows the failure of a session. Each idle one could otherwise cost a request timeout of its own.
  void CloseSessions(const BrokerAddress& address);

  // Runs a lookup that every node makes for every table. These take turns, so that they share sessions, but none waits
  // for longer than kMaxTableLookupWait.
  void RunTableLookup(const std::function<void()>& lookup);
  static constexpr std::chrono::seconds kMaxTableLookupWait{1};

 private:
  const KafkaClientOptions options_;
  const std::shared_ptr<const void> client_token_ = std::make_shared<char>();
  BrokerOutages outages_;

  std::mutex mutex_;  // Guards the members below.
  int running_lookup_count_ = 0;
  std::condition_variable lookup_end_;
  // The most recently used is the last.
  std::map<BrokerAddress, std::vector<std::unique_ptr<BrokerSession>>> idle_sessions_;
};

}  // namespace lockstep
