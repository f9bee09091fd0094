#include "runtime/spill/paged_heap.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <cerrno>
#include <tuple>

#include "common/error.h"
#include "common/spill_device.h"

namespace lockstep {
namespace {

constexpr size_t kMinGrowthBlockCount = 128;
// A freed run of this many blocks is discarded, so that the kernel neither writes it nor reads it again.
constexpr size_t kMinDiscardedBlockCount = 64;

[[noreturn]] void ThrowSpillFileError(std::string_view operation, const std::filesystem::path& directory) {
  const std::string cause = std::generic_category().message(errno);
  throw JobError("cannot {} the spill file in {}: {}", operation, directory.string(), cause);
}

size_t RoundUp(size_t size, size_t step) { return (size + step - 1) / step * step; }

// Returns a multiple of 16 and of `alignment`, with at most eight sizes between two powers of two.
size_t GetObjectSize(size_t size, size_t alignment) {
  return RoundUp(std::max<size_t>(size, 1), std::max({size_t{16}, alignment, std::bit_floor(size) / 8}));
}

}  // namespace

PagedHeap::PagedHeap(std::filesystem::path directory)
    : directory_(directory.empty() ? std::filesystem::temp_directory_path() : std::move(directory)),
      file_(CreateSpillFile(directory_)),
      base_(static_cast<char*>(mmap(nullptr, kAddressSpaceSize, PROT_READ | PROT_WRITE, MAP_SHARED, file_.get(), 0))) {
  if (base_ == MAP_FAILED) ThrowSpillFileError("map", directory_);
  // Readahead creates folios of up to 2 MiB, and one fault maps a whole folio (journal/spilling.md).
  madvise(base_, kAddressSpaceSize, MADV_RANDOM);
}

PagedHeap::~PagedHeap() { munmap(base_, kAddressSpaceSize); }

void* PagedHeap::Allocate(size_t size, size_t alignment) {
  const std::lock_guard lock(mutex_);
  if (size <= kMaxSmallSize) return AllocateSmallObject(GetObjectSize(size, alignment));
  return GetAddress(AllocateRun((size - 1) / kBlockSize + 1));
}

void* PagedHeap::AllocateSmallObject(uint32_t object_size) {
  std::set<size_t>& open_blocks = open_blocks_[object_size / 16];
  if (open_blocks.empty()) {
    const size_t block_index = AllocateRun(1);
    blocks_[block_index].object_size = object_size;
    open_blocks.insert(block_index);
  }
  const size_t block_index = *open_blocks.begin();
  Block& block = blocks_[block_index];
  void* object = block.free_list;
  if (object != nullptr) {
    block.free_list = *static_cast<void**>(object);
  } else {
    object = GetAddress(block_index) + block.used_size;
    block.used_size += object_size;
  }
  ++block.object_count;
  if (block.IsFull()) open_blocks.erase(open_blocks.begin());
  return object;
}

void PagedHeap::Free(void* pointer) {
  const size_t block_index = (static_cast<char*>(pointer) - base_) / kBlockSize;
  const std::lock_guard lock(mutex_);
  Block& block = blocks_[block_index];
  if (block.object_size == 0) {
    if (block.run_length >= kMinDiscardedBlockCount) {
      // A file system without this mode keeps the content, which is only slower.
      fallocate(file_.get(), FALLOC_FL_ZERO_RANGE, static_cast<off_t>(block_index * kBlockSize),
                static_cast<off_t>(block.run_length * kBlockSize));
    }
    return FreeRun(block_index, block.run_length);
  }
  std::set<size_t>& open_blocks = open_blocks_[block.object_size / 16];
  if (block.IsFull()) open_blocks.insert(block_index);
  *static_cast<void**>(pointer) = std::exchange(block.free_list, pointer);
  if (--block.object_count != 0 || open_blocks.size() == 1) return;
  open_blocks.erase(block_index);
  FreeRun(block_index, 1);
}

// First fit.
size_t PagedHeap::AllocateRun(size_t run_length) {
  const auto run = std::ranges::find_if(free_runs_, [&](const auto& entry) { return entry.second >= run_length; });
  if (run == free_runs_.end()) {
    GrowFile(std::max(run_length, kMinGrowthBlockCount));
    return AllocateRun(run_length);
  }
  const auto [block_index, free_length] = *run;
  free_runs_.erase(run);
  if (free_length > run_length) free_runs_[block_index + run_length] = free_length - run_length;
  blocks_[block_index] = {.run_length = static_cast<uint32_t>(run_length)};
  return block_index;
}

void PagedHeap::FreeRun(size_t block_index, size_t run_length) {
  if (const auto next_run = free_runs_.extract(block_index + run_length)) run_length += next_run.mapped();
  const auto run = std::make_reverse_iterator(free_runs_.lower_bound(block_index));
  if (run != free_runs_.rend() && run->first + run->second == block_index) {
    run->second += run_length;
  } else {
    free_runs_[block_index] = run_length;
  }
}

// The disk space is reserved here, because a write to a mapped hole on a full disk would raise SIGBUS.
void PagedHeap::GrowFile(size_t block_count) {
  const size_t old_block_count = blocks_.size();
  errno = block_count > kAddressSpaceSize / kBlockSize - old_block_count ? EFBIG : EINTR;
  while (errno == EINTR) {
    errno = posix_fallocate(file_.get(), static_cast<off_t>(file_size_.load()),
                            static_cast<off_t>(block_count * kBlockSize));
  }
  if (const int error = errno; error != 0) {
    std::ignore = ftruncate(file_.get(), static_cast<off_t>(file_size_.load()));  // Releases a partial reservation.
    errno = error;
    ThrowSpillFileError("extend", directory_);
  }
  blocks_.resize(old_block_count + block_count);
  file_size_ = blocks_.size() * kBlockSize;
  FreeRun(old_block_count, block_count);
}

void PagedHeap::EvictPages(size_t byte_count) {
  const size_t size = RoundUp(byte_count, kBlockSize);
  size_t offset = eviction_offset_.fetch_add(size);
  if (offset >= file_size_) {
    offset = 0;
    eviction_offset_ = size;
  }
  madvise(base_ + offset, std::min(size, kAddressSpaceSize - offset), MADV_DONTNEED);
}

}  // namespace lockstep
