#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "reference/driver/reference_engine.h"
#include "reference/operator_tree.h"
#include "shadow/sink_comparison.h"
#include "shadow/subset_search.h"

namespace lockstep {

enum class DifferenceCause { kLateRecord, kSummationOrder, kTie, kFlinkDefect, kUnexplained };
inline constexpr size_t kDifferenceCauseCount = 5;

struct Attribution {
  DifferenceCause cause = DifferenceCause::kUnexplained;
  std::string evidence;
  std::vector<OrderKey> records;  // kLateRecord: the records that only one of the engines treated as late.
};

// What the replays of one sink share. `layout` must have a window. It and `sink` must outlive the plan.
struct ReplayPlan {
  ReplayPlan(const SinkLayout& sink_layout, const Sink& connector);

  // Returns SinkRow::attributes for an output row.
  std::string FormatAttributes(const Row& row) const;

  const SinkLayout& layout;
  const Sink& sink;
  std::unique_ptr<SinkEncoder> encoder;
  // The Top-N or window deduplication that only calcs follow, or nullptr.
  const LogicalNode* selector = nullptr;
  WindowTopNNode ranking;  // The selector as a Top-N.
  // The query, or with a selector its Top-N with extra ranks, which reveal the rows that tie.
  LogicalNodePtr candidate_root;
  std::vector<double> sum_roundoffs;  // By output column.
};

// Explains one differing group. It recomputes the group from its input rows, first in the canonical order, which must
// give Lockstep's rows, and then under other schedules until one gives Flink's. It keeps operator state and late rows,
// and no other input. Not thread-safe.
class GroupReplay {
 public:
  // Both arguments must outlive the replay.
  GroupReplay(const ReplayPlan& plan, const RowGroup& group);

  const RowGroup& group() const { return group_; }

  // Takes the rows of the query's inputs in canonical order. `local_time` is the row's event time.
  void AddRow(int input_index, const Row& row, int64_t local_time, const RowContext& context);

  // Call it once, after the last row.
  Attribution AttributeDifference();

 private:
  // A row that is late in some legal schedule.
  struct LateRow {
    int input_index = 0;
    Row row;
    OrderKey order_key;
    int64_t local_time = 0;
    bool is_kept = false;  // By the canonical order.
  };

  // An output row that is one of several with equal sort values. Slots of one tie share `first_rank`.
  struct Slot {
    std::vector<std::optional<Row>> alternatives;  // Nothing where a filter drops the row.
    size_t first_rank = 0;
  };

  bool BelongsToGroup(const Row& row) const;
  // With `follows_flink_sessions`, each kept row arrives after the sessions that precede its own in Flink have fired.
  std::vector<Slot> ComputeSlots(const std::vector<Value>& state, const std::vector<size_t>& kept_indexes,
                                 bool follows_flink_sessions = false) const;
  int64_t InferFlinkWatermark(int64_t local_time) const;
  void AppendRankedSlots(const std::vector<Row>& ranked_rows, std::vector<Slot>& slots) const;
  bool MatchesRow(const Row& computed, const Row& actual, bool allows_rounding) const;
  bool MatchesSide(const std::vector<Slot>& slots, int side, bool allows_rounding) const;
  double ComputeSimilarity(const std::vector<Slot>& slots) const;
  std::vector<size_t> ListKeptIndexes() const;
  SubsetScore ScoreKeptRows(const std::vector<size_t>& kept_indexes) const;
  std::optional<Attribution> FindKeptLateRows() const;
  bool HasFlinkLostRows() const;

  const ReplayPlan& plan_;
  const RowGroup& group_;
  OperatorTree canonical_tree_;
  std::vector<Row> canonical_rows_;
  std::vector<Slot> canonical_slots_;  // From `canonical_rows_` at the end.
  OperatorTree candidate_tree_;        // Has the rows that are on time, and no watermark.
  std::vector<Value> on_time_state_;   // Exported from `candidate_tree_` at the end.
  std::vector<LateRow> late_rows_;
  std::optional<OrderKey> splitting_record_;  // The first that belongs to a session that had fired.
  int64_t row_count_ = 0;
};

}  // namespace lockstep
