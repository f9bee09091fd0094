#pragma once

#include <openssl/evp.h>
#include <openssl/hmac.h>

#include <string>

#include "common/error.h"

// OpenSSL's hashes, on strings of bytes.
namespace lockstep {

inline const unsigned char* GetUnsignedBytes(const std::string& text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

// Returns the digest that `write_digest` stores.
template <typename Function>
std::string ComputeDigest(const EVP_MD* hash, Function write_digest) {
  std::string digest(EVP_MD_get_size(hash), '\0');
  LOCKSTEP_CHECK(write_digest(reinterpret_cast<unsigned char*>(digest.data())), "OpenSSL cannot compute a digest");
  return digest;
}

inline std::string HashMessage(const EVP_MD* hash, const std::string& message) {
  return ComputeDigest(hash, [&](unsigned char* digest) {
    return EVP_Digest(message.data(), message.size(), digest, nullptr, hash, nullptr);
  });
}

inline std::string ComputeHmac(const EVP_MD* hash, const std::string& key, const std::string& message) {
  return ComputeDigest(hash, [&](unsigned char* digest) {
    return HMAC(hash, key.data(), static_cast<int>(key.size()), GetUnsignedBytes(message), message.size(), digest,
                nullptr);
  });
}

}  // namespace lockstep
