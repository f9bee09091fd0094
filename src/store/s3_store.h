#pragma once

#include <memory>
#include <string>

#include "store/object_store.h"
#include "store/s3_client.h"

namespace lockstep {

// Returns the store at `path`, which is "bucket" or "bucket/prefix". The bucket must exist, and the server must support
// `If-None-Match: *`. Throws PlanError for an invalid bucket name. Performs no I/O.
std::shared_ptr<ObjectStore> OpenS3Store(const std::string& path, const S3Options& options);

// Returns the time of that store's first server, rounded down to a second. Blocks, and throws as S3Client::Send does.
int64_t RequestS3TimeMs(const std::string& path, S3Options options);

struct S3ObjectInfo : ObjectInfo {
  std::string entity_tag;
  int64_t modification_time_ms = 0;
};

// As ObjectStore::List, for a bucket on one server.
std::vector<S3ObjectInfo> ListS3Objects(const S3Options& options, const std::string& bucket, const std::string& prefix);

}  // namespace lockstep
