#pragma once

#include <optional>
#include <string>

// Single small requests to the services beside Kafka: a schema registry or a token endpoint.
namespace lockstep {

// It holds secrets.
struct HttpRequestOptions {
  std::string url;
  std::string body;  // If it is empty the method is GET, and otherwise POST.
  std::string content_type;
  std::optional<std::string> user_info;  // USER:PASSWORD.
  std::optional<std::string> bearer_token;
  std::optional<std::string> truststore_path;  // A PEM file.
  std::optional<std::string> keystore_path;    // PKCS #12, unless it ends in ".pem".
  std::optional<std::string> keystore_password;
};

struct HttpResult {
  long status = 0;
  std::string body;
  std::string error;  // Why there is no response; otherwise empty.

  bool IsTransientFailure() const { return !error.empty() || status == 408 || status == 429 || status >= 500; }
  std::string DescribeFailure() const { return error.empty() ? "HTTP status " + std::to_string(status) : error; }
};

// Blocks for at most 10 s.
HttpResult SendHttpRequest(const HttpRequestOptions& request);

std::string EscapeUrlComponent(const std::string& text);

}  // namespace lockstep
