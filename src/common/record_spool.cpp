#include "common/record_spool.h"

#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <set>
#include <system_error>

#include "common/error.h"

namespace lockstep {
namespace {

[[noreturn]] void ThrowFileError(std::string_view operation) {
  const std::string cause = std::generic_category().message(errno);
  throw JobError("cannot {} a temporary file in {}: {}; set TMPDIR to use another directory", operation,
                 std::filesystem::temp_directory_path().string(), cause);
}

// Unlike std::tmpfile, this respects TMPDIR.
std::FILE* CreateUnnamedFile() {
  std::string path = std::filesystem::temp_directory_path() / "lockstep-spool-XXXXXX";
  const int descriptor = mkstemp(path.data());
  std::FILE* file = descriptor < 0 ? nullptr : fdopen(descriptor, "w+b");
  if (file == nullptr) ThrowFileError("create");
  unlink(path.c_str());
  return file;
}

}  // namespace

RecordSpool::RecordSpool() : file_(CreateUnnamedFile(), &std::fclose) {}

void RecordSpool::Append(std::string_view record) {
  const auto size = static_cast<uint32_t>(record.size());
  if (std::fwrite(&size, sizeof(size), 1, file_.get()) != 1 ||
      (size != 0 && std::fwrite(record.data(), size, 1, file_.get()) != 1)) {
    ThrowFileError("write");
  }
}

void RecordSpool::Rewind() {
  if (std::fseek(file_.get(), 0, SEEK_SET) != 0) ThrowFileError("write");
}

bool RecordSpool::Read(std::string& record) {
  uint32_t size = 0;
  if (std::fread(&size, sizeof(size), 1, file_.get()) != 1) {
    if (std::ferror(file_.get()) != 0) ThrowFileError("read");
    return false;
  }
  record.resize(size);
  if (std::fread(record.data(), 1, size, file_.get()) != size) ThrowFileError("read");
  return true;
}

void RecordSpool::Scan(const RecordConsumer& consume) {
  Rewind();
  std::string record;
  while (Read(record)) consume(record);
}

void RecordSorter::Add(std::string record) {
  byte_count_ += sizeof(std::string) + record.capacity();
  records_.push_back(std::move(record));
  if (byte_count_ >= memory_limit_) WriteRun();
}

void RecordSorter::WriteRun() {
  std::ranges::sort(records_);
  RecordSpool& run = runs_.emplace_back();
  for (const std::string& record : records_) run.Append(record);
  run.Rewind();
  records_.clear();
  byte_count_ = 0;
}

void RecordSorter::Finish(const RecordConsumer& consume) && {
  WriteRun();
  std::set<std::pair<std::string, size_t>> heads;  // The least record of each run, with the run's index.
  for (size_t index = 0; index < runs_.size(); ++index) {
    if (std::string record; runs_[index].Read(record)) heads.emplace(std::move(record), index);
  }
  while (!heads.empty()) {
    auto head = heads.extract(heads.begin());
    auto& [record, run_index] = head.value();
    consume(record);
    if (runs_[run_index].Read(record)) heads.insert(std::move(head));
  }
}

}  // namespace lockstep
