#pragma once

#include <algorithm>
#include <array>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "native/join/expiration_messages.h"

namespace lockstep {

// The evicting rows that all shards have reported. Only the last one before some point matters, so the reports are not
// merged. Not thread-safe.
class EvictingRowQueue {
 public:
  using Rank = std::pair<int64_t, OrderKey>;  // Starts with the watermark.

  // `rows` ascend.
  void AddRows(std::vector<EvictingRow> rows) {
    std::ranges::reverse(rows);
    AddReport(std::move(rows));
  }

  // Removes the rows before `end`, and returns for each side the greatest of their watermarks.
  std::array<std::optional<int64_t>, 2> RemoveRows(const Rank& end) {
    std::array<std::optional<int64_t>, 2> watermarks;
    while (!reports_.empty() && reports_.begin()->first < end) {
      std::vector<EvictingRow> rows = std::move(reports_.extract(reports_.begin()).mapped());
      for (; !rows.empty() && GetRank(rows.back()) < end; rows.pop_back()) {
        std::optional<int64_t>& watermark = watermarks.at(rows.back().side);
        watermark = std::max(watermark.value_or(kMinWatermark), rows.back().watermark);
      }
      AddReport(std::move(rows));
    }
    return watermarks;
  }

  // In ascending order.
  std::vector<EvictingRow> ListRows() const {
    std::vector<EvictingRow> all_rows;
    for (const auto& [rank, rows] : reports_) all_rows.insert(all_rows.end(), rows.begin(), rows.end());
    std::ranges::sort(all_rows, {}, &GetRank);
    return all_rows;
  }

 private:
  static Rank GetRank(const EvictingRow& row) { return {row.watermark, row.order_key}; }

  void AddReport(std::vector<EvictingRow> rows) {
    if (rows.empty()) return;
    const Rank rank = GetRank(rows.back());
    reports_.emplace(rank, std::move(rows));
  }

  std::multimap<Rank, std::vector<EvictingRow>> reports_;  // By their least rank. Their rows descend.
};

}  // namespace lockstep
