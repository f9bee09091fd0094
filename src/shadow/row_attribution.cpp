#include "shadow/row_attribution.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "reference/stateful_operator.h"

namespace lockstep {
namespace {

// These bound the number of times that the query runs for one row.
constexpr size_t kMaxSetSize = 8;
constexpr size_t kMaxPartialLateCount = 16;

// Returns ranges of indexes among the late records. Flink drops those before its session opens and after it fires.
std::set<std::pair<size_t, size_t>> ListLateRanges(size_t late_count) {
  std::set<std::pair<size_t, size_t>> ranges = {{0, 0}, {0, late_count}};
  for (size_t count = 1; count < std::min(late_count, kMaxPartialLateCount + 1); ++count) {
    ranges.insert({{0, count}, {late_count - count, late_count}});
  }
  return ranges;
}

bool CanGiveRow(const std::vector<const SessionRecord*>& records, const std::vector<TimeRange>& sessions,
                const RowTest& gives_row) {
  const size_t late_count = std::ranges::count_if(records, [](const auto* entry) { return !entry->own_session; });
  int64_t last_time = kMinWatermark;
  for (const SessionRecord* entry : records) last_time = std::max(last_time, entry->record.local_time);
  return std::ranges::any_of(ListLateRanges(late_count), [&](const std::pair<size_t, size_t>& late_range) {
    std::vector<const TracedRow*> selected;
    std::vector<TimeRange> unused_sessions = sessions;
    for (size_t late_index = 0; const SessionRecord* entry : records) {
      const bool is_selected = entry->own_session ? std::ranges::count(sessions, *entry->own_session) != 0
                                                  : late_range.first <= late_index && late_index < late_range.second;
      if (is_selected) selected.push_back(&entry->record);
      if (entry->own_session) {
        std::erase(unused_sessions, *entry->own_session);
        continue;
      }
      // Flink drops a record at the row's last time only after it has fired the row.
      if (!is_selected && entry->record.local_time == last_time) break;
      ++late_index;
    }
    // With an unused session, the selection is that of a smaller set, and no second attribution.
    return unused_sessions.empty() && gives_row(selected);
  });
}

std::vector<TimeRange> ListSessions(const std::vector<const SessionRecord*>& records) {
  std::vector<TimeRange> sessions;
  for (const SessionRecord* entry : records) {
    const std::optional<TimeRange>& session = entry->own_session;
    if (session && std::ranges::count(sessions, *session) == 0) sessions.push_back(*session);
  }
  return sessions;
}

// Returns none if there are too many.
template <typename Element>
std::vector<std::vector<Element>> ListSubsets(const std::vector<Element>& elements) {
  if (elements.size() > kMaxSetSize) return {};
  std::vector<std::vector<Element>> subsets(size_t{1} << elements.size());
  for (size_t mask = 0; mask < subsets.size(); ++mask) {
    for (size_t index = 0; index < elements.size(); ++index) {
      if ((mask >> index & 1) != 0) subsets[mask].push_back(elements[index]);
    }
  }
  return subsets;
}

}  // namespace

std::optional<std::vector<TimeRange>> AttributeRow(const std::vector<const SessionRecord*>& records,
                                                   const RowTest& gives_row) {
  std::optional<std::vector<TimeRange>> attribution;
  for (const std::vector<TimeRange>& sessions : ListSubsets(ListSessions(records))) {
    if (!CanGiveRow(records, sessions, gives_row)) continue;
    if (attribution) return std::nullopt;
    attribution = sessions;
  }
  return attribution;
}

std::optional<Publication> AttributePublishedRow(const std::vector<const SessionRecord*>& records,
                                                 const std::map<const SessionRecord*, size_t>& flink_row_indexes,
                                                 const RowTest& gives_row) {
  std::set<size_t> row_indexes;
  for (const auto& [entry, index] : flink_row_indexes) row_indexes.insert(index);
  auto repeated_row_sets = ListSubsets(std::vector(row_indexes.begin(), row_indexes.end()));
  std::ranges::stable_sort(repeated_row_sets, {}, [](const auto& indexes) { return indexes.size(); });
  for (const std::vector<size_t>& repeated_indexes : repeated_row_sets) {
    for (const TimeRange& session : ListSessions(records)) {
      Publication publication{.own_session = session, .flink_row_indexes = repeated_indexes};
      std::vector<const TracedRow*> selected;
      for (const SessionRecord* entry : records) {
        const auto row = flink_row_indexes.find(entry);
        const bool was_committed =
            row != flink_row_indexes.end() && std::ranges::count(repeated_indexes, row->second) == 0;
        if (entry->own_session != session || was_committed) continue;
        publication.records.push_back(entry);
        selected.push_back(&entry->record);
      }
      if (gives_row(selected)) return publication;
    }
  }
  return std::nullopt;
}

bool AreRowsEqualUpToRounding(const LogicalNode& root, const Row& left, const Row& right, size_t term_count) {
  LOCKSTEP_CHECK(left.size() == right.size(), "the rows have {} and {} columns", left.size(), right.size());
  Row rounded = left;
  for (int column = 0; column < std::ssize(left); ++column) {
    const auto* left_number = std::get_if<double>(&left[column].data);
    const auto* right_number = std::get_if<double>(&right[column].data);
    if (left_number == nullptr || right_number == nullptr) continue;
    const double tolerance = 2 * static_cast<double>(term_count) * FindSumRoundoff(root, column);
    if (std::abs(*left_number / *right_number - 1) <= tolerance) rounded[column] = right[column];
  }
  return !KeyLess()(rounded, right) && !KeyLess()(right, rounded);
}

}  // namespace lockstep
