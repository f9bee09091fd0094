#include "native/join/flushed_row_lookup.h"

#include <algorithm>

#include "native/join/flushed_join_rows.h"

namespace lockstep {
namespace {

// A scan reads one block at a time, which pays only for many rows.
constexpr uint32_t kMaxHeldPartnerCount = 256;
constexpr size_t kMaxHeldPartnerBytes = size_t{2} << 20;

// The probes point into `keys`.
std::vector<RunProbe> CreateProbes(const LookupSource& source, std::span<const RowLookup> lookups, int64_t expired_time,
                                   EntryBuffer& keys) {
  std::vector<uint32_t> rows(lookups.size());
  for (size_t index = 0; index < rows.size(); ++index) rows[index] = source.first_row + lookups[index].index;
  keys.AddRows(TakeRows({rows.back() + size_t{1}, source.key_columns}, rows), source.key_columns.size());
  std::vector<RunProbe> probes(rows.size());
  for (size_t index = 0; index < rows.size(); ++index) {
    const RunEntry key = keys.GetEntry(index);
    probes[index] = {key.hash, key.key, std::max(lookups[index].min_time, expired_time), lookups[index].max_time,
                     expired_time};
  }
  return probes;
}

}  // namespace

PartnerLookup::PartnerLookup(const LookupSource& source, std::span<const RowLookup> lookups, int64_t expired_time)
    : runs_(source.runs) {
  if (lookups.empty()) return;
  probes_ = CreateProbes(source, lookups, expired_time, keys_);
  results_.resize(lookups.back().index + 1);
  std::vector<std::tuple<uint32_t, int64_t, uint32_t>> matches;  // The row's index, and the partner's time and index.
  runs_->ProbeKeys(probes_, [&](size_t probe_index, const RunEntry& entry) {
    Result& result = results_[lookups[probe_index].index];
    if (result.count == kMaxHeldPartnerCount || partners_.GetByteSize() > kMaxHeldPartnerBytes) {
      result = {.probe_index = static_cast<uint32_t>(probe_index), .count = kScannedCount};
      probes_[probe_index].max_time = kMinWatermark;
      return;
    }
    ++result.count;
    matches.emplace_back(lookups[probe_index].index, entry.time, partners_.size());
    partners_.AddEntry(entry);
  });
  for (size_t index = 0; index < lookups.size(); ++index) probes_[index].max_time = lookups[index].max_time;
  std::ranges::sort(matches);
  partner_order_.resize(matches.size());
  for (size_t position = matches.size(); position-- != 0;) {
    const auto [index, time, partner_index] = matches[position];
    results_[index].begin = position;
    partner_order_[position] = partner_index;
  }
}

void PartnerLookup::VisitPartners(uint32_t index, int64_t expired_time,
                                  absl::FunctionRef<void(const RunEntry& entry)> visit) const {
  const Result& result = results_[index];
  if (result.count == kScannedCount) {
    RunProbe probe = probes_[result.probe_index];
    probe.clock = expired_time;
    return runs_->ScanKey(probe, visit);
  }
  for (const uint32_t partner_index : std::span(partner_order_).subspan(result.begin, result.count)) {
    if (const RunEntry entry = partners_.GetEntry(partner_index); entry.time > expired_time) visit(entry);
  }
}

TimerLookup::TimerLookup(LookupSource source, size_t row_count, std::vector<RowLookup> lookups, int64_t expired_time)
    : source_(std::move(source)), timer_times_(row_count, kMaxWatermark) {
  if (lookups.empty()) return;
  ProbeTimers(lookups, expired_time);
  std::erase_if(lookups, [&](const RowLookup& lookup) {
    return lookup.min_time == kMinWatermark || timer_times_[lookup.index] == kMaxWatermark;
  });
  for (RowLookup& lookup : lookups) lookup.min_time = kMinWatermark;
  if (!lookups.empty()) ProbeTimers(lookups, expired_time);
}

void TimerLookup::ProbeTimers(std::span<const RowLookup> lookups, int64_t expired_time) {
  EntryBuffer keys;
  std::vector<RunProbe> probes = CreateProbes(source_, lookups, expired_time, keys);
  source_.runs->ProbeKeys(probes, [&](size_t probe_index, const RunEntry& entry) {
    if (!FlushedJoinRows::HasOwnTimer(entry)) return;
    timer_times_[lookups[probe_index].index] = entry.time;
    probes[probe_index].max_time = entry.time - 1;
  });
}

int64_t TimerLookup::ProbeAgain(uint32_t index, int64_t expired_time) {
  const RowLookup lookup{index};
  timer_times_[index] = kMaxWatermark;
  ProbeTimers({&lookup, 1}, expired_time);
  return timer_times_[index];
}

}  // namespace lockstep
