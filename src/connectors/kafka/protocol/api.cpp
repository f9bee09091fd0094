#include "connectors/kafka/protocol/api.h"

#include <algorithm>

#include "common/error.h"

namespace lockstep {
namespace {

struct ErrorDescription {
  int16_t code;
  std::string_view name;
  bool is_permanent = false;
};

constexpr bool kPermanent = true;

// Codes and names are those of org.apache.kafka.common.protocol.Errors. A fenced producer is transient here, because
// the sink then initializes again and reads its progress marker.
constexpr ErrorDescription kErrorDescriptions[] = {
    {-1, "UNKNOWN_SERVER_ERROR"},
    {1, "OFFSET_OUT_OF_RANGE", kPermanent},
    {2, "CORRUPT_MESSAGE"},
    {3, "UNKNOWN_TOPIC_OR_PARTITION"},
    {5, "LEADER_NOT_AVAILABLE"},
    {6, "NOT_LEADER_OR_FOLLOWER"},
    {7, "REQUEST_TIMED_OUT"},
    {9, "REPLICA_NOT_AVAILABLE"},
    {10, "MESSAGE_TOO_LARGE", kPermanent},
    {14, "COORDINATOR_LOAD_IN_PROGRESS"},
    {15, "COORDINATOR_NOT_AVAILABLE"},
    {16, "NOT_COORDINATOR"},
    {17, "INVALID_TOPIC_EXCEPTION", kPermanent},
    {18, "RECORD_LIST_TOO_LARGE", kPermanent},
    {19, "NOT_ENOUGH_REPLICAS"},
    {20, "NOT_ENOUGH_REPLICAS_AFTER_APPEND"},
    {24, "INVALID_GROUP_ID", kPermanent},
    {29, "TOPIC_AUTHORIZATION_FAILED", kPermanent},
    {30, "GROUP_AUTHORIZATION_FAILED", kPermanent},
    {31, "CLUSTER_AUTHORIZATION_FAILED", kPermanent},
    {32, "INVALID_TIMESTAMP", kPermanent},
    {33, "UNSUPPORTED_SASL_MECHANISM", kPermanent},
    {34, "ILLEGAL_SASL_STATE", kPermanent},
    {35, "UNSUPPORTED_VERSION", kPermanent},
    {38, "INVALID_REPLICATION_FACTOR"},
    {40, "INVALID_CONFIG", kPermanent},
    {42, "INVALID_REQUEST", kPermanent},
    {43, "UNSUPPORTED_FOR_MESSAGE_FORMAT", kPermanent},
    {44, "POLICY_VIOLATION", kPermanent},
    {45, "OUT_OF_ORDER_SEQUENCE_NUMBER"},
    {47, "INVALID_PRODUCER_EPOCH"},
    {48, "INVALID_TXN_STATE"},
    {49, "INVALID_PRODUCER_ID_MAPPING"},
    {50, "INVALID_TRANSACTION_TIMEOUT", kPermanent},
    {51, "CONCURRENT_TRANSACTIONS"},
    {53, "TRANSACTIONAL_ID_AUTHORIZATION_FAILED", kPermanent},
    {56, "KAFKA_STORAGE_ERROR"},
    {58, "SASL_AUTHENTICATION_FAILED", kPermanent},
    {74, "FENCED_LEADER_EPOCH"},
    {75, "UNKNOWN_LEADER_EPOCH"},
    {76, "UNSUPPORTED_COMPRESSION_TYPE", kPermanent},
    {78, "OFFSET_NOT_AVAILABLE"},
    {87, "INVALID_RECORD", kPermanent},
    {88, "UNSTABLE_OFFSET_COMMIT"},
    {90, "PRODUCER_FENCED"},
    {100, "UNKNOWN_TOPIC_ID"},
    {103, "INCONSISTENT_TOPIC_ID"},
};

}  // namespace

void ThrowKafkaError(KafkaError error, std::string_view operation, std::string_view broker_message) {
  const auto code = static_cast<int16_t>(error);
  const auto* description = std::ranges::find(kErrorDescriptions, code, &ErrorDescription::code);
  const bool is_known = description != std::end(kErrorDescriptions);
  std::string message = fmt::format("{} failed with Kafka error {}", operation, code);
  if (is_known) message += fmt::format(" ({})", description->name);
  if (!broker_message.empty()) message += fmt::format(": {}", broker_message);
  if (is_known && description->is_permanent) throw JobError("{}", message);
  throw TransientError("{}", message);
}

}  // namespace lockstep
