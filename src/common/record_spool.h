#pragma once

#include <cstdint>
#include <cstdio>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

namespace lockstep {

using RecordConsumer = std::function<void(std::string_view record)>;

// Byte strings in a file without a name in the temporary directory. All are appended before the first is read.
// Failures throw JobError. Not thread-safe.
class RecordSpool {
 public:
  RecordSpool();

  void Append(std::string_view record);

  // Makes the first record the next that Read returns.
  void Rewind();

  // Returns false after the last record.
  bool Read(std::string& record);

  // Calls `consume` with each record.
  void Scan(const RecordConsumer& consume);

 private:
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> file_;
};

// Sorts byte strings in about `memory_limit` bytes. Not thread-safe.
class RecordSorter {
 public:
  explicit RecordSorter(size_t memory_limit) : memory_limit_(memory_limit) {}

  void Add(std::string record);

  // Calls `consume` with every record in byte order.
  void Finish(const RecordConsumer& consume) &&;

 private:
  void WriteRun();

  size_t memory_limit_;
  std::vector<std::string> records_;
  size_t byte_count_ = 0;
  std::vector<RecordSpool> runs_;
};

}  // namespace lockstep
