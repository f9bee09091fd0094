#pragma once

#include <openssl/ssl.h>

#include <memory>
#include <string>

#include "connectors/kafka/client/client_options.h"

namespace lockstep {

// Returns a context for TLS 1.2 or later that verifies the server's certificate chain. Reads the stores' files, and
// throws AuthenticationError if one is unusable.
std::shared_ptr<SSL_CTX> CreateTlsContext(const TlsOptions& options);

// Returns OpenSSL's last error on this thread as text, and clears its queue.
std::string TakeTlsError();

}  // namespace lockstep
