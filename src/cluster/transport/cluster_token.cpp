#include "cluster/transport/cluster_token.h"

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>
#include <openssl/ec.h>
#include <openssl/evp.h>
#include <openssl/rand.h>
#include <openssl/x509.h>

#include <algorithm>
#include <array>

#include "common/error.h"

namespace lockstep {
namespace {

constexpr std::string_view kKeySalt = "lockstep cluster key 1";
// The public key is visible to anyone who connects, and so lets them test guesses of the token.
constexpr int kKeyIterationCount = 20'000;

const unsigned char* AsBytes(std::string_view text) { return reinterpret_cast<const unsigned char*>(text.data()); }

std::shared_ptr<EVP_PKEY> DeriveKey(const std::string& secret) {
  std::array<unsigned char, 32> seed{};
  const int status = PKCS5_PBKDF2_HMAC(secret.data(), static_cast<int>(secret.size()), AsBytes(kKeySalt),
                                       kKeySalt.size(), kKeyIterationCount, EVP_sha256(), seed.size(), seed.data());
  std::shared_ptr<EVP_PKEY> key(EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, seed.data(), seed.size()),
                                EVP_PKEY_free);
  LOCKSTEP_CHECK(status == 1 && key != nullptr, "cannot derive an Ed25519 key");
  return key;
}

std::shared_ptr<X509> CreateCertificate(EVP_PKEY* key, uint64_t serial_number) {
  std::shared_ptr<X509> certificate(X509_new(), X509_free);
  X509* x509 = certificate.get();
  X509_NAME* name = X509_get_subject_name(x509);
  const bool is_created =
      X509_set_version(x509, X509_VERSION_3) && ASN1_INTEGER_set_uint64(X509_get_serialNumber(x509), serial_number) &&
      ASN1_TIME_set_string(X509_getm_notBefore(x509), "200101000000Z") &&
      ASN1_TIME_set_string(X509_getm_notAfter(x509), "99991231235959Z") &&
      X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_ASC, AsBytes("lockstep"), -1, -1, 0) &&
      X509_set_issuer_name(x509, name) && X509_set_pubkey(x509, key) && X509_sign(x509, key, nullptr);
  LOCKSTEP_CHECK(is_created, "cannot create the cluster certificate");
  return certificate;
}

// The handshake proves that the peer holds the private key of its certificate, so comparing public keys is enough.
int VerifyPeerKey(X509_STORE_CTX* store_context, void* expected_key) {
  const EVP_PKEY* peer_key = X509_get0_pubkey(X509_STORE_CTX_get0_cert(store_context));
  return peer_key != nullptr && EVP_PKEY_eq(peer_key, static_cast<EVP_PKEY*>(expected_key)) == 1 ? 1 : 0;
}

}  // namespace

ClusterToken::ClusterToken(std::string secret) : secret_(std::move(secret)) {
  if (secret_.size() < kMinLength || !std::ranges::all_of(secret_, absl::ascii_isgraph)) {
    throw PlanError(
        "the cluster token must have at least {} printable characters and no spaces; 'openssl rand -hex 32' makes one",
        kMinLength);
  }
  key_ = DeriveKey(secret_);
  certificate_ = CreateCertificate(key_.get(), 1);
}

bool ClusterToken::Matches(std::string_view candidate) const {
  return candidate.size() == secret_.size() && CRYPTO_memcmp(candidate.data(), secret_.data(), secret_.size()) == 0;
}

void ClusterToken::UseCertificate(SSL_CTX& context) const {
  const bool is_set = SSL_CTX_set_min_proto_version(&context, TLS1_3_VERSION) &&
                      SSL_CTX_use_certificate(&context, certificate_.get()) &&
                      SSL_CTX_use_PrivateKey(&context, key_.get());
  LOCKSTEP_CHECK(is_set, "cannot use the cluster certificate");
}

void ClusterToken::RequirePeerCertificate(SSL_CTX& context) const {
  SSL_CTX_set_verify(&context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_cert_verify_callback(&context, VerifyPeerKey, key_.get());
}

std::string AddBrowserCertificate(SSL_CTX& context) {
  const std::shared_ptr<EVP_PKEY> key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free);
  // Firefox refuses a second certificate with a known issuer and serial number.
  uint64_t serial_number = 0;
  const int status = RAND_bytes(reinterpret_cast<unsigned char*>(&serial_number), sizeof(serial_number));
  LOCKSTEP_CHECK(key != nullptr && status == 1, "cannot generate a P-256 key");
  const std::shared_ptr<X509> certificate = CreateCertificate(key.get(), serial_number);
  // Lockstep's clients offer both algorithms, and accept only the token's key.
  SSL_CTX_set_options(&context, SSL_OP_CIPHER_SERVER_PREFERENCE);
  std::array<unsigned char, 32> fingerprint{};
  const bool is_set = SSL_CTX_set1_sigalgs_list(&context, "ed25519:ECDSA+SHA256") &&
                      SSL_CTX_use_certificate(&context, certificate.get()) &&
                      SSL_CTX_use_PrivateKey(&context, key.get()) &&
                      X509_digest(certificate.get(), EVP_sha256(), fingerprint.data(), nullptr);
  LOCKSTEP_CHECK(is_set, "cannot use the P-256 certificate");
  return fmt::format("{:02x}", fmt::join(fingerprint, ""));
}

}  // namespace lockstep
