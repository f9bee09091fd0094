#include "formats/http_request.h"

#include <curl/curl.h>

#include <memory>

#include "common/error.h"

namespace lockstep {
namespace {

constexpr long kTimeoutSeconds = 10;
constexpr size_t kMaxResponseSize = 16 << 20;

size_t AppendResponse(const char* data, size_t /*item_size*/, size_t size, void* target) {
  auto& body = *static_cast<std::string*>(target);
  return body.append(data, size).size() <= kMaxResponseSize ? size : 0;
}

}  // namespace

std::string EscapeUrlComponent(const std::string& text) {
  const std::unique_ptr<char, decltype(&curl_free)> escaped(curl_easy_escape(nullptr, text.c_str(), 0), curl_free);
  return escaped.get();
}

HttpResult SendHttpRequest(const HttpRequestOptions& request) {
  const std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> handle(curl_easy_init(), curl_easy_cleanup);
  const std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers(
      curl_slist_append(nullptr, ("Content-Type: " + request.content_type).c_str()), curl_slist_free_all);
  if (!handle) throw JobError("cannot initialize libcurl");
  const auto set_option = [&](CURLoption option, auto value) { curl_easy_setopt(handle.get(), option, value); };
  HttpResult response;
  set_option(CURLOPT_URL, request.url.c_str());
  set_option(CURLOPT_NOSIGNAL, 1L);
  set_option(CURLOPT_TIMEOUT, kTimeoutSeconds);
  set_option(CURLOPT_HTTPHEADER, headers.get());
  set_option(CURLOPT_WRITEFUNCTION, &AppendResponse);
  set_option(CURLOPT_WRITEDATA, &response.body);
  if (!request.body.empty()) set_option(CURLOPT_POSTFIELDS, request.body.c_str());
  if (request.user_info) set_option(CURLOPT_USERPWD, request.user_info->c_str());
  if (request.bearer_token) {
    set_option(CURLOPT_HTTPAUTH, CURLAUTH_BEARER);
    set_option(CURLOPT_XOAUTH2_BEARER, request.bearer_token->c_str());
  }
  if (request.truststore_path) {
    set_option(CURLOPT_CAINFO, request.truststore_path->c_str());
    set_option(CURLOPT_CAPATH, nullptr);  // Its default adds the system's authorities.
  }
  if (request.keystore_path) {
    set_option(CURLOPT_SSLCERT, request.keystore_path->c_str());
    set_option(CURLOPT_SSLCERTTYPE, request.keystore_path->ends_with(".pem") ? "PEM" : "P12");
  }
  if (request.keystore_password) set_option(CURLOPT_KEYPASSWD, request.keystore_password->c_str());
  if (const CURLcode result = curl_easy_perform(handle.get()); result != CURLE_OK)
    return {.error = curl_easy_strerror(result)};
  curl_easy_getinfo(handle.get(), CURLINFO_RESPONSE_CODE, &response.status);
  return response;
}

}  // namespace lockstep
