#include "reference/driver/table_merger.h"

namespace lockstep {

TableMerger::TableMerger(const TableDefinition& table, const Source& source, const TableInput& input,
                         std::vector<FieldPath> fields, const OverridesByPartition& overrides, bool ends_at_stop)
    : reader_(table, source, std::move(fields)), ends_at_stop_(ends_at_stop) {
  for (int index = 0; index < std::ssize(input.partitions); ++index) {
    Partition& partition = partitions_.emplace_back();
    partition.id = MakePartitionId(table.table_index, index);
    partition.cursor = std::make_unique<PartitionCursor>(reader_, input, index);
    watermarks_.insert(kMinWatermark);
    if (!overrides.contains(partition.id)) continue;
    for (const WatermarkOverride& entry : overrides.at(partition.id)) {
      if (entry.kind == WatermarkOverride::Kind::kOutlier) {
        partition.outlier_positions.insert(entry.position);
      } else if (entry.position <= input.GetStopPosition(index)) {
        partition.advances.push_back(entry);
      }
    }
  }
}

void TableMerger::Start(Consumer& consumer) {
  if (partitions_.empty()) consumer.ConsumeWatermark(kMaxWatermark);
  for (Partition& partition : partitions_) ScheduleOrEnd(partition, consumer);
}

std::optional<TableMerger::StepKey> TableMerger::PeekStep() const {
  return steps_.empty() ? std::nullopt : std::optional(*steps_.begin());
}

// Per row: the row, then its watermark, then +infinity if it is the partition's last row.
void TableMerger::TakeStep(Consumer& consumer) {
  Partition& partition = partitions_[GetPartitionIndex(steps_.begin()->second)];
  steps_.erase(steps_.begin());
  const std::optional<int64_t> position = partition.cursor->PeekPosition();
  if (!partition.advances.empty() && (!position || partition.advances.front().position <= *position)) {
    RaiseWatermark(partition, partition.advances.front().watermark, consumer);
    partition.advances.pop_front();
  } else {
    const Row row = partition.cursor->TakeRow();
    ++row_count_;
    consumer.ConsumeRow(row, {partition.watermark, partition.id, *position});
    const std::optional<int64_t> watermark = reader_.ComputeWatermark(row);
    if (watermark && !partition.outlier_positions.contains(*position)) RaiseWatermark(partition, *watermark, consumer);
  }
  ScheduleOrEnd(partition, consumer);
}

void TableMerger::ScheduleOrEnd(Partition& partition, Consumer& consumer) {
  if (partition.cursor->PeekPosition() || !partition.advances.empty()) {
    steps_.emplace(partition.watermark, partition.id);
  } else if (partition.cursor->HasEnded() || ends_at_stop_) {
    RaiseWatermark(partition, kMaxWatermark, consumer);
  }
}

void TableMerger::RaiseWatermark(Partition& partition, int64_t watermark, Consumer& consumer) {
  if (watermark <= partition.watermark) return;
  const int64_t previous_minimum = *watermarks_.begin();
  watermarks_.erase(watermarks_.find(partition.watermark));
  watermarks_.insert(watermark);
  partition.watermark = watermark;
  if (*watermarks_.begin() > previous_minimum) consumer.ConsumeWatermark(*watermarks_.begin());
}

int64_t TableMerger::CountMalformedRecords() const {
  int64_t count = 0;
  for (const Partition& partition : partitions_) count += partition.cursor->malformed_record_count();
  return count;
}

}  // namespace lockstep
