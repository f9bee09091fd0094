#include "connectors/kafka/client/sasl.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <re2/re2.h>

#include "common/authentication_error.h"
#include "connectors/kafka/client/digest.h"

namespace lockstep {
namespace {

// Kafka's own limits are 4,096 and 16,384.
constexpr int kMinIterationCount = 4096;
constexpr int kMaxIterationCount = 1 << 20;

void AuthenticateWithScram(const EVP_MD* hash, const SaslOptions& options, const std::string& client_nonce,
                           const SaslExchange& exchange) {
  const std::string client_first =
      fmt::format("n={},r={}", absl::StrReplaceAll(options.username, {{"=", "=3D"}, {",", "=2C"}}), client_nonce);
  const std::string server_first = exchange("n,," + client_first);
  std::string nonce;
  std::string encoded_salt;
  std::string salt;
  int iteration_count = 0;
  if (!RE2::FullMatch(server_first, "r=([^,]+),s=([^,]+),i=(\\d+)(?:,.*)?", &nonce, &encoded_salt, &iteration_count) ||
      !nonce.starts_with(client_nonce) || !absl::Base64Unescape(encoded_salt, &salt) ||
      iteration_count < kMinIterationCount || iteration_count > kMaxIterationCount) {
    throw JobError("{} authentication failed: the broker's challenge is invalid", options.mechanism);
  }
  const std::string salted_password = ComputeDigest(hash, [&](unsigned char* digest) {
    return PKCS5_PBKDF2_HMAC(options.password.data(), static_cast<int>(options.password.size()), GetUnsignedBytes(salt),
                             static_cast<int>(salt.size()), iteration_count, hash, EVP_MD_get_size(hash), digest);
  });
  const std::string client_key = ComputeHmac(hash, salted_password, "Client Key");
  const std::string stored_key = HashMessage(hash, client_key);
  const std::string client_final = "c=biws,r=" + nonce;
  const std::string transcript = fmt::format("{},{},{}", client_first, server_first, client_final);
  std::string proof = ComputeHmac(hash, stored_key, transcript);
  for (size_t index = 0; index < proof.size(); ++index) proof[index] ^= client_key[index];

  const std::string server_final = exchange(client_final + ",p=" + absl::Base64Escape(proof));
  const std::string signature = ComputeHmac(hash, ComputeHmac(hash, salted_password, "Server Key"), transcript);
  if (server_final.substr(0, server_final.find(',')) != "v=" + absl::Base64Escape(signature)) {
    throw JobError("{} authentication failed: the broker's signature is wrong", options.mechanism);
  }
}

void AuthenticateWithToken(const SaslOptions& options, const SaslExchange& exchange) {
  std::string message = fmt::format("n,,\1auth=Bearer {}\1", options.password);
  for (const auto& [name, value] : options.extensions) message += fmt::format("{}={}\1", name, value);
  if (const std::string reply = exchange(message + '\1'); !reply.empty()) {
    throw AuthenticationError("OAUTHBEARER authentication failed: the broker answered {}",
                              absl::CHexEscape(reply.substr(0, 200)));
  }
}

}  // namespace

void AuthenticateWithSasl(const SaslOptions& options, const std::string& nonce, const SaslExchange& exchange) {
  if (options.mechanism == "PLAIN") {
    exchange('\0' + options.username + '\0' + options.password);
  } else if (options.mechanism == "AWS_MSK_IAM") {
    exchange(options.password);
  } else if (options.mechanism == "OAUTHBEARER") {
    AuthenticateWithToken(options, exchange);
  } else {
    AuthenticateWithScram(options.mechanism == "SCRAM-SHA-256" ? EVP_sha256() : EVP_sha512(), options, nonce, exchange);
  }
}

}  // namespace lockstep
