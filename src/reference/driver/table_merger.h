#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "reference/driver/partition_cursor.h"
#include "types/override_groups.h"

namespace lockstep {

// Merges the partitions of one table in canonical order (section 1). Calls block. Not thread-safe.
class TableMerger {
 public:
  // (the partition's watermark before the step, partition id): the order key without the position.
  using StepKey = std::pair<int64_t, int64_t>;

  class Consumer {
   public:
    virtual ~Consumer() = default;
    virtual void ConsumeRow(const Row& row, const OrderKey& order_key) = 0;
    // The minimum over the partitions, whenever it grows.
    virtual void ConsumeWatermark(int64_t watermark) = 0;
  };

  // With `ends_at_stop`, a partition that reaches its stop position ends. Otherwise it keeps its watermark.
  TableMerger(const TableDefinition& table, const Source& source, const TableInput& input,
              std::vector<FieldPath> fields, const OverridesByPartition& overrides, bool ends_at_stop);

  // Ends the empty partitions. Call it once, before the first step.
  void Start(Consumer& consumer);

  // Returns nothing if no step is left.
  std::optional<StepKey> PeekStep() const;

  // Takes one row or one override of kind kAdvance.
  void TakeStep(Consumer& consumer);

  int64_t row_count() const { return row_count_; }
  int64_t CountMalformedRecords() const;

 private:
  struct Partition {
    int64_t id = 0;
    std::unique_ptr<PartitionCursor> cursor;
    std::deque<WatermarkOverride> advances;
    std::set<int64_t> outlier_positions;
    int64_t watermark = kMinWatermark;
  };

  void ScheduleOrEnd(Partition& partition, Consumer& consumer);
  void RaiseWatermark(Partition& partition, int64_t watermark, Consumer& consumer);

  TableReader reader_;
  bool ends_at_stop_;
  std::vector<Partition> partitions_;
  std::set<StepKey> steps_;            // One for each partition that has a step left.
  std::multiset<int64_t> watermarks_;  // One for each partition.
  int64_t row_count_ = 0;
};

}  // namespace lockstep
