#include "connectors/kafka/client/connection_pool.h"

#include <absl/cleanup/cleanup.h>

#include <utility>

namespace lockstep {
namespace {

constexpr int kConcurrentTableLookupCount = 2;
// Below the few minutes after which a NAT gateway or load balancer silently drops an idle connection.
constexpr std::chrono::minutes kMaxIdleDuration{1};

struct PoolRegistry {
  std::mutex mutex;
  std::vector<std::weak_ptr<ConnectionPool>> pools;  // Guarded by `mutex`.
};

}  // namespace

std::shared_ptr<ConnectionPool> ConnectionPool::FindOrCreate(const KafkaClientOptions& options) {
  static PoolRegistry& registry = *new PoolRegistry();  // Threads may still use it while the process exits.
  const std::scoped_lock lock(registry.mutex);
  std::erase_if(registry.pools, [](const auto& entry) { return entry.expired(); });
  for (const std::weak_ptr<ConnectionPool>& entry : registry.pools) {
    if (std::shared_ptr<ConnectionPool> pool = entry.lock(); pool != nullptr && pool->options_ == options) return pool;
  }
  auto pool = std::make_shared<ConnectionPool>(options);
  registry.pools.push_back(pool);
  return pool;
}

std::unique_ptr<BrokerSession> ConnectionPool::TakeSession(const BrokerAddress& address) {
  const auto min_response_time = std::chrono::steady_clock::now() - kMaxIdleDuration;
  const std::scoped_lock lock(mutex_);
  for (auto& sessions = idle_sessions_[address]; !sessions.empty();) {
    std::unique_ptr<BrokerSession> session = std::move(sessions.back());
    sessions.pop_back();
    if (session->last_response_time >= min_response_time && session->IsUsable()) return session;
  }
  return nullptr;
}

void ConnectionPool::ReturnSession(const BrokerAddress& address, std::unique_ptr<BrokerSession> session) {
  const int64_t client_count = client_token_.use_count() - 1;
  const std::scoped_lock lock(mutex_);
  auto& sessions = idle_sessions_[address];
  sessions.push_back(std::move(session));
  const int64_t excess_count = std::ssize(sessions) - client_count - kConcurrentTableLookupCount;
  if (excess_count > 0) sessions.erase(sessions.begin(), sessions.begin() + excess_count);
}

void ConnectionPool::CloseSessions(const BrokerAddress& address) {
  const std::scoped_lock lock(mutex_);
  idle_sessions_.erase(address);
}

void ConnectionPool::RunTableLookup(const std::function<void()>& lookup) {
  {
    std::unique_lock lock(mutex_);
    lookup_end_.wait_for(lock, kMaxTableLookupWait,
                         [this] { return running_lookup_count_ < kConcurrentTableLookupCount; });
    ++running_lookup_count_;
  }
  const absl::Cleanup finish_lookup = [this] {
    const std::scoped_lock lock(mutex_);
    --running_lookup_count_;
    lookup_end_.notify_one();
  };
  lookup();
}

}  // namespace lockstep
