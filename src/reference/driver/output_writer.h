#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>

#include "connectors/sink.h"

namespace lockstep {

// Writes the reference's output for one sink. Calls block. Thread-safe.
class OutputWriter {
 public:
  virtual ~OutputWriter() = default;
  virtual void Write(std::string staged_bytes) = 0;

  // Makes the remaining rows visible. Every row that is due at or before `watermark` has been written.
  virtual void Finish(int64_t watermark) = 0;
};

// Claims `sink`, which must outlive the writer, for a new job, and publishes to it in units of bounded size.
std::unique_ptr<OutputWriter> CreatePublishingWriter(const Sink& sink);

// Writes each row's payload as a line of one file in `directory` instead, and replaces that file if it exists.
std::unique_ptr<OutputWriter> CreateDirectoryWriter(const Sink& sink, const std::filesystem::path& directory);

}  // namespace lockstep
