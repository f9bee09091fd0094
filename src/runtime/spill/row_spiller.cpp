#include "runtime/spill/row_spiller.h"

#include <xxhash.h>

#include <algorithm>

#include "common/bytes.h"

namespace lockstep {
namespace {

constexpr size_t kMinSharedRangeSize = 256;  // Each range costs a read of at least one block of the spill file.
constexpr size_t kMaxSharedPageCount = 16;   // Bounds the disk space that one batch keeps allocated.
constexpr size_t kMaxLocationCount = 57000;  // The table then takes 2.6 MiB.
constexpr size_t kComparisonBufferSize = 256 << 10;

bool HasBytesAt(const Page& page, size_t offset, std::string_view bytes) {
  if (offset + bytes.size() > page.size()) return false;
  std::string buffer;
  for (size_t position = 0; position < bytes.size(); position += buffer.size()) {
    buffer.resize(std::min(kComparisonBufferSize, bytes.size() - position));
    page.ReadPart(offset + position, buffer);
    if (buffer != bytes.substr(position, buffer.size())) return false;
  }
  return true;
}

}  // namespace

std::string SpilledRows::ReadBytes() const {
  if (shared_pages.empty()) return page->Read();
  const std::string content = page->Read();
  ByteReader reader(content);
  std::string bytes;
  bytes.reserve(byte_count + Page::kPadding);
  for (bytes += reader.ReadString(); !reader.remaining().empty(); bytes += reader.ReadString()) {
    const Page& shared_page = *shared_pages.at(reader.ReadVarint());
    const size_t offset = reader.ReadVarint();
    const size_t size = reader.ReadVarint();
    bytes.resize(bytes.size() + size);
    shared_page.ReadPart(offset, std::span(bytes).last(size));
  }
  LOCKSTEP_CHECK(bytes.size() == byte_count, "spilled rows have {} of {} bytes", bytes.size(), byte_count);
  return bytes;
}

std::vector<RowSpiller::SharedRange> RowSpiller::FindCandidateRanges(std::span<const std::string_view> strings,
                                                                     std::span<const uint64_t> hashes) {
  std::vector<SharedRange> ranges;  // It owns each page that was locked, so none is destroyed under `mutex_`.
  const MutexLock lock(mutex_);
  for (size_t index = 0; index < strings.size(); ++index) {
    const auto location = locations_.find(hashes[index]);
    if (location == locations_.end()) continue;
    SharedRange range{strings[index], location->second.page.lock(), location->second.offset};
    if (!range.page) continue;
    SharedRange* last = ranges.empty() ? nullptr : &ranges.back();
    if (last != nullptr && last->page == range.page && last->offset + last->bytes.size() == range.offset &&
        last->bytes.end() == range.bytes.begin()) {
      last->bytes = {last->bytes.begin(), range.bytes.end()};
    } else {
      ranges.push_back(std::move(range));
    }
  }
  return ranges;
}

SpilledRows RowSpiller::SpillBytes(std::string_view bytes, std::span<const std::string_view> strings) {
  std::vector<uint64_t> hashes(strings.size());
  std::ranges::transform(strings, hashes.begin(),
                         [](std::string_view text) { return XXH3_64bits(text.data(), text.size()); });
  SpilledRows rows{.byte_count = bytes.size()};
  std::string content;
  ByteWriter writer(content);
  std::vector<std::pair<uint64_t, size_t>> literal_offsets;  // The hash and page offset of each copied string.
  const char* literal_begin = bytes.begin();
  // The bytes from `literal_begin` up to `end` will precede `end_offset` in the page.
  const auto record_literal = [&](const char* end, size_t end_offset) {
    size_t index = std::ranges::lower_bound(strings, literal_begin, {}, &std::string_view::data) - strings.begin();
    for (; index < strings.size() && strings[index].data() < end; ++index) {
      literal_offsets.emplace_back(hashes[index], end_offset - (end - strings[index].data()));
    }
  };
  const auto write_literal = [&](const char* end) {
    writer.WriteString({literal_begin, end});
    record_literal(end, content.size());
  };
  for (const SharedRange& range : FindCandidateRanges(strings, hashes)) {
    const size_t page_index = std::ranges::find(rows.shared_pages, range.page) - rows.shared_pages.begin();
    // Equal hashes do not prove equal bytes.
    if (range.bytes.size() < kMinSharedRangeSize || page_index == kMaxSharedPageCount ||
        !HasBytesAt(*range.page, range.offset, range.bytes)) {
      continue;
    }
    if (page_index == rows.shared_pages.size()) rows.shared_pages.push_back(range.page);
    write_literal(range.bytes.begin());
    for (const size_t field : {page_index, range.offset, range.bytes.size()}) writer.WriteVarint(field);
    literal_begin = range.bytes.end();
  }
  rows.shared_pages.empty() ? record_literal(bytes.end(), bytes.size()) : write_literal(bytes.end());
  rows.page = pages_->CreateSpilledPage(rows.shared_pages.empty() ? bytes : content);

  const MutexLock lock(mutex_);
  for (const auto& [hash, offset] : literal_offsets) {
    if (locations_.size() == kMaxLocationCount) locations_.clear();
    locations_[hash] = {rows.page, offset};
  }
  return rows;
}

}  // namespace lockstep
