#include "connectors/filesystem/s3_input.h"

#include <absl/strings/str_split.h>
#include <xxhash.h>

#include "common/error.h"
#include "store/s3_store.h"
#include "store/server_list.h"

namespace lockstep {
namespace {

constexpr int kPartialContent = 206;

// Returns the bucket and the key.
std::pair<std::string, std::string> SplitLocation(const std::string& location) {
  return absl::StrSplit(location.substr(location.find("://") + 3), absl::MaxSplits('/', 1));
}

std::vector<S3ObjectInfo> ListObjects(const std::string& bucket, const std::string& prefix) {
  const S3Options options = ReadS3Environment();
  if (options.endpoint.find(',') != std::string::npos) {
    throw JobError("a source cannot read s3://{}/{}, because the environment names several S3 endpoints", bucket,
                   prefix);
  }
  return ListS3Objects(options, bucket, prefix);
}

std::optional<S3ObjectInfo> FindObject(const std::string& location) {
  const auto [bucket, key] = SplitLocation(location);
  if (key.empty() || key.ends_with('/')) return std::nullopt;
  const std::vector<S3ObjectInfo> objects = ListObjects(bucket, key);
  return !objects.empty() && objects.front().key == key ? std::optional(objects.front()) : std::nullopt;
}

InputFileStatus GetFileStatus(const S3ObjectInfo& object) {
  return {static_cast<int64_t>(object.size), object.modification_time_ms,
          static_cast<int64_t>(XXH3_64bits(object.entity_tag.data(), object.entity_tag.size()))};
}

[[noreturn]] void ThrowPartialLocation(const std::string& bucket, const std::string& position_key) {
  throw JobError(
      "a source cannot read all objects below s3://{}/{}, which Lockstep has divided among several S3 servers. Copy "
      "the visible files of all those servers to one path, without `_lockstep`, or exclude this directory by the "
      "table's 'path' or by the start of its 'source.path.regex-pattern'",
      bucket, position_key.substr(0, position_key.size() - std::strlen(kServerPositionKey)));
}

// A path that is named like a partition may lie in a sink. `prefix` ends with '/', or is empty.
void CheckEnclosingSinks(const std::string& bucket, std::string prefix) {
  while (!prefix.empty()) {
    prefix.pop_back();
    const size_t name_index = prefix.rfind('/') + 1;
    if (prefix.find('=', name_index) == std::string::npos) return;
    prefix.resize(name_index);
    std::vector<S3ObjectInfo> objects;
    try {
      objects = ListObjects(bucket, prefix + kServerPositionKey);
    } catch (const JobError&) {
      return;  // The credentials need not permit more than the table's path.
    }
    if (!objects.empty()) ThrowPartialLocation(bucket, prefix + kServerPositionKey);
  }
}

class S3Content final : public FileContent {
 public:
  explicit S3Content(const std::string& location)
      : location_(location), client_(ReadS3Environment(), SplitLocation(location).first) {}

  size_t Read(uint64_t position, std::span<char> output) override {
    if (!object_) object_ = FindObject(location_);
    if (!object_) throw JobError("the object does not exist");
    const uint64_t end = std::min(position + output.size(), object_->size);
    if (position >= end) return 0;
    const S3Response response = client_.Send(
        {.method = "GET",
         .key = object_->key,
         .headers = {fmt::format("Range: bytes={}-{}", position, end - 1), "If-Match: " + object_->entity_tag}});
    if (response.status != kPartialContent || response.body.size() != end - position) {
      throw JobError("the object was replaced or deleted while the job read it: HTTP status {}", response.status);
    }
    return response.body.copy(output.data(), output.size());
  }

 private:
  const std::string location_;
  S3Client client_;
  std::optional<S3ObjectInfo> object_;
};

}  // namespace

std::map<std::string, InputFileStatus> ListS3Files(
    const std::string& location, const std::function<bool(const std::string& name)>& may_read_directory) {
  const auto [bucket, prefix] = SplitLocation(location.ends_with('/') ? location : location + '/');
  CheckEnclosingSinks(bucket, prefix);
  std::map<std::string, InputFileStatus> files;
  for (const S3ObjectInfo& object : ListObjects(bucket, prefix)) {
    const std::string name = object.key.substr(prefix.size());
    if (('/' + name).ends_with(std::string("/") + kServerPositionKey) &&
        may_read_directory(name.substr(0, name.size() - std::strlen(kServerPositionKey)))) {
      ThrowPartialLocation(bucket, object.key);
    }
    if (!object.key.ends_with('/')) files[name] = GetFileStatus(object);
  }
  return files;
}

std::optional<InputFileStatus> ReadS3FileStatus(const std::string& location) {
  const std::optional<S3ObjectInfo> object = FindObject(location);
  return object ? std::optional(GetFileStatus(*object)) : std::nullopt;
}

std::unique_ptr<FileContent> OpenS3Content(const std::string& location) {
  return std::make_unique<S3Content>(location);
}

}  // namespace lockstep
