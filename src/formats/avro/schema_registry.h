#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/mutex.h"
#include "formats/avro/avro_schema.h"
#include "formats/http_request.h"
#include "plan/option_reader.h"

namespace lockstep {

// A client of the Confluent Schema Registry that remembers every answer. Thread-safe.
//
// The first use of a schema blocks. It throws TransientError if no server answers, and JobError if one refuses.
class SchemaRegistry {
 public:
  // Reads the options that start with `option_prefix`. Throws PlanError. Performs no I/O.
  SchemaRegistry(const std::string& option_prefix, OptionReader& options,
                 const std::filesystem::path& working_directory);

  // The result lives as long as the registry. Throws MalformedError if the id is unknown or not a valid Avro schema.
  const AvroSchema& FetchSchema(int32_t schema_id);

  int32_t RegisterSchema(const std::string& subject, const AvroSchema& schema);

 private:
  // Also loads the schemas that it refers to.
  const AvroSchema& LoadSchema(const std::string& path, const std::string& description, int depth)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Tries each server, several times. An empty `body` makes it a GET request. Returns a success or the status 404.
  HttpResult Send(const std::string& path, const std::string& body) const;

  std::string table_name_;
  std::vector<std::string> urls_;  // They may hold secrets.
  HttpRequestOptions request_;     // What all requests share.
  std::function<HttpRequestOptions()> reload_secrets_;
  Mutex mutex_;
  std::map<std::string, AvroSchema> schemas_ ABSL_GUARDED_BY(mutex_);      // By request path.
  std::map<std::string, int32_t> registered_ids_ ABSL_GUARDED_BY(mutex_);  // By subject.
};

// Returns the option `key`, or its older spelling after "schema-registry.".
std::optional<std::string> FindRegistryOption(const std::string& option_prefix, const std::string& key,
                                              OptionReader& options);

}  // namespace lockstep
