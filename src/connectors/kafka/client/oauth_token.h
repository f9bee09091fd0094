#pragma once

#include <chrono>
#include <mutex>
#include <string>

#include "connectors/kafka/client/client_options.h"

namespace lockstep {

// Gets access tokens by OAuth's client credentials grant (RFC 6749, section 4.4), or from a file. Thread-safe.
class OAuthTokenCache {
 public:
  // Blocks unless the last token has half its lifetime left. Throws TransientError if the endpoint is unavailable, and
  // AuthenticationError if it refuses the client.
  std::string GetToken(const SaslOptions& options);
  void DiscardToken();

 private:
  std::mutex mutex_;  // Guards the other members.
  std::string token_;
  std::chrono::steady_clock::time_point refresh_time_;
};

}  // namespace lockstep
