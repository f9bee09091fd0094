#include "connectors/filesystem/compressed_content.h"

#include <algorithm>
#include <array>
#include <list>

#include "common/buffer_manager.h"
#include "common/error.h"

namespace lockstep {
namespace {

constexpr size_t kBlockSize = 64 << 10;
constexpr uint64_t kMinSpillSize = 4 << 20;
constexpr uint64_t kSpillGrowthFactor = 4;

// A file whose decompressor the cache has evicted is decompressed again from its start. The first time that is cheap,
// because a reader that has seen the first records of a file may not return to it for long. From the second time on,
// the following content goes to the spill file in independent blocks, up to a multiple of the position. So the total
// cost is linear in the size of the file, however many files are read in turn.
class CompressedContent final : public FileContent {
 public:
  CompressedContent(std::unique_ptr<FileContent> file, Codec codec, DecompressorCache& cache)
      : file_(std::move(file)), codec_(codec), cache_(cache) {}
  CompressedContent(const CompressedContent&) = delete;
  CompressedContent& operator=(const CompressedContent&) = delete;
  ~CompressedContent() override { cache_.Take(this); }

  size_t Read(uint64_t position, std::span<char> output) override {
    DiscardBefore(position);
    if (const size_t size = content_.size(); size < output.size()) {
      content_.resize(output.size());
      content_.resize(size + ReadFurther(position + size, std::span(content_).subspan(size)));
    }
    return content_.copy(output.data(), output.size());
  }

  void DiscardBefore(uint64_t position) override {
    LOCKSTEP_CHECK(position >= content_position_, "position {} precedes {}", position, content_position_);
    content_.erase(0, position - std::exchange(content_position_, position));
    content_.shrink_to_fit();
  }

  bool IsTruncated() const override { return is_truncated_; }
  uint64_t GetStoredSize(uint64_t /*content_size*/) const override { return stored_size_; }

 private:
  struct SpilledBlock {
    uint64_t position = 0;
    size_t size = 0;
    PagePtr page;
  };

  // One use of a decompressor. Input that it has not consumed by the end is read again by the next one.
  struct Stream {
    std::unique_ptr<StreamDecompressor> decompressor;
    std::string_view pending_input;
    std::array<char, 16 << 10> input;
  };

  size_t ReadFurther(uint64_t position, std::span<char> output) {
    size_t size = ReadSpilled(position, output);
    if (size == output.size() || position + size >= content_size_) return size;
    Stream stream;
    stream.decompressor = cache_.Take(this);
    const bool should_spill = !stream.decompressor && ++start_count_ > 2;
    if (!stream.decompressor) {
      stream.decompressor = CreateStreamDecompressor(codec_, cache_.GetWindowLimit());
      file_position_ = stream_position_ = 0;
    }
    for (std::string skipped; stream_position_ < std::min(position + size, content_size_);) {
      skipped.resize(std::min<uint64_t>(kBlockSize, position + size - stream_position_));
      Decompress(stream, skipped);
    }
    size += Decompress(stream, output.subspan(size));
    if (should_spill) {
      SpillUntil(stream, std::max(kMinSpillSize, kSpillGrowthFactor * stream_position_));
    } else if (stream_position_ < content_size_) {
      cache_.Put(this, std::move(stream.decompressor));
    }
    return size;
  }

  size_t ReadSpilled(uint64_t position, std::span<char> output) {
    size_t size = 0;
    for (std::string bytes; !spilled_blocks_.empty() && size < output.size(); bytes.clear()) {
      const SpilledBlock& block = spilled_blocks_.front();
      if (position + size >= block.position + block.size) {
        spilled_blocks_.pop_front();
        continue;
      }
      AppendDecompressed(Codec::kSnappy, block.page->Read(), kBlockSize, bytes);
      size += bytes.copy(&output[size], output.size() - size, position + size - block.position);
    }
    return size;
  }

  void SpillUntil(Stream& stream, uint64_t end_position) {
    for (std::string bytes(kBlockSize, '\0'); stream_position_ < std::min(end_position, content_size_);) {
      const uint64_t position = stream_position_;
      try {
        bytes.resize(Decompress(stream, bytes));
      } catch (const JobError&) {
        return;  // The read that reaches the fault reports it, with its offset.
      }
      spilled_blocks_.push_back(
          {position, bytes.size(), GetProcessPageAllocator()->CreateSpilledPage(Compress(Codec::kSnappy, bytes))});
    }
  }

  // Fills `output`, except at the end of the content.
  size_t Decompress(Stream& stream, std::span<char> output) {
    size_t size = 0;
    while (size < output.size() && stream_position_ < content_size_) {
      std::string_view& input = stream.pending_input;
      if (input.empty()) input = {stream.input.data(), file_->Read(file_position_, stream.input)};
      const size_t input_size = input.size();
      const size_t count = stream.decompressor->Decompress(input, output.subspan(size));
      file_position_ += input_size - input.size();
      stream_position_ += count;
      size += count;
      if (input_size > 0 || count > 0) continue;
      is_truncated_ = file_position_ > 0 && !stream.decompressor->IsAtFrameEnd();
      content_size_ = stream_position_;
      stored_size_ = file_position_;
    }
    return size;
  }

  const std::unique_ptr<FileContent> file_;
  const Codec codec_;
  DecompressorCache& cache_;
  int start_count_ = 0;
  bool is_truncated_ = false;
  uint64_t file_position_ = 0;                                    // What the decompressor has consumed.
  uint64_t stream_position_ = 0;                                  // What it has produced.
  uint64_t content_size_ = std::numeric_limits<uint64_t>::max();  // Until the end has been seen.
  uint64_t stored_size_ = 0;                                      // Once it has been seen.
  std::list<SpilledBlock> spilled_blocks_;
  uint64_t content_position_ = 0;
  std::string content_;  // What the caller may read again.
};

}  // namespace

std::unique_ptr<FileContent> CreateCompressedContent(std::unique_ptr<FileContent> file, Codec codec,
                                                     DecompressorCache& cache) {
  return std::make_unique<CompressedContent>(std::move(file), codec, cache);
}

}  // namespace lockstep
