#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "connectors/payload_layout.h"
#include "connectors/sink_reader.h"
#include "reference/driver/row_comparison.h"
#include "shadow/query_lineage.h"
#include "types/order_key.h"

namespace lockstep {

// Indexes into the arrays that have one element for each engine.
inline constexpr int kLockstepSide = 0;
inline constexpr int kFlinkSide = 1;

// How to read the rows of one sink.
struct SinkLayout {
  TablePtr table;
  std::vector<int> query_indexes;
  LogicalNodePtr root;  // The sink's query, or the union of its queries.
  PayloadLayout payload;
  QueryLineage lineage;

  bool HasSessions() const { return lineage.window && lineage.window->spec.kind == WindowKind::kSession; }
};

// Throws PlanError if the sink's payloads are not one row each.
SinkLayout DescribeSink(const LogicalPlan& plan, const TablePtr& table);

// Local times in milliseconds.
struct TimeRange {
  int64_t start = kMinWatermark;
  int64_t end = kMaxWatermark;

  bool operator==(const TimeRange& other) const = default;
};

// Returns nothing if the window columns of `values`, a row of the query, are NULL.
std::optional<TimeRange> FindRowWindow(const OutputWindowColumns& columns, const Row& values);

// Not thread-safe. `layout` must outlive it.
class PayloadDecoder {
 public:
  // With `accepts_earlier_columns`, a CSV field that is absent or has another type is NULL.
  explicit PayloadDecoder(const SinkLayout& layout, bool accepts_earlier_columns = false);

  // Returns the values as in SinkRow.
  Row Decode(std::string_view payload);

 private:
  const SinkLayout& layout_;
  ReadbackFormat readback_;
  std::unique_ptr<Decoder> decoder_;
  std::string padded_payload_;
};

// Returns the local end of a row's window, or nothing if the payload does not show it. Not thread-safe.
using WindowEndFinder = std::function<std::optional<int64_t>(std::string_view payload)>;
WindowEndFinder CreateWindowEndFinder(SinkLayout layout);

// Returns a test for the rows whose window ends outside the plan's WindowEndBounds, which another job has written.
// Returns nullptr if there are no bounds or the sink's rows do not show their window.
std::function<bool(std::string_view payload)> CreateForeignRowTest(const LogicalPlan& plan, const TablePtr& table);

struct SinkRow {
  std::string payload;
  std::string attributes;  // See AttributedRowConsumer.
  Row values;  // By output column, with NULL for those outside the payload. Empty if the payload is malformed.
  bool is_shared = false;  // Paired with an identical row of the other side.
};

// The rows of one window and key. Sessions of one key that overlap form one group, as the sides may split them
// differently. Rows without a window form a group only with identical rows.
struct RowGroup {
  std::optional<TimeRange> window;
  Row key;
  std::array<std::vector<SinkRow>, 2> rows;
  int64_t max_complete_end = kMaxWatermark;  // Windows that end later are outside the scope.
};

struct ComparisonScope {
  // Only windows within these bounds are compared. Without `from`, if the sides begin at different windows, it is the
  // end of the later first window. Without `until`, each side's last window is excluded, as it may be partly visible.
  std::optional<int64_t> from;
  std::optional<int64_t> until;
  std::optional<int64_t> lockstep_watermark;  // The completeness marker, which replaces Lockstep's last window.
  bool includes_all_windows = false;          // No bound is derived from the rows.
};

struct SinkTotals {
  std::array<int64_t, 2> compared_row_counts = {};
  std::array<int64_t, 2> skipped_row_counts = {};  // Outside the scope.
  std::optional<TimeRange> compared_range;
};

using AttributedRowScanner = std::function<void(const AttributedRowConsumer&)>;

// Scans each side once, sorts the rows in temporary files with bounded memory, and calls `consume` with each group in
// the scope that differs: by key for sessions, and otherwise by window. `totals` then include that group.
void CompareSinkRows(const SinkLayout& layout, const std::array<AttributedRowScanner, 2>& scanners,
                     const ComparisonScope& scope, const std::function<void(RowGroup)>& consume, SinkTotals& totals);

}  // namespace lockstep
