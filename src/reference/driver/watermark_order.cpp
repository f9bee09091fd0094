#include "reference/driver/watermark_order.h"

#include <deque>
#include <map>
#include <ranges>
#include <set>
#include <utility>

namespace lockstep {
namespace {

struct MergedPartition {
  TableScan& table;
  TableScan::Partition& scan;
  const WatermarkOverride* end = nullptr;
  std::deque<WatermarkOverride> advances;
  std::set<int64_t> outlier_positions;

  std::optional<int64_t> PeekPosition() const {
    const std::optional<int64_t> position = scan.cursor->PeekPosition();
    return end != nullptr && position >= end->position ? std::nullopt : position;
  }

  bool HasEnded() const { return end != nullptr ? end->watermark == kMaxWatermark : table.HasEnded(scan); }
};

class WatermarkOrderMerger {
 public:
  void AddTable(TableScan& table, const PartitionEnds* ends) {
    const auto is_merged = [&](const TableScan::Partition& scan) { return ends == nullptr || ends->contains(scan.id); };
    auto scans = table.partitions() | std::views::filter(is_merged);
    if (table.partitions().empty()) table.EmitWatermark(kMaxWatermark);
    for (const TableScan::Partition& scan : scans) watermarks_[&table].insert(scan.watermark);
    for (TableScan::Partition& scan : scans) {
      MergedPartition& partition =
          partitions_.emplace_back(MergedPartition{table, scan, ends != nullptr ? &ends->at(scan.id) : nullptr});
      for (const WatermarkOverride& entry : scan.overrides) {
        if (entry.kind == WatermarkOverride::Kind::kOutlier) partition.outlier_positions.insert(entry.position);
        if (entry.kind == WatermarkOverride::Kind::kAdvance) partition.advances.push_back(entry);
      }
      // A partition that had held the table's watermark would end without one. This one appeared after the last row.
      if (partition.end != nullptr && partition.advances.empty() && !partition.PeekPosition())
        RaiseWatermark(partition, partition.end->watermark);
      ScheduleOrEnd(partition);
    }
  }

  // Takes one override of kind kAdvance, or one row and then its watermark. Returns false if neither is left.
  bool TakeNextEntry() {
    if (queue_.empty()) return false;
    MergedPartition& partition = *queue_.extract(queue_.begin()).mapped();
    const std::optional<int64_t> position = partition.PeekPosition();
    if (!partition.advances.empty() && (!position || partition.advances.front().position <= *position)) {
      RaiseWatermark(partition, partition.advances.front().watermark, /*is_advance=*/true);
      partition.advances.pop_front();
    } else {
      const std::optional<int64_t> watermark = partition.table.EmitNextRow(partition.scan);
      if (watermark && !partition.outlier_positions.contains(*position)) RaiseWatermark(partition, *watermark);
    }
    ScheduleOrEnd(partition);
    return true;
  }

 private:
  void ScheduleOrEnd(MergedPartition& partition) {
    if (partition.PeekPosition() || !partition.advances.empty()) {
      queue_[{partition.scan.watermark, partition.scan.id}] = &partition;
    } else if (partition.HasEnded()) {
      RaiseWatermark(partition, kMaxWatermark);
    }
  }

  void RaiseWatermark(MergedPartition& partition, int64_t watermark, bool is_advance = false) {
    if (watermark <= partition.scan.watermark) return;
    partition.scan.has_advanced_watermark = is_advance;
    std::multiset<int64_t>& watermarks = watermarks_.at(&partition.table);
    watermarks.erase(watermarks.find(std::exchange(partition.scan.watermark, watermark)));
    watermarks.insert(watermark);
    partition.table.EmitWatermark(*watermarks.begin());
  }

  std::deque<MergedPartition> partitions_;
  // The partitions that have an entry left, by (watermark, partition id): the order key without the position.
  std::map<std::pair<int64_t, int64_t>, MergedPartition*> queue_;
  std::map<const TableScan*, std::multiset<int64_t>> watermarks_;  // One for each partition of the table.
};

}  // namespace

void MergeInWatermarkOrder(const std::vector<TableScan*>& tables, const std::stop_token& stop_token,
                           const PartitionEnds* ends) {
  WatermarkOrderMerger merger;
  for (TableScan* table : tables) merger.AddTable(*table, ends);
  while (!stop_token.stop_requested() && merger.TakeNextEntry()) {
  }
}

}  // namespace lockstep
