#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "connectors/kafka/client/client_options.h"

namespace lockstep {

// Sends one client message and returns the server's reply.
using SaslExchange = std::function<std::string(std::string_view message)>;

// Runs the client side of PLAIN (RFC 4616), SCRAM (RFC 5802), OAUTHBEARER (RFC 7628) or AWS_MSK_IAM. The token of
// the last two is the password. `nonce` is random, printable and without commas.
// Throws JobError if a SCRAM server does not prove that it knows the password.
void AuthenticateWithSasl(const SaslOptions& options, const std::string& nonce, const SaslExchange& exchange);

}  // namespace lockstep
