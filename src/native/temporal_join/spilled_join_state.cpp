#include "native/temporal_join/spilled_join_state.h"

#include <algorithm>

namespace lockstep {
namespace {

constexpr char kVersionPagesTag = 'v';
constexpr char kTimedPagesTag = 't';

constexpr size_t kTimedPageSize = 64 << 10;
constexpr size_t kMaxBufferedRecordBytes = 1 << 20;
constexpr size_t kPagesPerBlock = 16;
constexpr size_t kPageOverhead = 256;  // The bytes that each page keeps in memory.

void AppendRows(std::string_view bytes, std::vector<Row>& rows) {
  for (ByteReader reader(bytes); !reader.remaining().empty();) rows.push_back(std::get<Row>(ReadValue(reader).data));
}

void EncodeRow(const Batch& source, size_t row, std::string& bytes) {
  ByteWriter writer(bytes);
  WriteValue({source.GetRow(row)}, writer);
}

// Writes one block for each range of kPagesPerBlock page ids, and reuses it while its pages are unchanged. `pages` maps
// page ids to values, `read_page` returns a value's bytes, and `get_revision` a number that changes with them.
template <typename Pages, typename ReadPage, typename GetRevision>
void WritePageBlocks(const std::string& header, const Pages& pages, ReadPage read_page, GetRevision get_revision,
                     SpilledJoinState::BlockIdsByContent& stored_ids, BlockIdSequence& block_ids, StateWriter& writer) {
  const SpilledJoinState::BlockIdsByContent previous_ids = std::exchange(stored_ids, {});
  for (auto next = pages.begin(); next != pages.end();) {
    std::vector<typename Pages::mapped_type> block_pages;
    SpilledJoinState::BlockIdsByContent::key_type content;
    const uint64_t range_index = next->first / kPagesPerBlock;
    for (; next != pages.end() && next->first / kPagesPerBlock == range_index; ++next) {
      block_pages.push_back(next->second);
      content.emplace_back(next->first, get_revision(next->second));
    }
    if (const auto previous = previous_ids.find(content);
        previous != previous_ids.end() && writer.Reuse(previous->second)) {
      stored_ids.insert(*previous);
      continue;
    }
    writer.AddDeferred(stored_ids[content] = block_ids.GenerateId(), [=] {
      StateBlock block{header};
      for (const auto& page : block_pages) ByteWriter(block.header).WriteString(std::invoke(read_page, page));
      return block;
    });
  }
}

}  // namespace

SpilledJoinState::SpilledJoinState(const std::shared_ptr<PageAllocator>& allocator, std::vector<DataType> key_types,
                                   std::vector<DataType> left_types, std::vector<DataType> entry_types)
    : allocator_(allocator),
      key_types_(std::move(key_types)),
      left_types_(std::move(left_types)),
      entry_types_(std::move(entry_types)),
      versions_(allocator) {}

void SpilledJoinState::StoreLeftRows(const Batch& rows) {
  std::vector<std::pair<int64_t, uint32_t>> timed_rows(rows.row_count);
  for (uint32_t row = 0; row < rows.row_count; ++row) timed_rows[row] = {rows.columns[0]->data<int64_t>()[row], row};
  StoreTimedRows(/*has_left_rows=*/true, rows, std::move(timed_rows));
}

void SpilledJoinState::StoreVersions(const Batch& keys, const VersionTable::Listing& listing) {
  const Batch entries{keys.row_count, listing.columns};
  std::string records;
  std::vector<std::pair<int64_t, uint32_t>> timers;
  for (uint32_t row = 0; row < entries.row_count;) {
    std::string key;
    EncodeRow(keys, row, key);
    std::string value;
    for (const uint32_t slot = listing.slots[row]; row < entries.row_count && listing.slots[row] == slot; ++row) {
      EncodeRow(entries, row, value);
      if (const std::optional<int64_t> time = VersionTable::FindTimerTime(entries, row))
        timers.emplace_back(*time, row);
    }
    ByteWriter(records).WriteString(key);
    ByteWriter(records).WriteString(value);
    if (records.size() >= kMaxBufferedRecordBytes) versions_.AddEntries(std::exchange(records, {}));
  }
  versions_.AddEntries(records);
  StoreTimedRows(/*has_left_rows=*/false, keys, std::move(timers));
}

VersionTable::Listing SpilledJoinState::LoadVersions(const Batch& keys, uint32_t first_slot) {
  std::vector<uint32_t> slots;
  std::vector<std::shared_ptr<Column>> columns;
  columns.reserve(entry_types_.size());
  for (const DataType& type : entry_types_) columns.push_back(std::make_shared<Column>(type));
  for (uint32_t row = 0; row < keys.row_count; ++row) {
    std::string key;
    EncodeRow(keys, row, key);
    const std::string entries = versions_.TakeValue(key).value_or("");
    for (ByteReader reader(entries); !reader.remaining().empty(); slots.push_back(first_slot + row)) {
      const Value entry = ReadValue(reader);
      for (size_t index = 0; index < columns.size(); ++index) columns[index]->AppendValue(entry.Get<Row>()[index]);
    }
  }
  return {std::move(slots), {columns.begin(), columns.end()}};
}

void SpilledJoinState::StoreTimedRows(bool has_left_rows, const Batch& source,
                                      std::vector<std::pair<int64_t, uint32_t>> timed_rows) {
  std::ranges::sort(timed_rows);
  for (auto next = timed_rows.begin(); next != timed_rows.end();) {
    std::string bytes;
    ByteWriter(bytes).Write(next->first);
    ByteWriter(bytes).Write(has_left_rows);
    for (; next != timed_rows.end() && bytes.size() < kTimedPageSize; ++next) EncodeRow(source, next->second, bytes);
    AddTimedPage(bytes);
  }
}

void SpilledJoinState::AddTimedPage(std::string_view bytes) {
  timed_byte_size_ += bytes.size();
  timed_pages_.emplace(std::pair(ByteReader(bytes).Read<int64_t>(), next_timed_page_id_++),
                       allocator_->CreateSpilledPage(bytes));
}

SpilledJoinState::DuePage SpilledJoinState::PopDuePage() {
  const std::string bytes = timed_pages_.extract(timed_pages_.begin()).mapped()->Read();
  timed_byte_size_ -= bytes.size();
  ByteReader reader(bytes);
  reader.Read<int64_t>();
  const bool has_left_rows = reader.Read<bool>();
  std::vector<Row> rows;
  AppendRows(reader.remaining(), rows);
  return {has_left_rows, MakeBatch(has_left_rows ? left_types_ : key_types_, rows)};
}

void SpilledJoinState::Snapshot(const std::string& header_prefix, BlockIdSequence& block_ids, StateWriter& writer) {
  const auto count_removed_entries = [](const PagedMap::EntryPage& page) { return page.removed_positions.size(); };
  WritePageBlocks(header_prefix + kVersionPagesTag, versions_.pages(), &PagedMap::EntryPage::ReadEntries,
                  count_removed_entries, version_block_ids_, block_ids, writer);
  std::map<uint64_t, PagePtr> pages_by_id;
  for (const auto& [time_and_id, page] : timed_pages_) pages_by_id.emplace(time_and_id.second, page);
  const auto get_constant_revision = [](const PagePtr& /*page*/) { return size_t{0}; };
  WritePageBlocks(header_prefix + kTimedPagesTag, pages_by_id, &Page::Read, get_constant_revision, timed_block_ids_,
                  block_ids, writer);
}

void SpilledJoinState::Restore(ByteReader& header) {
  const bool has_versions = header.Read<char>() == kVersionPagesTag;
  while (!header.remaining().empty()) {
    const std::string_view bytes = header.ReadString();
    has_versions ? versions_.AddEntries(bytes) : AddTimedPage(bytes);
  }
}

OperatorMetrics SpilledJoinState::GetMetrics() const {
  const size_t page_bytes = versions_.page_byte_size() + timed_byte_size_;
  return {.state_bytes = page_bytes + versions_.GetIndexByteSize() +
                         (versions_.pages().size() + timed_pages_.size()) * kPageOverhead,
          .page_bytes = page_bytes};
}

}  // namespace lockstep
