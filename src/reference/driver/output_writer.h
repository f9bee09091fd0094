#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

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

// A new job that publishes to sinks, of which several may have one path or topic. Not thread-safe.
class PublishingJob {
 public:
  struct Destination;

  PublishingJob();

  // Claims `sink`, which must outlive the writer, and publishes to it in units of bounded size. Create all writers
  // before the first Finish, and do not call that concurrently: the last one of a destination writes its markers.
  std::unique_ptr<OutputWriter> CreatePublishingWriter(const Sink& sink);

 private:
  const std::string job_id_;
  std::map<std::optional<uint64_t>, std::shared_ptr<Destination>> destinations_;  // By ClaimedDestination::id.
};

inline constexpr const char* kReferenceFileName = "part-reference";

// Writes each row's payload as a line of kReferenceFileName in `directory` instead, and replaces an existing file.
// With `has_binary_rows`, the line is the result of EscapeBinaryRow.
std::unique_ptr<OutputWriter> CreateDirectoryWriter(const Sink& sink, const std::filesystem::path& directory,
                                                    bool has_binary_rows);

std::string EscapeBinaryRow(std::string_view payload);

}  // namespace lockstep
