#pragma once

#include <openssl/ssl.h>

#include <memory>
#include <string>
#include <string_view>

namespace lockstep {

// The secret that admits nodes and clients to a cluster. A key pair and a self-signed certificate are derived from it,
// so that its holders authenticate each other over TLS 1.3 without any certificate being distributed. Thread-safe.
class ClusterToken {
 public:
  static constexpr size_t kMinLength = 32;

  // Throws PlanError if `secret` is shorter than kMinLength or is not printable ASCII.
  explicit ClusterToken(std::string secret);

  const std::string& secret() const { return secret_; }

  // Compares in constant time.
  bool Matches(std::string_view candidate) const;

  // Makes `context` present the derived certificate.
  void UseCertificate(SSL_CTX& context) const;

  // Makes `context` accept only peers that hold the derived key. The token must outlive it.
  void RequirePeerCertificate(SSL_CTX& context) const;

 private:
  std::string secret_;
  std::shared_ptr<EVP_PKEY> key_;
  std::shared_ptr<X509> certificate_;
};

// Adds a new self-signed P-256 certificate to a server that uses the token's, for clients without Ed25519 such as
// browsers. Returns its SHA-256 fingerprint in hexadecimal, which is all that such a client can verify.
std::string AddBrowserCertificate(SSL_CTX& context);

}  // namespace lockstep
