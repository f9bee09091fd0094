#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>

#include "common/server_monitor.h"
#include "connectors/kafka/client/broker_outages.h"
#include "connectors/kafka/client/connection_pool.h"
#include "connectors/kafka/client/oauth_token.h"
#include "connectors/kafka/protocol/api.h"
#include "connectors/kafka/protocol/fetch.h"

namespace lockstep {

class MetadataResolver;

// What a group of connections shares. Thread-safe.
class ConnectionContext final : public ServerMonitor {
 public:
  explicit ConnectionContext(KafkaClientOptions options);
  ~ConnectionContext() override;

  const KafkaClientOptions& options() const { return options_; }
  const BrokerOutages& outages() const { return outages_; }
  ConnectionPool& pool() { return *pool_; }

  MetadataResolver& GetMetadataResolver();
  // Loads the certificates on first use.
  std::shared_ptr<SSL_CTX> GetTlsContext();
  // Returns the SASL options, with a current token as the password if the mechanism has one. May block.
  SaslOptions GetSaslCredentials(const BrokerAddress& address);
  // Makes the next connection load the certificates and get a token again.
  void DiscardCredentials();

  void RecordCallStart(const BrokerAddress& address);
  void RecordCallEnd(const BrokerAddress& address, bool has_response);
  // Ends the broker's silence, unless a call that RecordCallStart has announced still awaits its response.
  void RecordUnmonitoredResponse(const BrokerAddress& address);
  std::optional<Address> FindSilentServer(std::chrono::milliseconds min_duration) const override;
  bool HasEverResponded(const Address& address) const override;
  bool ProbeServer(const Address& address, std::chrono::milliseconds timeout) const override;
  bool IsServerReliable(const Address& address, std::chrono::milliseconds timeout) const override;

 private:
  struct BrokerActivity {
    bool has_ever_responded = false;
    int running_call_count = 0;
    std::chrono::steady_clock::time_point last_call_start;  // Since then, a call has always been running.
    std::chrono::steady_clock::time_point last_call_end;
    std::optional<std::chrono::steady_clock::time_point> silence_start;  // Of the first call since the last response.
  };

  const KafkaClientOptions options_;
  const std::shared_ptr<ConnectionPool> pool_ = ConnectionPool::FindOrCreate(options_);
  mutable std::mutex mutex_;
  std::map<BrokerAddress, BrokerActivity> activities_;
  BrokerOutages& outages_ = pool_->outages();
  std::shared_ptr<SSL_CTX> tls_context_;
  OAuthTokenCache token_cache_;
  std::unique_ptr<MetadataResolver> metadata_resolver_;  // Last, because its threads use the other members.
};

using ResponseParser = std::function<void(WireReader& response)>;

// Sends one request at a time to one broker. On demand, and again after a failure, it takes a session from the pool or
// opens one. Not thread-safe.
class BrokerConnection {
 public:
  // `context` must outlive the connection. Calls fail once `cancellation_descriptor`, if not -1, is readable.
  // Unless `is_monitored`, the context does not learn of the calls.
  BrokerConnection(ConnectionContext& context, BrokerAddress address, int cancellation_descriptor,
                   bool is_monitored = true)
      : context_(context),
        address_(std::move(address)),
        cancellation_descriptor_(cancellation_descriptor),
        is_monitored_(is_monitored) {}
  BrokerConnection(const BrokerConnection&) = delete;
  BrokerConnection& operator=(const BrokerConnection&) = delete;
  ~BrokerConnection();  // Returns its session to the pool.

  // Blocks until `parse_response` has run; it need not read the whole response. Throws what it throws, TransientError
  // if the request may or may not have taken effect, and JobError for rejected credentials or too old a broker.
  void Call(const KafkaApi& api, const WireWriter& request, const ResponseParser& parse_response);

  // As Call, for the request of WriteFetchRequest.
  std::vector<FetchedPartition> FetchPartitions(std::span<const PartitionFetch> partitions, bool reads_committed,
                                                size_t max_response_bytes = kMaxFetchResponseBytes);

  // A broker that enforces a quota reads no request of this connection before throttle_end_time().
  void RecordThrottleTime(int32_t throttle_time_ms) {
    if (throttle_time_ms > 0)
      throttle_end_time_ = std::chrono::steady_clock::now() + std::chrono::milliseconds(throttle_time_ms);
  }
  std::chrono::steady_clock::time_point throttle_end_time() const { return throttle_end_time_; }

  // Opens a new session. Throws as Call does.
  void Connect();

  // Returns the version in which a call sends `api`. Requires a connection, as in a ResponseParser.
  int16_t GetVersion(const KafkaApi& api) const {
    return std::min(api.version, session_->version_ranges.at(api.key).second);
  }

 private:
  // Runs `exchange` on a connection, with `api` in the newest version that the broker supports.
  void CallNegotiated(KafkaApi api, const std::function<void(const KafkaApi& api)>& exchange);
  // Replaces with kUnknownTopicId the response for each of `partitions` whose topic name has got another id.
  void ConfirmTopicIds(std::span<const PartitionFetch> partitions, std::vector<FetchedPartition>& response);
  void ReadApiVersions();
  void Authenticate();
  void Exchange(const KafkaApi& api, const WireWriter& request, const ResponseParser& parse_response);

  ConnectionContext& context_;
  const BrokerAddress address_;
  const int cancellation_descriptor_;
  const bool is_monitored_;
  std::unique_ptr<BrokerSession> session_;
  uint32_t correlation_id_ = 0;
  std::chrono::steady_clock::time_point throttle_end_time_;
};

}  // namespace lockstep
