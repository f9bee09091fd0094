#pragma once

#include <array>
#include <string>
#include <vector>

#include "common/record_spool.h"
#include "connectors/sink.h"
#include "shadow/sink_comparison.h"

// For sinks in which a key's later window replaces its earlier one (audit/replaced_rows.h).
namespace lockstep {

// The rows of two such sinks that can be compared. It omits a row whose window the other sink has replaced and may no
// longer have. It also omits the later windows of a key whose last row is stale, which thus differ.
class ComparableWindows {
 public:
  // Reads both `sinks`, which are indexed by side, into temporary files. Blocks.
  ComparableWindows(const SinkLayout& layout, const std::array<const Sink*, 2>& sinks);

  void ScanRows(int side, const AttributedRowConsumer& consume);
  int64_t GetReplacedRowCount(int side) const { return replaced_row_counts_[side]; }

 private:
  struct KeyedRow {
    int side = 0;
    int64_t sequence = 0;
    std::optional<int64_t> window_end;
    std::string payload;
    std::string attributes;
  };

  // `rows` has all rows of one key, and those of each side in the order of reading.
  void AddKey(const std::vector<KeyedRow>& rows);

  std::array<bool, 2> keeps_replaced_rows_ = {};
  std::array<RecordSpool, 2> rows_;
  std::array<int64_t, 2> replaced_row_counts_ = {};
};

}  // namespace lockstep
