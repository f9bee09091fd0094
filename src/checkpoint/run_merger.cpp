#include "checkpoint/run_merger.h"

#include <algorithm>
#include <memory>
#include <queue>

namespace lockstep {
namespace {

// A merged segment has the selected rows among so many bytes of the runs. Stored progress markers depend on it.
constexpr uint64_t kInputBytesPerSegment = uint64_t{1} << 20;

// One pass over the merged runs. It is unusable after an exception.
class RunMerger {
 public:
  // `input` and `read_extent` must outlive it.
  RunMerger(const MergeInput& input, MergeOptions options, const ExtentReader& read_extent)
      : input_(input), options_(options), read_extent_(read_extent), cursors_(input.runs.size()) {
    for (size_t index = 0; index < input.runs.size(); ++index) heap_.emplace(input.runs[index].first_key, index);
  }

  uint64_t segment_count() const { return segment_count_; }
  const std::string& last_segment() const { return last_segment_; }

  void MergeSegment() {
    last_segment_.clear();
    const uint64_t end_bytes = ++segment_count_ * kInputBytesPerSegment;
    while (!heap_.empty() && merged_bytes_ < end_bytes) {
      const auto [key, run_index] = heap_.top();
      heap_.pop();
      if (const std::optional<OutputKey> next_key = MergeRows(run_index, key, end_bytes))
        heap_.emplace(*next_key, run_index);
    }
  }

 private:
  // The key of a run's next row, and the run's index.
  using HeapEntry = std::pair<OutputKey, size_t>;

  struct Cursor {
    size_t segment_index = 0;
    size_t segment_offset = 0;  // Of the next row.
    OutputKey previous_key;
    std::string buffer;  // Whole rows of the segment, or nothing.
    size_t buffer_offset = 0;
  };

  // Takes rows from one run, starting with that of `key`, while it has the least key. Returns the key of its next row.
  std::optional<OutputKey> MergeRows(size_t run_index, OutputKey key, uint64_t end_bytes) {
    const StoredRun& run = input_.runs[run_index];
    Cursor& cursor = cursors_[run_index];
    while (cursor.segment_index < run.segments.size()) {
      const proto::Extent& extent = run.segments[cursor.segment_index];
      if (cursor.buffer.empty()) FillBuffer(extent, cursor);
      ByteReader reader(std::string_view(cursor.buffer).substr(cursor.buffer_offset));
      const SortedRow row = ReadSortedRow(reader, cursor.previous_key);
      LOCKSTEP_CHECK(key <= row.key, "rank {} follows rank {} in a run of '{}'", row.key.rank, key.rank, extent.key());
      key = row.key;
      if (key.rank > input_.max_rank) break;
      if (merged_bytes_ >= end_bytes || (!heap_.empty() && heap_.top() < HeapEntry(key, run_index))) return key;
      if (key.rank >= run.min_rank) AppendIfOwned(row);
      const size_t size = cursor.buffer.size() - cursor.buffer_offset - reader.remaining().size();
      merged_bytes_ += size;
      cursor.buffer_offset += size;
      cursor.segment_offset += size;
      cursor.previous_key = key;
      if (reader.remaining().empty()) ReleaseBuffer(cursor);
      if (cursor.segment_offset == extent.size()) cursor = {.segment_index = cursor.segment_index + 1};
    }
    ReleaseBuffer(cursor);
    return std::nullopt;
  }

  void FillBuffer(const proto::Extent& extent, Cursor& cursor) {
    const size_t max_size = std::max(options_.buffer_bytes - std::min(buffered_bytes_, options_.buffer_bytes),
                                     options_.buffer_bytes / cursors_.size());
    std::string segment = read_extent_(extent);
    if (cursor.segment_offset == 0 && segment.size() <= max_size) {
      cursor.buffer = std::move(segment);
    } else {
      const std::string_view rows = std::string_view(segment).substr(cursor.segment_offset);
      ByteReader reader(rows);
      do {
        ReadSortedRow(reader, {});
      } while (!reader.remaining().empty() && rows.size() - reader.remaining().size() < max_size);
      cursor.buffer = rows.substr(0, rows.size() - reader.remaining().size());
    }
    cursor.buffer_offset = 0;
    buffered_bytes_ += cursor.buffer.size();
  }

  void ReleaseBuffer(Cursor& cursor) { buffered_bytes_ -= std::exchange(cursor.buffer, {}).size(); }

  void AppendIfOwned(const SortedRow& row) {
    const proto::PartitionRange& range = input_.partitions;
    if (range.partition_count() != 0) {
      const uint32_t partition = row.partition_key % range.partition_count();
      if (partition < range.begin() || partition >= range.end()) return;
    }
    if (options_.writes_partition_keys) {
      ByteWriter(last_segment_).WriteVarint(row.is_keyed ? row.partition_key : RotatePartition());
    }
    last_segment_ += row.staged_bytes;
  }

  uint64_t RotatePartition() {
    const proto::PartitionRange& range = input_.partitions;
    const uint64_t row_number = input_.first_row_number + unkeyed_row_count_++;
    return range.partition_count() == 0 ? row_number : range.begin() + row_number % (range.end() - range.begin());
  }

  const MergeInput& input_;
  const MergeOptions options_;
  const ExtentReader& read_extent_;
  std::vector<Cursor> cursors_;  // By run index.
  std::priority_queue<HeapEntry, std::vector<HeapEntry>, std::greater<>> heap_;
  size_t buffered_bytes_ = 0;
  uint64_t merged_bytes_ = 0;
  uint64_t unkeyed_row_count_ = 0;
  uint64_t segment_count_ = 0;
  std::string last_segment_;
};

struct SharedMerge {
  MergeInput input;
  MergeOptions options;
  ExtentReader read_extent;
  std::unique_ptr<RunMerger> idle_merger;  // nullptr after an exception.

  std::string LoadSegment(uint64_t index) {
    std::unique_ptr<RunMerger> merger = std::move(idle_merger);
    if (!merger || merger->segment_count() > index + 1)
      merger = std::make_unique<RunMerger>(input, options, read_extent);
    while (merger->segment_count() <= index) merger->MergeSegment();
    idle_merger = std::move(merger);
    return idle_merger->last_segment();
  }
};

}  // namespace

uint64_t MergeInput::CountBytes() const {
  uint64_t byte_count = 0;
  for (const StoredRun& run : runs) {
    for (const proto::Extent& segment : run.segments) byte_count += segment.size();
  }
  return byte_count;
}

std::vector<std::function<std::string()>> MergeRuns(MergeInput input, MergeOptions options, ExtentReader read_extent) {
  const uint64_t byte_count = input.CountBytes();
  const auto merge = std::make_shared<SharedMerge>(SharedMerge{std::move(input), options, std::move(read_extent)});
  std::vector<std::function<std::string()>> loaders;
  for (uint64_t index = 0; index * kInputBytesPerSegment < byte_count; ++index) {
    loaders.emplace_back([merge, index] { return merge->LoadSegment(index); });
  }
  return loaders;
}

}  // namespace lockstep
