#include "store/s3_client.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <curl/curl.h>
#include <fmt/ranges.h>
#include <openssl/evp.h>
#include <pugixml.hpp>

#include <algorithm>
#include <random>
#include <thread>

#include "common/error.h"
#include "store/aws_credential_cache.h"
#include "store/curl_handle_pool.h"
#include "store/store_error.h"

namespace lockstep {
namespace {

using namespace std::chrono_literals;

constexpr int kMaxAttemptCount = 8;
constexpr auto kFirstBackoff = 25ms;
constexpr curl_off_t kMaxInlineBodySize = 64 << 10;

// The server rejects a body that does not match the signed digest, so it is also the upload's checksum.
std::string ComputeSha256(std::span<const std::string_view> parts) {
  const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  EVP_DigestInit_ex(context.get(), EVP_sha256(), nullptr);
  for (const std::string_view part : parts) EVP_DigestUpdate(context.get(), part.data(), part.size());
  std::string digest(EVP_MD_get_size(EVP_sha256()), '\0');
  EVP_DigestFinal_ex(context.get(), reinterpret_cast<unsigned char*>(digest.data()), nullptr);
  return absl::BytesToHexString(digest);
}

struct Upload {
  std::span<const std::string_view> parts;
  size_t position = 0;  // In the first part.
};

size_t ReadUpload(char* destination, size_t /*element_size*/, size_t capacity, void* state) {
  auto& [parts, position] = *static_cast<Upload*>(state);
  for (; !parts.empty() && position == parts.front().size(); position = 0) parts = parts.subspan(1);
  const size_t size = parts.empty() ? 0 : parts.front().copy(destination, capacity, position);
  position += size;
  return size;
}

void SetMethod(CURL* handle, const S3Request& request, Upload& upload) {
  if (request.method == "HEAD") curl_easy_setopt(handle, CURLOPT_NOBODY, 1L);
  if (request.method == "DELETE") curl_easy_setopt(handle, CURLOPT_CUSTOMREQUEST, "DELETE");
  if (request.method != "PUT") return;
  curl_off_t size = 0;
  for (const std::string_view part : request.body) size += std::ssize(part);
  if (size <= kMaxInlineBodySize) {
    // An upload waits for "100 Continue", while MinIO locks the key. A leader that can send but not receive would thus
    // block its successor's log entry (journal/fault-checks.md). These options send the body with the headers.
    curl_easy_setopt(handle, CURLOPT_CUSTOMREQUEST, "PUT");
    curl_easy_setopt(handle, CURLOPT_POSTFIELDSIZE_LARGE, size);
    curl_easy_setopt(handle, CURLOPT_COPYPOSTFIELDS, fmt::to_string(fmt::join(request.body, "")).c_str());
    return;
  }
  curl_easy_setopt(handle, CURLOPT_UPLOAD, 1L);
  curl_easy_setopt(handle, CURLOPT_INFILESIZE_LARGE, size);
  curl_easy_setopt(handle, CURLOPT_READFUNCTION, ReadUpload);
  curl_easy_setopt(handle, CURLOPT_READDATA, &upload);
  // After a reused connection fails, curl asks to rewind the body. Refusing makes it a failed attempt like any other.
  curl_easy_setopt(handle, CURLOPT_SEEKFUNCTION, +[](void*, curl_off_t, int) { return CURL_SEEKFUNC_FAIL; });
}

void SetConnectionOptions(CURL* handle, const S3Options& options, std::chrono::seconds processing_time) {
  curl_easy_setopt(handle, CURLOPT_HTTP_VERSION, static_cast<long>(CURL_HTTP_VERSION_1_1));
  curl_easy_setopt(handle, CURLOPT_PATH_AS_IS, 1L);
  curl_easy_setopt(handle, CURLOPT_BUFFERSIZE, 256L << 10);
  curl_easy_setopt(handle, CURLOPT_CONNECTTIMEOUT, static_cast<long>(options.stall_timeout.count()));
  curl_easy_setopt(handle, CURLOPT_LOW_SPEED_LIMIT, 1L);
  curl_easy_setopt(handle, CURLOPT_LOW_SPEED_TIME,
                   static_cast<long>((options.stall_timeout + processing_time).count()));
  curl_easy_setopt(handle, CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", options.region).c_str());
}

// The rest of an error's body can quote the request's credentials.
std::string ParseErrorCode(const std::string& body) {
  pugi::xml_document document;
  document.load_buffer(body.data(), body.size());
  return document.child("Error").child_value("Code");
}

std::string GetResponseHeader(CURL* handle, const char* name) {
  curl_header* header = nullptr;
  return curl_easy_header(handle, name, 0, CURLH_HEADER, -1, &header) == CURLHE_OK ? header->value : "";
}

std::string EncodeKey(const std::string& key) { return absl::StrReplaceAll(EncodeUrlComponent(key), {{"%2F", "/"}}); }

bool IsAnswer(const S3Response& response) {
  return response.status / 100 == 2 || response.status == 412 || response.status == 416 ||
         (response.status == 404 && response.error_code != "NoSuchBucket");
}

// 409 is a race between conditional requests, and 503 is throttling.
bool IsRetriable(const S3Response& response) {
  return (response.status >= 500 && response.status != 501) || response.status == 408 || response.status == 409 ||
         response.status == 429 || response.error_code == "RequestTimeout" || response.error_code == "IncompleteBody" ||
         response.error_code == "ExpiredToken";
}

}  // namespace

S3Options ReadS3Environment() {
  return {.endpoint = GetFirstVariable({"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"}),
          .region = GetFirstVariable({"AWS_REGION", "AWS_DEFAULT_REGION"}, S3Options().region),
          .ca_bundle_path = GetFirstVariable({"AWS_CA_BUNDLE"})};
}

S3Client::S3Client(S3Options options, std::string bucket) : options_(std::move(options)), bucket_(std::move(bucket)) {}

S3Response S3Client::Send(const S3Request& request) {
  const std::string operation = fmt::format("{} s3://{}/{}", request.method, bucket_, request.key);
  const std::string body_digest = ComputeSha256(request.body);
  std::string cause;
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    thread_local std::minstd_rand random(std::random_device{}());
    if (attempt > 0) {
      std::this_thread::sleep_for(kFirstBackoff * (1 << attempt) * std::uniform_real_distribution(0.25, 0.75)(random));
    }
    try {
      S3Response response = SendOnce(request, body_digest);
      if (request.method == "HEAD" && (response.status == 400 || response.status == 403)) {
        // Only a body has the error code that tells an expired token or a wrong clock from a permanent error.
        response = SendOnce({.method = "GET", .key = request.key, .headers = {"Range: bytes=0-0"}}, body_digest);
        if (IsAnswer(response)) throw TransientError("HEAD was rejected, but GET was not");
      }
      if (IsAnswer(response)) return response;
      cause = fmt::format("HTTP status {} {}", response.status, response.error_code);
      // One node's wrong clock must cost the job that node, at once, and no more.
      if (response.error_code == "RequestTimeTooSkewed") throw StoreUnavailableError("{} failed: {}", operation, cause);
      if (!IsRetriable(response)) throw JobError("{} failed: {}", operation, cause);
    } catch (const StoreUnavailableError&) {
      throw;
    } catch (const TransientError& error) {
      cause = error.what();
    }
  }
  throw TransientError("{} failed {} times: {}", operation, kMaxAttemptCount, cause);
}

bool S3Client::CopyObject(const std::string& source_key, const std::string& target_key, uint64_t size) {
  constexpr uint64_t kMinBytesPerSecond = 2 << 20;
  const S3Response response =
      Send({.method = "PUT",
            .key = target_key,
            .headers = {fmt::format("x-amz-copy-source: /{}/{}", bucket_, EncodeKey(source_key))},
            .processing_time = std::chrono::seconds(size / kMinBytesPerSecond)});
  if (response.status == 404) return false;
  // A copy that fails after it has begun has status 200, and an error as its body.
  pugi::xml_document document;
  if (!document.load_buffer(response.body.data(), response.body.size()) || !document.child("CopyObjectResult")) {
    throw TransientError("copying to s3://{}/{} failed: HTTP status {} {}", bucket_, target_key, response.status,
                         ParseErrorCode(response.body));
  }
  return true;
}

S3Response S3Client::SendOnce(const S3Request& request, const std::string& body_digest) {
  std::vector<std::string> headers = request.headers;
  headers.push_back("x-amz-content-sha256: " + body_digest);
  if (request.method == "PUT") headers.emplace_back("Content-Type: application/octet-stream");
  const AwsCredentials credentials = GetAwsCredentials();
  if (!credentials.session_token.empty()) headers.push_back("x-amz-security-token: " + credentials.session_token);
  std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> header_list(nullptr, curl_slist_free_all);
  for (const std::string& header : headers) header_list.reset(curl_slist_append(header_list.release(), header.c_str()));

  S3Response response;
  Upload upload{request.body};
  const std::string server = BuildUrl({});
  CurlHandle handle = TakeCurlHandle(server);
  SetConnectionOptions(handle.get(), options_, request.processing_time);
  SetMethod(handle.get(), request, upload);
  PrepareCurlRequest(handle, BuildUrl(request), options_.ca_bundle_path, response.body);
  curl_easy_setopt(handle.get(), CURLOPT_USERNAME, credentials.access_key_id.c_str());
  curl_easy_setopt(handle.get(), CURLOPT_PASSWORD, credentials.secret_access_key.c_str());
  curl_easy_setopt(handle.get(), CURLOPT_HTTPHEADER, header_list.get());
  const CURLcode result = curl_easy_perform(handle.get());
  if (result == CURLE_PEER_FAILED_VERIFICATION || result == CURLE_SSL_CACERT_BADFILE || result == CURLE_URL_MALFORMAT ||
      result == CURLE_UNSUPPORTED_PROTOCOL) {
    throw JobError("cannot use the S3 endpoint of bucket '{}': {}", bucket_, curl_easy_strerror(result));
  }
  if (result != CURLE_OK) throw TransientError("{}", curl_easy_strerror(result));

  long status = 0;
  curl_easy_getinfo(handle.get(), CURLINFO_RESPONSE_CODE, &status);
  response.status = static_cast<int>(status);
  if (status >= 300) response.error_code = ParseErrorCode(response.body);
  if (response.error_code == "ExpiredToken") InvalidateAwsCredentials(credentials);
  response.writer_id = GetResponseHeader(handle.get(), kS3WriterHeader);
  response.date = GetResponseHeader(handle.get(), "Date");
  ReturnCurlHandle(server, std::move(handle));
  return response;
}

// curl before 8.9 signs the path and the query as given, so they are in canonical form here.
std::string S3Client::BuildUrl(const S3Request& request) const {
  std::string url;
  if (!options_.endpoint.empty()) {
    url = fmt::format("{}/{}/", options_.endpoint.substr(0, options_.endpoint.find_last_not_of('/') + 1), bucket_);
  } else if (bucket_.find('.') != std::string::npos) {  // Amazon's certificate does not cover such a host name.
    url = fmt::format("https://s3.{}.amazonaws.com/{}/", options_.region, bucket_);
  } else {
    url = fmt::format("https://{}.s3.{}.amazonaws.com/", bucket_, options_.region);
  }
  url += EncodeKey(request.key);
  char separator = '?';
  for (const auto& [name, value] : request.query) {
    url += fmt::format("{}{}={}", std::exchange(separator, '&'), name, EncodeUrlComponent(value));
  }
  return url;
}

}  // namespace lockstep
