#include "connectors/kafka/client/broker_connection.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <future>
#include <set>

#include "common/authentication_error.h"
#include "connectors/kafka/client/metadata_resolver.h"
#include "connectors/kafka/client/msk_iam.h"
#include "connectors/kafka/client/sasl.h"
#include "connectors/kafka/client/tls_context.h"
#include "store/unique_name.h"

namespace lockstep {
namespace {

using Clock = std::chrono::steady_clock;

// For requests that any broker can answer at once, so that one that hangs is soon replaced by another.
constexpr std::chrono::milliseconds kShortTimeout{5000};
// Longer than the pause before any retry. A broker that is not asked for this long is no longer needed.
constexpr std::chrono::seconds kMaxCallPause{4};
constexpr uint32_t kMaxResponseSize = 256 << 20;
constexpr size_t kMaxCopiedRequestSize = 64 << 10;
// An overloaded broker serves some connections at once and others late, so one says nothing about the node.
constexpr int kProbeConnectionCount = 8;
// If all nodes' connections fail independently at any one rate, IsServerReliable succeeds and ProbeServer then fails
// in at most 1 of 5,000 probes.
constexpr int kReliabilityRoundCount = 8;
constexpr int kMaxReliabilityFailureCount = 9;
constexpr int kMaxProbeRoundCount = 3;
// A probe's request exceeds a jumbo frame, so that it fails on a path that loses only large packets.
constexpr size_t kProbeClientIdSize = 10'000;

bool CanConnect(KafkaClientOptions options, const ServerMonitor::Address& address, std::chrono::milliseconds timeout) {
  options.request_timeout = timeout;
  options.sasl = {};  // Another node has chosen the address, so it gets no password.
  options.client_id.resize(kProbeClientIdSize, '_');
  ConnectionContext context(std::move(options));
  try {
    BrokerConnection(context, {address.host, address.port}, -1).Connect();
    return true;
  } catch (const TransientError&) {
    return false;
  }
}

// Opens `connection_count` connections concurrently.
int CountSuccessfulConnections(const KafkaClientOptions& options, const ServerMonitor::Address& address,
                               std::chrono::milliseconds timeout, int connection_count) {
  std::vector<std::future<bool>> results(connection_count);
  for (std::future<bool>& result : results)
    result = std::async(std::launch::async, CanConnect, options, address, timeout);
  return static_cast<int>(std::ranges::count_if(results, [](std::future<bool>& result) { return result.get(); }));
}

}  // namespace

ConnectionContext::ConnectionContext(KafkaClientOptions options) : options_(std::move(options)) {}

ConnectionContext::~ConnectionContext() = default;

MetadataResolver& ConnectionContext::GetMetadataResolver() {
  const std::scoped_lock lock(mutex_);
  if (!metadata_resolver_) metadata_resolver_ = std::make_unique<MetadataResolver>(*this);
  return *metadata_resolver_;
}

std::shared_ptr<SSL_CTX> ConnectionContext::GetTlsContext() {
  const std::scoped_lock lock(mutex_);
  if (!tls_context_)
    tls_context_ = CreateTlsContext(options_.reload_secrets ? options_.reload_secrets().tls : options_.tls);
  return tls_context_;
}

void ConnectionContext::DiscardCredentials() {
  token_cache_.DiscardToken();
  const std::scoped_lock lock(mutex_);
  tls_context_ = nullptr;
}

SaslOptions ConnectionContext::GetSaslCredentials(const BrokerAddress& address) {
  SaslOptions sasl = options_.reload_secrets ? options_.reload_secrets().sasl : options_.sasl;
  if (sasl.mechanism == "AWS_MSK_IAM") sasl.password = CreateMskIamMessage(address.host);
  if (sasl.mechanism == "OAUTHBEARER") {
    sasl.password = sasl.uses_iam ? CreateMskIamToken(address.host) : token_cache_.GetToken(sasl);
  }
  return sasl;
}

void ConnectionContext::RecordCallStart(const BrokerAddress& address) {
  const std::scoped_lock lock(mutex_);
  BrokerActivity& activity = activities_[address];
  if (activity.running_call_count++ == 0) activity.last_call_start = Clock::now();
  if (!activity.silence_start) activity.silence_start = Clock::now();
}

void ConnectionContext::RecordCallEnd(const BrokerAddress& address, bool has_response) {
  const std::scoped_lock lock(mutex_);
  BrokerActivity& activity = activities_[address];
  has_response ? outages_.RecordResponse(address) : outages_.RecordFailure(address, activity.last_call_start);
  --activity.running_call_count;
  activity.last_call_end = Clock::now();
  activity.has_ever_responded |= has_response;
  if (has_response) activity.silence_start.reset();
}

void ConnectionContext::RecordUnmonitoredResponse(const BrokerAddress& address) {
  outages_.RecordResponse(address);
  const std::scoped_lock lock(mutex_);
  BrokerActivity& activity = activities_[address];
  activity.has_ever_responded = true;
  if (activity.running_call_count == 0) activity.silence_start.reset();
}

std::optional<ServerMonitor::Address> ConnectionContext::FindSilentServer(
    std::chrono::milliseconds min_duration) const {
  const std::scoped_lock lock(mutex_);
  const Clock::time_point now = Clock::now();
  for (const auto& [address, activity] : activities_) {
    const bool is_needed = activity.running_call_count > 0 || now - activity.last_call_end < kMaxCallPause;
    if (is_needed && activity.silence_start && now - *activity.silence_start >= min_duration) {
      return Address{address.host, address.port};
    }
  }
  return std::nullopt;
}

bool ConnectionContext::HasEverResponded(const Address& address) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = activities_.find({address.host, address.port});
  return entry != activities_.end() && entry->second.has_ever_responded;
}

bool ConnectionContext::ProbeServer(const Address& address, std::chrono::milliseconds timeout) const {
  int success_count = CountSuccessfulConnections(options_, address, timeout, kProbeConnectionCount);
  if (success_count == 0) return false;
  if (success_count > kProbeConnectionCount / 2) return true;
  // A partial failure needs more samples to be distinguished from the rate that IsServerReliable tolerates.
  for (int index = 1; index < kMaxProbeRoundCount; ++index)
    success_count += CountSuccessfulConnections(options_, address, timeout, kProbeConnectionCount);
  return success_count > kMaxProbeRoundCount * kProbeConnectionCount / 2;
}

bool ConnectionContext::IsServerReliable(const Address& address, std::chrono::milliseconds timeout) const {
  int failure_count = 0;
  for (int index = 0; index < kReliabilityRoundCount; ++index) {
    const int success_count = CountSuccessfulConnections(options_, address, timeout, kProbeConnectionCount);
    failure_count += kProbeConnectionCount - success_count;
    // A round without any success may be the start of an outage for all nodes.
    if (success_count == 0 || failure_count > kMaxReliabilityFailureCount) return false;
  }
  return true;
}

BrokerConnection::~BrokerConnection() {
  if (session_) context_.pool().ReturnSession(address_, std::move(session_));
}

void BrokerConnection::Call(const KafkaApi& api, const WireWriter& request, const ResponseParser& parse_response) {
  CallNegotiated(api, [&](const KafkaApi& negotiated_api) { Exchange(negotiated_api, request, parse_response); });
}

std::vector<FetchedPartition> BrokerConnection::FetchPartitions(std::span<const PartitionFetch> partitions,
                                                                bool reads_committed, size_t max_response_bytes) {
  std::vector<FetchedPartition> response;
  CallNegotiated(kFetchApi, [&](const KafkaApi& api) {
    Exchange(api, WriteFetchRequest(partitions, reads_committed, api.version, max_response_bytes),
             [&](WireReader& reader) {
               RecordThrottleTime(reader.ReadInt32());
               response = ReadFetchResponse(reader, partitions, api.version);
             });
  });
  if (GetVersion(kFetchApi) < kFirstFetchVersionWithTopicIds) ConfirmTopicIds(partitions, response);
  return response;
}

// A broker forgets a topic's id before it serves a successor, so an id that it has after a fetch was that of the fetch.
void BrokerConnection::ConfirmTopicIds(std::span<const PartitionFetch> partitions,
                                       std::vector<FetchedPartition>& response) {
  std::set<std::string> names;
  for (const PartitionFetch& fetch : partitions) names.emplace(fetch.topic_name);
  std::set<TopicId> current_ids;
  Call(kMetadataApi, WriteMetadataRequest({names.begin(), names.end()}, /*allows_topic_creation=*/false),
       [&](WireReader& reader) {
         const ClusterMetadata metadata = ReadMetadataResponse(reader);
         for (const auto& [name, topic] : metadata.topics) current_ids.insert(topic.id);
       });
  for (FetchedPartition& fetched : response) {
    if (fetched.error != KafkaError::kTopicAuthorizationFailed && !current_ids.contains(fetched.topic_id)) {
      fetched.error = KafkaError::kUnknownTopicId;
    }
  }
}

void BrokerConnection::CallNegotiated(KafkaApi api, const std::function<void(const KafkaApi& api)>& exchange) {
  if (is_monitored_) context_.RecordCallStart(address_);
  // Every failure to get a response closes the socket.
  const absl::Cleanup record_end = [this] {
    if (is_monitored_) context_.RecordCallEnd(address_, session_ != nullptr);
  };
  if (!session_ || !session_->IsUsable()) session_ = context_.pool().TakeSession(address_);
  if (!session_) Connect();
  session_->socket.set_cancellation_descriptor(cancellation_descriptor_);
  const auto [min_version, max_version] = session_->version_ranges[api.key];
  if (api.version < min_version || api.min_version > max_version) {
    throw JobError(
        "Kafka broker {} does not support version {} of the {} request; Lockstep needs at least Kafka 2.8 or Redpanda "
        "25.3",
        address_.ToString(), api.version, api.name);
  }
  const bool is_short =
      api.key == kMetadataApi.key || api.key == kFindCoordinatorApi.key || api.key == kDescribeConfigsApi.key;
  const auto timeout = context_.options().request_timeout;
  session_->socket.set_timeout(is_short ? std::min(timeout, kShortTimeout) : timeout);
  api.version = GetVersion(api);
  exchange(api);
}

void BrokerConnection::Connect() {
  const KafkaClientOptions& options = context_.options();
  try {
    session_ = std::make_unique<BrokerSession>(address_, std::min(options.request_timeout, kShortTimeout),
                                               cancellation_descriptor_);
    if (options.uses_tls) session_->socket.StartTls(*context_.GetTlsContext(), options.tls.verifies_host_name);
    ReadApiVersions();
    if (!options.sasl.mechanism.empty()) Authenticate();
  } catch (const AuthenticationError&) {
    session_.reset();
    context_.DiscardCredentials();
    throw;
  } catch (...) {
    session_.reset();
    throw;
  }
}

void BrokerConnection::ReadApiVersions() {
  Exchange(kApiVersionsApi, WireWriter(), [&](WireReader& response) {
    CheckKafkaError(KafkaError{response.ReadInt16()}, "listing the broker's request versions");
    session_->version_ranges.clear();
    for (int32_t count = response.ReadInt32(); count > 0; --count) {
      auto& [min_version, max_version] = session_->version_ranges[response.ReadInt16()];
      min_version = response.ReadInt16();
      max_version = response.ReadInt16();
    }
  });
}

void BrokerConnection::Authenticate() {
  const SaslOptions sasl = context_.GetSaslCredentials(address_);
  const std::string operation =
      fmt::format("{} authentication to Kafka broker {}", sasl.mechanism, address_.ToString());
  Exchange(kSaslHandshakeApi, WireWriter().WriteLegacyString(sasl.mechanism),
           [&](WireReader& response) { CheckKafkaError(KafkaError{response.ReadInt16()}, operation); });
  AuthenticateWithSasl(sasl, GenerateUniqueName(), [&](std::string_view message) {
    std::string reply;
    Exchange(kSaslAuthenticateApi, WireWriter().WriteString(message).EndStruct(), [&](WireReader& response) {
      const KafkaError error{response.ReadInt16()};
      CheckKafkaError(error, operation, response.ReadString());
      reply = response.ReadString();
      // The broker closes a connection that is used after its session's lifetime.
      const int64_t lifetime_ms = std::min<int64_t>(response.ReadInt64(), INT32_MAX);
      if (lifetime_ms > 0) session_->expiry_time = Clock::now() + std::chrono::milliseconds(lifetime_ms * 3 / 4);
    });
    return reply;
  });
}

void BrokerConnection::Exchange(const KafkaApi& api, const WireWriter& request, const ResponseParser& parse_response) {
  const auto correlation_id = static_cast<int32_t>(++correlation_id_);
  WireWriter header;
  header.WriteInt16(api.key).WriteInt16(api.version).WriteInt32(correlation_id);
  header.WriteLegacyString(context_.options().client_id);
  if (api.is_flexible) header.EndStruct();
  WireWriter frame;
  frame.WriteInt32(static_cast<int32_t>(header.bytes().size() + request.bytes().size())).WriteRaw(header.bytes());
  const bool is_small = request.bytes().size() <= kMaxCopiedRequestSize;
  if (is_small) frame.WriteRaw(request.bytes());

  std::optional<WireReader> response;
  try {
    session_->socket.Write(frame.bytes());
    if (!is_small) session_->socket.Write(request.bytes());
    const auto size = static_cast<uint32_t>(WireReader(session_->socket, sizeof(int32_t)).ReadInt32());
    session_->socket.ExpectBytes(size);
    if (size > kMaxResponseSize ||
        response.emplace(session_->socket, size, api.is_flexible).ReadInt32() != correlation_id) {
      throw JobError("{} did not answer like a Kafka broker; check its port and 'properties.security.protocol'",
                     address_.ToString());
    }
    session_->last_response_time = Clock::now();
    response->SkipTaggedFields();
    parse_response(*response);
    response->SkipBytes(response->GetRemainingSize());
  } catch (...) {
    // An error code in a response that has arrived in full leaves the connection usable.
    if (!response || !response->IsFullyReceived()) {
      session_.reset();
      context_.pool().CloseSessions(address_);
    }
    throw;
  }
}

}  // namespace lockstep
