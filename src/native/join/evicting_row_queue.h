#pragma once

#include <algorithm>
#include <array>
#include <deque>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "native/join/expiration_messages.h"

namespace lockstep {

// The evicting rows that all shards have reported. Only the last one before some point matters, so reports are merged
// only if they pile up behind a lagging shard. Not thread-safe.
class EvictingRowQueue {
 public:
  using Rank = std::pair<int64_t, OrderKey>;  // Starts with the watermark.

  // `rows` ascend.
  void AddRows(std::vector<EvictingRow> rows) {
    row_count_ += rows.size();
    std::ranges::reverse(rows);
    AddReport(std::move(rows));
    if (row_count_ > 2 * merged_row_count_ + kMinMergedRowCount) MergeReports();
  }

  // Removes the rows before `end`, and returns for each side the greatest of their watermarks.
  std::array<std::optional<int64_t>, 2> RemoveRows(const Rank& end) {
    std::array<std::optional<int64_t>, 2> watermarks;
    while (!reports_.empty() && reports_.begin()->first < end) {
      std::vector<EvictingRow> rows = std::move(reports_.extract(reports_.begin()).mapped());
      for (; !rows.empty() && GetRank(rows.back()) < end; rows.pop_back(), --row_count_) {
        std::optional<int64_t>& watermark = watermarks.at(rows.back().side);
        watermark = std::max(watermark.value_or(kMinWatermark), rows.back().watermark);
      }
      AddReport(std::move(rows));
    }
    merged_row_count_ = std::min(merged_row_count_, row_count_);
    return watermarks;
  }

  // Returns the first row of each side and watermark, in ascending order.
  std::vector<EvictingRow> ListRows() const {
    std::deque<std::vector<EvictingRow>> runs;
    for (const auto& [rank, rows] : reports_) runs.emplace_back(rows.rbegin(), rows.rend());
    return MergeRuns(std::move(runs));
  }

 private:
  static constexpr size_t kMinMergedRowCount = 32768;

  static std::vector<EvictingRow> MergeRuns(std::deque<std::vector<EvictingRow>> runs) {
    for (; runs.size() > 1; runs.erase(runs.begin(), runs.begin() + 2)) {
      std::vector<EvictingRow> rows(runs[0].size() + runs[1].size());
      std::ranges::merge(runs[0], runs[1], rows.begin(), {}, &GetRank, &GetRank);
      std::array<std::optional<int64_t>, 2> last_watermarks;
      std::erase_if(rows, [&](const EvictingRow& row) {
        return std::exchange(last_watermarks.at(row.side), row.watermark) == row.watermark;
      });
      runs.push_back(std::move(rows));
    }
    return runs.empty() ? std::vector<EvictingRow>() : std::move(runs.front());
  }

  void MergeReports() {
    std::deque<std::vector<EvictingRow>> runs;
    for (auto& [rank, rows] : std::exchange(reports_, {})) std::ranges::reverse(runs.emplace_back(std::move(rows)));
    std::vector<EvictingRow> rows = MergeRuns(std::move(runs));
    merged_row_count_ = rows.size();
    row_count_ = 0;
    AddRows(std::move(rows));
  }

  static Rank GetRank(const EvictingRow& row) { return {row.watermark, row.order_key}; }

  void AddReport(std::vector<EvictingRow> rows) {
    if (rows.empty()) return;
    const Rank rank = GetRank(rows.back());
    reports_.emplace(rank, std::move(rows));
  }

  std::multimap<Rank, std::vector<EvictingRow>> reports_;  // By their least rank. Their rows descend.
  size_t row_count_ = 0;
  size_t merged_row_count_ = 0;
};

}  // namespace lockstep
