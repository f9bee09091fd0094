#include "native/join/flushed_join_rows.h"

#include <algorithm>

#include "native/join/row_cache.h"
#include "native/table_flush.h"
#include "state/runs/row_encoding.h"
#include "state/runs/segment_writer.h"

namespace lockstep {
namespace {

constexpr char kSequenceTag = 'N';
constexpr char kRunsTag = 'R';
constexpr char kQueueTag = 'Q';
constexpr char kMarksTag = 'M';
constexpr char kTimersTag = 'T';

// An entry's value is these BIGINT fields, and then the stored columns after the key.
enum ValueField : uint8_t {
  kEvictionDelay,  // After the row's expiry time.
  kFlags,          // At the flush.
  kSequenceNumber,
  kValueFieldCount,
};

// A mark has its row's key group, and a hash of its own, so that filters tell the rows of one key apart.
RunEntry CreateMark(const std::array<uint64_t, 2>& identity, int64_t time) {
  const auto [hash, sequence_number] = identity;
  return {(hash ^ sequence_number * 0x9e3779b97f4a7c15 >> kKeyGroupBits) & kRunHashMask,
          time,
          time,
          {reinterpret_cast<const char*>(identity.data()), sizeof(identity)}};
}

}  // namespace

FlushedJoinRows::FlushedJoinRows(const IntervalJoinSide& side, bool keeps_order,
                                 const std::shared_ptr<PageAllocator>& pages)
    : side_(side),
      keeps_order_(keeps_order),
      pages_(pages),
      entry_types_(side.stored_types),
      runs_(pages),
      queue_(pages),
      marks_(pages) {
  entry_types_.insert(entry_types_.begin() + static_cast<ptrdiff_t>(side.key_column_count), kValueFieldCount,
                      DataType{TypeKind::kBigInt});
}

bool FlushedJoinRows::HasOwnTimer(const RunEntry& entry) {
  return DecodeIntegerField(entry.value, kEvictionDelay) == 0;
}

uint64_t FlushedJoinRows::GetSequenceNumber(const RunEntry& entry) {
  return DecodeIntegerField(entry.value, kSequenceNumber);
}

Batch FlushedJoinRows::DecodeStoredColumns(const EntryBuffer& entries) const {
  Batch rows = entries.DecodeEntries(entry_types_, side_.key_column_count);
  const auto key_end = rows.columns.begin() + static_cast<ptrdiff_t>(side_.key_column_count);
  rows.columns.erase(key_end, key_end + kValueFieldCount);
  return rows;
}

Batch FlushedJoinRows::AddBlock(const Batch& rows, int64_t expired_time) {
  const auto extra_columns = std::span(rows.columns).subspan(side_.stored_types.size());
  const auto* times = rows.columns[side_.time_index]->data<Timestamp>();
  const auto* eviction_times = extra_columns[RowCache::kEvictionTimeColumn]->data<int64_t>();
  const auto* ids = extra_columns[RowCache::kIdColumn]->data<StringRef>();
  std::vector<int64_t> sequence_numbers(rows.row_count);
  for (size_t row = 0; row < rows.row_count && (keeps_order_ || side_.is_outer); ++row) {
    const int64_t number = extra_columns.size() > RowCache::kSequenceColumn
                               ? extra_columns[RowCache::kSequenceColumn]->data<int64_t>()[row]
                               : 0;
    sequence_numbers[row] = number != 0 ? number : static_cast<int64_t>(++last_sequence_number_);
  }

  std::vector<uint32_t> kept_rows;
  std::vector<uint32_t> flushed_rows;
  std::vector<int64_t> flushed_times;
  std::vector<int64_t> eviction_delays(rows.row_count);
  for (uint32_t row = 0; row < rows.row_count; ++row) {
    if (times[row].millis <= std::max<int64_t>(expired_time, 0) || ids[row].size() != 0) {
      kept_rows.push_back(row);
      continue;
    }
    flushed_rows.push_back(row);
    flushed_times.push_back(times[row].millis);
    eviction_delays[row] = eviction_times[row] - side_.GetExpiryTime(times[row].millis);
    new_timer_times_.AddTime(eviction_times[row]);
  }
  Batch entries{rows.row_count, {rows.columns.begin(), rows.columns.begin() + std::ssize(side_.stored_types)}};
  const ColumnPtr sequence_column = MakeBigIntColumn(sequence_numbers);
  entries.columns.insert(entries.columns.begin() + static_cast<ptrdiff_t>(side_.key_column_count),
                         {MakeBigIntColumn(eviction_delays), extra_columns[RowCache::kFlagsColumn], sequence_column});
  new_entries_.AddRows(kept_rows.empty() ? entries : TakeRows(entries, flushed_rows), side_.key_column_count,
                       flushed_times, flushed_times);

  Batch numbered_rows = rows;
  numbered_rows.columns.resize(side_.stored_types.size() + RowCache::kSequenceColumn);
  if (keeps_order_) numbered_rows.columns.push_back(sequence_column);
  return TakeRows(numbered_rows, kept_rows);
}

void FlushedJoinRows::FinishFlush() {
  if (new_entries_.empty()) return;
  EntryBuffer entries = std::exchange(new_entries_, {});
  runs_.AddRun(entries);
  entries.KeepEntries([&](const RunEntry& entry) {
    return !HasOwnTimer(entry) || (side_.is_outer && (keeps_order_ || DecodeIntegerField(entry.value, kFlags) == 0));
  });
  queue_.AddRun(entries);

  std::pair<int64_t, std::string> timers;
  new_timer_times_.RemoveTimes(kMaxWatermark, [&](TimeWord word) {
    timers.first = word.GetLastTime();
    ByteWriter(timers.second).Write(word);
  });
  timer_blocks_.try_emplace(std::move(timers));
}

void FlushedJoinRows::MarkMatched(const RunEntry& entry) {
  if (DecodeIntegerField(entry.value, kFlags) != 0) return;
  unflushed_marks_.try_emplace({entry.hash, GetSequenceNumber(entry)}, entry.time);
  if (unflushed_marks_.size() * sizeof(*unflushed_marks_.begin()) > GetSegmentSize(*pages_)) FlushMarks();
}

void FlushedJoinRows::FlushMarks() {
  // The order of a hash map differs between processes, and the simulator needs the same bytes.
  std::vector<std::pair<RowIdentity, int64_t>> marks(unflushed_marks_.begin(), unflushed_marks_.end());
  std::ranges::sort(marks);
  unflushed_marks_.clear();
  EntryBuffer entries;
  for (const auto& [identity, time] : marks) entries.AddEntry(CreateMark(identity, time));
  marks_.AddRun(entries);
  marks_.ContinueMerges(entries.size());
}

std::vector<uint8_t> FlushedJoinRows::TakeMatchMarks(const EntryBuffer& entries) {
  std::vector<uint8_t> is_matched(entries.size());
  if (!side_.is_outer) return is_matched;
  std::vector<RowIdentity> identities(entries.size());
  std::vector<RunProbe> probes;
  for (size_t index = 0; index < entries.size(); ++index) {
    const RunEntry entry = entries.GetEntry(index);
    identities[index] = {entry.hash, GetSequenceNumber(entry)};
    is_matched[index] = unflushed_marks_.erase(identities[index]) != 0 || DecodeIntegerField(entry.value, kFlags) != 0;
    const RunEntry mark = CreateMark(identities[index], entry.time);
    probes.push_back({mark.hash, mark.key, mark.time, mark.time});
  }
  marks_.ProbeKeys(probes, [&](size_t index, const RunEntry& /*mark*/) { is_matched[index] = 1; });
  return is_matched;
}

Batch FlushedJoinRows::ReturnRows(int64_t expired_time, size_t& removed_row_count) {
  EntryBuffer entries = queue_.PopEntries(expired_time, RowBlock::kMaxRowCount);
  removed_row_count += entries.size();
  const std::vector<uint8_t> is_matched = TakeMatchMarks(entries);
  std::vector<int64_t> eviction_times;
  std::vector<int64_t> flags;
  std::vector<int64_t> sequence_numbers;
  size_t index = 0;
  entries.KeepEntries([&](const RunEntry& entry) {
    const int64_t timer_time = entry.time + DecodeIntegerField(entry.value, kEvictionDelay);
    const bool has_matched = is_matched[index++] != 0;
    if (timer_time <= expired_time && (!side_.is_outer || (has_matched && !keeps_order_))) return false;
    eviction_times.push_back(side_.GetExpiryTime(timer_time));
    flags.push_back(has_matched ? RowCache::kMatched : 0);
    sequence_numbers.push_back(DecodeIntegerField(entry.value, kSequenceNumber));
    return true;
  });
  if (entries.empty()) return {};
  Batch rows = DecodeStoredColumns(entries);
  auto ids = std::make_shared<Column>(DataType{TypeKind::kBytes}, rows.row_count);
  std::fill_n(ids->mutable_data<StringRef>(), rows.row_count, StringRef(std::string_view("")));
  rows.columns.insert(rows.columns.end(), {MakeBigIntColumn(eviction_times), MakeBigIntColumn(flags), std::move(ids)});
  if (keeps_order_) rows.columns.push_back(MakeBigIntColumn(sequence_numbers));
  return rows;
}

void FlushedJoinRows::AdvanceExpiry(int64_t expired_time) {
  runs_.AdvanceExpiry(expired_time);
  marks_.AdvanceExpiry(std::min(expired_time, GetNextReturnTime() - 1));
  while (!timer_blocks_.empty() && timer_blocks_.begin()->first.first - side_.GetExpiryTime(0) <= expired_time)
    timer_blocks_.erase(timer_blocks_.begin());
}

void FlushedJoinRows::Snapshot(const std::string& header_prefix, BlockIdSequence& block_ids, StateWriter& writer) {
  if (last_sequence_number_ != 0) {
    std::string header = header_prefix + kSequenceTag;
    ByteWriter(header).Write(last_sequence_number_);
    writer.Add(block_ids.GenerateId(), {header});
  }
  FlushMarks();
  runs_.Snapshot(CreateSegmentSink(header_prefix + kRunsTag, block_ids, writer));
  queue_.Snapshot(CreateSegmentSink(header_prefix + kQueueTag, block_ids, writer));
  marks_.Snapshot(CreateSegmentSink(header_prefix + kMarksTag, block_ids, writer));
  for (auto& [timers, block_id] : timer_blocks_) {
    if (block_id && writer.Reuse(*block_id)) continue;
    writer.Add(block_id.emplace(block_ids.GenerateId()), {header_prefix + kTimersTag + timers.second});
  }
}

void FlushedJoinRows::Restore(ByteReader& header, const StateBlock& block, int64_t watermark, TimeSet& timer_times) {
  const char tag = header.Read<char>();
  if (tag == kRunsTag) return runs_.Restore(header, block);
  if (tag == kQueueTag) return queue_.Restore(header, block);
  if (tag == kMarksTag) return marks_.Restore(header, block);
  if (tag == kSequenceTag) {
    last_sequence_number_ = std::max(last_sequence_number_, header.Read<uint64_t>());
    return;
  }
  LOCKSTEP_CHECK(tag == kTimersTag, "a block of flushed join rows has the tag {}", int{tag});
  std::pair<int64_t, std::string> timers(0, header.remaining());
  TimeSet times;
  while (!header.remaining().empty()) {
    const auto word = header.Read<TimeWord>();
    times.AddWord(word);
    timers.first = word.GetLastTime();
  }
  times.RemoveTimes(watermark, [](TimeWord /*fired_times*/) {});
  times.VisitWords([&](TimeWord word) { timer_times.AddWord(word); });
  timer_blocks_.try_emplace(std::move(timers));
}

OperatorMetrics FlushedJoinRows::GetMetrics() const {
  OperatorMetrics metrics = GetRunMetrics(
      {runs_.size().entry_count, runs_.size().byte_count + queue_.size().byte_count + marks_.size().byte_count});
  metrics.state_bytes += unflushed_marks_.capacity() * sizeof(*unflushed_marks_.begin());
  return metrics;
}

}  // namespace lockstep
