// The file of one immutable run: data pages, the first hash of each page, and a split-block Bloom filter.
// Page:  checksum (8 bytes), end offset (2), entries.
// Entry: key size (1), value size (1), time (8), key, value. A merge computes the hash again.
#pragma once

#include <fcntl.h>
#include <immintrin.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <vector>

#include "entry_store.h"

namespace state_runs {

constexpr size_t kPageBytes = 4096;
constexpr size_t kChecksumBytes = 8;
constexpr size_t kPageHeaderBytes = 10;
constexpr size_t kEntryHeaderBytes = 10;
constexpr size_t kTransferPages = 64;
constexpr size_t kFilterBlockBytes = sizeof(__m256i);

inline size_t RoundUpToPage(size_t byte_count) { return (byte_count + kPageBytes - 1) / kPageBytes * kPageBytes; }

struct BufferDeleter {
  size_t byte_count;
  void operator()(char* data) const { munmap(data, byte_count); }
};
using PageBuffer = std::unique_ptr<char[], BufferDeleter>;

// Returns zeroed, page-aligned memory.
inline PageBuffer AllocatePages(size_t byte_count) {
  void* data = mmap(nullptr, byte_count, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  REQUIRE(data != MAP_FAILED, "byte_count " + std::to_string(byte_count));
  madvise(data, byte_count, MADV_HUGEPAGE);
  return PageBuffer(static_cast<char*>(data), {byte_count});
}

class DirectFile {
 public:
  DirectFile(std::string file_path, int flags)
      : path(std::move(file_path)), descriptor(open(path.c_str(), flags | O_DIRECT, 0644)) {
    REQUIRE(descriptor >= 0, path + ": " + std::strerror(errno));
  }
  DirectFile(const DirectFile&) = delete;
  ~DirectFile() { close(descriptor); }

  void ReadBytes(char* data, size_t byte_count, size_t offset) const {
    REQUIRE(pread(descriptor, data, byte_count, offset) == static_cast<ssize_t>(byte_count), path);
  }
  void AppendBytes(const char* data, size_t byte_count) const {
    REQUIRE(write(descriptor, data, byte_count) == static_cast<ssize_t>(byte_count), path);
  }

  const std::string path;
  const int descriptor;
};

// A run's record in the manifest.
struct RunRecord {
  uint64_t id;
  uint64_t tier;
  int64_t max_time;
  uint64_t filter_block_count;
  uint64_t key_count = 0;
  uint64_t page_count = 0;
};

// One bit in each 32-bit lane, from the low 40 bits of `hash`.
inline __m256i MakeFilterMask(uint64_t hash) {
  const __m256i halves = _mm256_set_m128i(_mm_set1_epi32(hash >> 20), _mm_set1_epi32(hash));
  const __m256i positions = _mm256_srlv_epi32(halves, _mm256_setr_epi32(0, 5, 10, 15, 0, 5, 10, 15));
  return _mm256_sllv_epi32(_mm256_set1_epi32(1), positions & _mm256_set1_epi32(31));
}

struct Run : RunRecord {
  // Monotonic in `hash`, so that a hash range is a byte range of the filter.
  size_t GetFilterOffset(uint64_t hash) const { return ((hash >> 32) * filter_block_count >> 32) * kFilterBlockBytes; }
  __m256i* GetFilterBlock(uint64_t hash) const {
    return reinterpret_cast<__m256i*>(&filter[GetFilterOffset(hash) - filter_start]);
  }
  size_t GetIndexBytes() const { return RoundUpToPage(page_count * sizeof(uint64_t)); }
  std::span<uint64_t> GetFirstHashes() const { return {reinterpret_cast<uint64_t*>(index.get()), page_count}; }

  // Reads the page index, and the part of the filter that covers `range`.
  void LoadMetadata(HashRange range) {
    index = AllocatePages(GetIndexBytes());
    file->ReadBytes(index.get(), GetIndexBytes(), page_count * kPageBytes);
    filter_start = GetFilterOffset(range.first) / kPageBytes * kPageBytes;
    const size_t byte_count = RoundUpToPage(GetFilterOffset(range.last) + kFilterBlockBytes) - filter_start;
    filter = AllocatePages(byte_count);
    file->ReadBytes(filter.get(), byte_count, page_count * kPageBytes + GetIndexBytes() + filter_start);
  }

  std::unique_ptr<DirectFile> file;
  PageBuffer index{};
  PageBuffer filter{};
  size_t filter_start = 0;
};

inline uint64_t ComputePageChecksum(const char* page) {
  return HashBytes({page + kChecksumBytes, kPageBytes - kChecksumBytes});
}
inline void VerifyPage(const char* page, const Run& run) {
  REQUIRE(LoadValue<uint64_t>(page) == ComputePageChecksum(page), run.file->path);
}
inline const char* GetPageEnd(const char* page) { return page + LoadValue<uint16_t>(page + kChecksumBytes); }

// Decodes the entry at `cursor`, without its hash, and advances `cursor`.
inline Entry DecodeEntry(const char*& cursor) {
  const std::string_view key(cursor + kEntryHeaderBytes, LoadValue<uint8_t>(cursor));
  const Entry entry{0, key, LoadValue<int64_t>(cursor + 2), {key.data() + key.size(), LoadValue<uint8_t>(cursor + 1)}};
  cursor = entry.value.data() + entry.value.size();
  return entry;
}

// Writes entries in hash order to an empty run, which must outlive the writer.
class RunWriter {
 public:
  explicit RunWriter(Run& run) : run_(run) {
    run_.filter = AllocatePages(RoundUpToPage(run_.filter_block_count * kFilterBlockBytes));
  }

  void AddEntry(const Entry& entry) {
    const size_t byte_count = kEntryHeaderBytes + entry.key.size() + entry.value.size();
    REQUIRE(entry.key.size() <= UINT8_MAX && entry.value.size() <= UINT8_MAX,
            "entry size " + std::to_string(byte_count));
    REQUIRE(entry.hash >= last_hash_, run_.file->path);
    if (page_end_ + byte_count > kPageBytes) FinishPage();
    if (page_end_ == kPageHeaderBytes) first_hashes_.push_back(entry.hash);
    char* output = GetCurrentPage() + page_end_;
    output[0] = static_cast<char>(entry.key.size());
    output[1] = static_cast<char>(entry.value.size());
    std::memcpy(output + 2, &entry.time, sizeof(entry.time));
    std::copy(entry.value.begin(), entry.value.end(),
              std::copy(entry.key.begin(), entry.key.end(), output + kEntryHeaderBytes));
    page_end_ += byte_count;
    *run_.GetFilterBlock(entry.hash) |= MakeFilterMask(entry.hash);
    run_.key_count += entry.hash != last_hash_;
    last_hash_ = entry.hash;
  }

  void FinishRun() {
    FinishPage();
    run_.file->AppendBytes(buffer_.get(), run_.page_count % kTransferPages * kPageBytes);
    run_.index = AllocatePages(run_.GetIndexBytes());
    std::ranges::copy(first_hashes_, run_.GetFirstHashes().begin());
    run_.file->AppendBytes(run_.index.get(), run_.GetIndexBytes());
    run_.file->AppendBytes(run_.filter.get(), run_.filter.get_deleter().byte_count);
    REQUIRE(fdatasync(run_.file->descriptor) == 0, run_.file->path);
  }

 private:
  char* GetCurrentPage() { return &buffer_[run_.page_count % kTransferPages * kPageBytes]; }

  void FinishPage() {
    char* page = GetCurrentPage();
    std::memset(page + page_end_, 0, kPageBytes - page_end_);
    std::memcpy(page + kChecksumBytes, &page_end_, sizeof(page_end_));
    const uint64_t checksum = ComputePageChecksum(page);
    std::memcpy(page, &checksum, kChecksumBytes);
    page_end_ = kPageHeaderBytes;
    if (++run_.page_count % kTransferPages == 0) run_.file->AppendBytes(buffer_.get(), kTransferPages * kPageBytes);
  }

  Run& run_;
  PageBuffer buffer_ = AllocatePages(kTransferPages * kPageBytes);
  std::vector<uint64_t> first_hashes_;
  uint16_t page_end_ = kPageHeaderBytes;
  uint64_t last_hash_ = 0;
};

// Reads a run sequentially. The run must outlive the scanner.
class RunScanner {
 public:
  explicit RunScanner(const Run& run) : run_(run) {}

  // Returns false at the end of the run. `entry` is valid until the next call.
  bool ReadEntry(Entry& entry) {
    if (cursor_ == page_end_) {
      if (page_index_ == run_.page_count) return false;
      if (page_index_ % kTransferPages == 0) {
        run_.file->ReadBytes(buffer_.get(), std::min(kTransferPages, run_.page_count - page_index_) * kPageBytes,
                             page_index_ * kPageBytes);
      }
      const char* page = &buffer_[page_index_++ % kTransferPages * kPageBytes];
      VerifyPage(page, run_);
      cursor_ = page + kPageHeaderBytes;
      page_end_ = GetPageEnd(page);
    }
    entry = DecodeEntry(cursor_);
    entry.hash = HashBytes(entry.key);
    return true;
  }

 private:
  const Run& run_;
  PageBuffer buffer_ = AllocatePages(kTransferPages * kPageBytes);
  size_t page_index_ = 0;
  const char* cursor_ = nullptr;
  const char* page_end_ = nullptr;
};

}  // namespace state_runs
