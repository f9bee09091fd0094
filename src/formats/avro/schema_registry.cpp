#include "formats/avro/schema_registry.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <curl/curl.h>
#include <nlohmann/json.hpp>

#include <thread>

namespace lockstep {
namespace {

constexpr int kAttemptCount = 3;
constexpr std::chrono::milliseconds kRetryDelay(200);
constexpr long kTimeoutSeconds = 10;
constexpr size_t kMaxResponseSize = 16 << 20;
constexpr long kNotFoundStatus = 404;

size_t AppendResponse(const char* data, size_t /*item_size*/, size_t size, void* target) {
  auto& body = *static_cast<std::string*>(target);
  return body.append(data, size).size() <= kMaxResponseSize ? size : 0;
}

std::string EscapePathSegment(const std::string& text) {
  const std::unique_ptr<char, decltype(&curl_free)> escaped(curl_easy_escape(nullptr, text.c_str(), 0), curl_free);
  return escaped.get();
}

// Returns the member `name` of the JSON object in `body`, or null.
nlohmann::json FindMember(const std::string& body, const char* name) {
  nlohmann::json json = nlohmann::json::parse(body, nullptr, false);
  return json.is_object() && json.contains(name) && json[name].is_primitive() ? json[name] : nlohmann::json();
}

}  // namespace

std::optional<std::string> FindRegistryOption(const std::string& option_prefix, const std::string& key,
                                              OptionReader& options) {
  const std::optional<std::string> older_value = options.FindString(option_prefix + "schema-registry." + key);
  const std::optional<std::string> value = options.FindString(option_prefix + key);
  return value ? value : older_value;
}

SchemaRegistry::SchemaRegistry(const std::string& option_prefix, OptionReader& options)
    : table_name_(options.table().name),
      user_info_(options.FindString(option_prefix + "basic-auth.user-info")),
      bearer_token_(options.FindString(option_prefix + "bearer-auth.token")),
      truststore_path_(options.FindString(option_prefix + "ssl.truststore.location")),
      keystore_path_(options.FindString(option_prefix + "ssl.keystore.location")),
      keystore_password_(options.FindString(option_prefix + "ssl.keystore.password")) {
  const std::optional<std::string> url_list = FindRegistryOption(option_prefix, "url", options);
  urls_ = absl::StrSplit(url_list ? *url_list : options.GetRequiredString(option_prefix + "url"), ',');
  for (std::string& url : urls_) {
    absl::StripAsciiWhitespace(&url);
    if (url.ends_with('/')) url.pop_back();
    if (!url.starts_with("http://") && !url.starts_with("https://")) {
      throw PlanError(options.table().location, "each registry URL of table '{}' must start with http:// or https://",
                      table_name_);
    }
  }
  options.GetChoice(option_prefix + "basic-auth.credentials-source", {"URL", "USER_INFO"});
  options.GetChoice(option_prefix + "bearer-auth.credentials-source", {"STATIC_TOKEN"});
  if (options.FindString(option_prefix + "ssl.truststore.password")) {
    throw PlanError(options.table().location,
                    "the registry's truststore of table '{}' must be a PEM file, which has no password", table_name_);
  }
}

const AvroSchema& SchemaRegistry::FetchSchema(int32_t schema_id) {
  const std::lock_guard lock(mutex_);
  return LoadSchema(fmt::format("/schemas/ids/{}", schema_id), fmt::format("id {}", schema_id), 0);
}

const AvroSchema& SchemaRegistry::LoadSchema(const std::string& path, const std::string& description, int depth) {
  if (const auto entry = schemas_.find(path); entry != schemas_.end()) return entry->second;
  if (depth > kMaxAvroDepth) throw MalformedError("the references of the schema with {} form a cycle", description);
  const Response response = Send(path, "");
  if (response.status == kNotFoundStatus)
    throw MalformedError("the schema registry has no schema with {}", description);
  const nlohmann::json text = FindMember(response.body, "schema");
  const nlohmann::json schema_type = FindMember(response.body, "schemaType");
  if (!text.is_string() || (!schema_type.is_null() && schema_type != "AVRO")) {
    throw MalformedError("the registry's answer for {} is not an Avro schema", description);
  }
  std::vector<const AvroSchema*> references;
  try {
    nlohmann::json answer = nlohmann::json::parse(response.body);
    for (const nlohmann::json& reference : answer["references"]) {
      const auto subject = reference.at("subject").get<std::string>();
      const int version = reference.at("version");
      references.push_back(&LoadSchema(fmt::format("/subjects/{}/versions/{}", EscapePathSegment(subject), version),
                                       fmt::format("subject '{}' and version {}", subject, version), depth + 1));
    }
  } catch (const nlohmann::json::exception& error) {
    throw MalformedError("the schema with {} has an invalid reference: {}", description, error.what());
  }
  return schemas_.try_emplace(path, text.get<std::string>(), references).first->second;
}

int32_t SchemaRegistry::RegisterSchema(const std::string& subject, const AvroSchema& schema) {
  const std::lock_guard lock(mutex_);
  if (const auto entry = registered_ids_.find(subject); entry != registered_ids_.end()) return entry->second;
  const Response response =
      Send("/subjects/" + EscapePathSegment(subject) + "/versions", nlohmann::json{{"schema", schema.json()}}.dump());
  const nlohmann::json id = FindMember(response.body, "id");
  if (!id.is_number_integer()) {
    throw JobError("the schema registry of table '{}' gave no id for subject '{}' (HTTP status {})", table_name_,
                   subject, response.status);
  }
  return registered_ids_[subject] = id.get<int32_t>();
}

SchemaRegistry::Response SchemaRegistry::Send(const std::string& path, const std::string& body) const {
  Response response;
  for (int attempt = 0; attempt < kAttemptCount; ++attempt) {
    std::this_thread::sleep_for(kRetryDelay * attempt);
    for (const std::string& url : urls_) {
      response = SendOnce(url + path, body);
      if (response.status == 200 || response.status == kNotFoundStatus) return response;
      if (response.status == 0 || response.status == 408 || response.status == 429 || response.status >= 500) continue;
      throw JobError("the schema registry of table '{}' refused {} with HTTP status {}: {}", table_name_, path,
                     response.status, FindMember(response.body, "message").dump());
    }
  }
  throw TransientError("the schema registry of table '{}' is unavailable: {}", table_name_,
                       response.status == 0 ? response.body : fmt::format("HTTP status {}", response.status));
}

// Without a response, the status is 0 and the body is the reason.
SchemaRegistry::Response SchemaRegistry::SendOnce(const std::string& url, const std::string& body) const {
  const std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> handle(curl_easy_init(), curl_easy_cleanup);
  const std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers(
      curl_slist_append(nullptr, "Content-Type: application/vnd.schemaregistry.v1+json"), curl_slist_free_all);
  if (!handle) throw JobError("cannot initialize libcurl");
  const auto set_option = [&](CURLoption option, auto value) { curl_easy_setopt(handle.get(), option, value); };
  Response response;
  set_option(CURLOPT_URL, url.c_str());
  set_option(CURLOPT_NOSIGNAL, 1L);
  set_option(CURLOPT_TIMEOUT, kTimeoutSeconds);
  set_option(CURLOPT_HTTPHEADER, headers.get());
  set_option(CURLOPT_WRITEFUNCTION, &AppendResponse);
  set_option(CURLOPT_WRITEDATA, &response.body);
  if (!body.empty()) set_option(CURLOPT_POSTFIELDS, body.c_str());
  if (user_info_) set_option(CURLOPT_USERPWD, user_info_->c_str());
  if (bearer_token_) {
    set_option(CURLOPT_HTTPAUTH, CURLAUTH_BEARER);
    set_option(CURLOPT_XOAUTH2_BEARER, bearer_token_->c_str());
  }
  if (truststore_path_) set_option(CURLOPT_CAINFO, truststore_path_->c_str());
  if (keystore_path_) {
    set_option(CURLOPT_SSLCERT, keystore_path_->c_str());
    set_option(CURLOPT_SSLCERTTYPE, keystore_path_->ends_with(".pem") ? "PEM" : "P12");
  }
  if (keystore_password_) set_option(CURLOPT_KEYPASSWD, keystore_password_->c_str());
  if (const CURLcode result = curl_easy_perform(handle.get()); result != CURLE_OK)
    return {0, curl_easy_strerror(result)};
  curl_easy_getinfo(handle.get(), CURLINFO_RESPONSE_CODE, &response.status);
  return response;
}

}  // namespace lockstep
