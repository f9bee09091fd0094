#pragma once

#include <functional>
#include <map>
#include <string>

#include "connectors/filesystem/file_content.h"

// Input files in S3. Each `location` has the form s3://BUCKET/KEY. Calls block, and throw as those of ObjectStore do.
namespace lockstep {

// Returns the objects below the directory `location`, by relative key. Throws JobError if `location` lies in a
// directory that is divided among several servers, or contains one for which `may_read_directory` is true. That gets a
// relative name, which is empty or ends with '/'.
std::map<std::string, InputFileStatus> ListS3Files(
    const std::string& location, const std::function<bool(const std::string& name)>& may_read_directory);

// The change time is a hash of the object's ETag.
std::optional<InputFileStatus> ReadS3FileStatus(const std::string& location);

// Reading fails once the object differs from the one that the first read has found. Performs no I/O.
std::unique_ptr<FileContent> OpenS3Content(const std::string& location);

}  // namespace lockstep
