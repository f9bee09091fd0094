#pragma once

#include <map>
#include <string>

#include "connectors/filesystem/file_content.h"

// Input files in S3. Each `location` has the form s3://BUCKET/KEY. Calls block, and throw as those of ObjectStore do.
namespace lockstep {

// Returns the objects below the directory `location`, by relative key.
std::map<std::string, InputFileStatus> ListS3Files(const std::string& location);

// The change time is a hash of the object's ETag.
std::optional<InputFileStatus> ReadS3FileStatus(const std::string& location);

// Reading fails once the object differs from the one that the first read has found. Performs no I/O.
std::unique_ptr<FileContent> OpenS3Content(const std::string& location);

}  // namespace lockstep
