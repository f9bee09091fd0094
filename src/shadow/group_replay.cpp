#include "shadow/group_replay.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <map>
#include <ranges>
#include <set>

#include "connectors/sink_reader.h"
#include "reference/stateful_operator.h"
#include "shadow/input_tracer.h"
#include "shadow/session_handover.h"

namespace lockstep {
namespace {

constexpr int64_t kExtraRankCount = 64;
constexpr size_t kMaxLateRowCount = 4096;
// The search for the late rows that Flink kept ends after about this many imported state entries and folded rows.
constexpr size_t kSearchBudget = 2'000'000;
constexpr size_t kTrialOverhead = 100;
constexpr size_t kMinTrialCount = 4;
// Roundings besides the additions: those of a division and of the expressions over the sum.
constexpr int64_t kExtraRoundingCount = 4;

std::optional<WindowTopNNode> ConvertToTopN(const LogicalNode& node) {
  if (const auto* top_n = std::get_if<WindowTopNNode>(&node.operation)) return *top_n;
  const auto* deduplicate = std::get_if<WindowDeduplicateNode>(&node.operation);
  if (deduplicate == nullptr) return std::nullopt;
  return WindowTopNNode{
      .window = deduplicate->window,
      .key_columns = deduplicate->key_columns,
      .sort_columns = {{.column = deduplicate->time_column, .is_descending = deduplicate->keeps_last}}};
}

// Returns the absolute difference of two numbers, and 0 or infinity for other values.
double ComputeDistance(const Value& left, const Value& right) {
  if (CompareKeys(left, right) == 0) return 0;
  const auto to_number = [](const auto& value) {
    if constexpr (requires { static_cast<double>(value); }) return static_cast<double>(value);
    return std::numeric_limits<double>::quiet_NaN();
  };
  const double distance = std::abs(std::visit(to_number, left.data) - std::visit(to_number, right.data));
  return std::isnan(distance) ? std::numeric_limits<double>::infinity() : distance;
}

}  // namespace

ReplayPlan::ReplayPlan(const SinkLayout& sink_layout, const Sink& connector)
    : layout(sink_layout), sink(connector), encoder(sink.CreateEncoder()), candidate_root(layout.root) {
  for (int column = 0; column < std::ssize(layout.root->schema); ++column) {
    sum_roundoffs.push_back(FindSumRoundoff(*layout.root, column));
  }
  const LogicalNode* node = layout.root.get();
  while (std::holds_alternative<CalcNode>(node->operation)) node = node->inputs[0].get();
  std::optional<WindowTopNNode> top_n = ConvertToTopN(*node);
  if (!top_n) return;
  selector = node;
  ranking = *top_n;
  top_n->first_rank = 1;
  top_n->last_rank = std::min(top_n->last_rank, INT64_MAX - kExtraRankCount) + kExtraRankCount;
  Schema schema = node->inputs[0]->schema;
  schema.push_back({"rank", {.kind = TypeKind::kBigInt}});
  candidate_root = std::make_shared<LogicalNode>(*top_n, node->inputs, schema);
}

std::string ReplayPlan::FormatAttributes(const Row& row) const {
  std::string text;
  sink.GetReader().ReadStagedWithAttributes(
      EncodeRows(*encoder, layout.root->schema, {row}),
      [&](std::string_view /*payload*/, std::string_view attributes) { text = attributes; });
  return text;
}

GroupReplay::GroupReplay(const ReplayPlan& plan, const RowGroup& group)
    : plan_(plan),
      group_(group),
      canonical_tree_(plan.layout.root, IsQueryInput),
      candidate_tree_(plan.candidate_root, IsQueryInput) {}

void GroupReplay::AddRow(int input_index, const Row& row, int64_t local_time, const RowContext& context) {
  ++row_count_;
  RowListCollector output;
  AdvanceWatermark(canonical_tree_, context.watermark, output);
  canonical_tree_.ProcessRow(input_index, row, output);
  std::ranges::copy_if(output.rows, std::back_inserter(canonical_rows_),
                       [&](const Row& result) { return BelongsToGroup(result); });

  const OutputWindowColumns& window = *plan_.layout.lineage.window;
  bool is_late = output.has_late_row;
  if (!plan_.layout.HasSessions()) {
    // A row can be late for this window and on time for later ones.
    is_late |= context.watermark >= window.spec.GetFireTime(group_.window->end);
  } else if (!is_late && !splitting_record_ && !canonical_rows_.empty() &&
             local_time <= FindRowWindow(window, canonical_rows_.back())->end) {
    splitting_record_ = context.origin;
  }
  const int64_t window_end = plan_.layout.HasSessions() ? local_time + window.spec.size : group_.window->end;
  const bool can_be_late = context.origin.rank >= window.spec.GetFireTime(window_end) &&
                           context.origin.rank > context.watermark && late_rows_.size() < kMaxLateRowCount;
  if (!is_late && !can_be_late) {
    candidate_tree_.ProcessRow(input_index, row, output);
  } else if (late_rows_.size() < kMaxLateRowCount) {
    late_rows_.push_back({input_index, row, context.origin, local_time, !is_late});
  }
}

bool GroupReplay::BelongsToGroup(const Row& row) const {
  const std::optional<TimeRange> window = FindRowWindow(*plan_.layout.lineage.window, row);
  if (!window) return false;
  return plan_.layout.HasSessions() || (window->start == group_.window->start && window->end == group_.window->end);
}

std::vector<GroupReplay::Slot> GroupReplay::ComputeSlots(const std::vector<Value>& state,
                                                         const std::vector<size_t>& kept_indexes,
                                                         bool follows_flink_sessions) const {
  OperatorTree tree(plan_.candidate_root, IsQueryInput);
  for (const Value& entry : state) tree.ImportState(entry);
  RowListCollector output;
  std::multimap<int64_t, const LateRow*> rows_by_watermark;
  for (const size_t index : kept_indexes) {
    const LateRow& late = late_rows_[index];
    rows_by_watermark.emplace(follows_flink_sessions ? InferFlinkWatermark(late.local_time) : kMinWatermark, &late);
  }
  for (const auto& [watermark, late] : rows_by_watermark) {
    AdvanceWatermark(tree, watermark, output);
    tree.ProcessRow(late->input_index, late->row, output);
  }
  AdvanceWatermark(tree, kMaxWatermark, output);

  std::vector<Slot> slots;
  if (plan_.selector != nullptr) {
    AppendRankedSlots(output.rows, slots);
    return slots;
  }
  for (Row& row : output.rows) {
    if (BelongsToGroup(row)) slots.push_back({.alternatives = {std::move(row)}, .first_rank = slots.size()});
  }
  return slots;
}

// Returns the watermark that fires Flink's sessions before the last one that holds a row at `local_time`.
int64_t GroupReplay::InferFlinkWatermark(int64_t local_time) const {
  const OutputWindowColumns& columns = *plan_.layout.lineage.window;
  std::set<int64_t> ends;
  for (const SinkRow& row : group_.rows[kFlinkSide]) {
    const std::optional<TimeRange> session = FindRowWindow(columns, row.values);
    if (session && session->start <= local_time) ends.insert(session->end);
  }
  return ends.size() < 2 ? kMinWatermark : columns.spec.GetFireTime(*std::next(ends.rbegin()));
}

// `ranked_rows` are the output of the widened Top-N: each partition's rows by rank, with the rank last.
void GroupReplay::AppendRankedSlots(const std::vector<Row>& ranked_rows, std::vector<Slot>& slots) const {
  OperatorTree calcs(plan_.layout.root, [&](const LogicalNode& node) { return &node == plan_.selector; });
  const auto project = [&](Row row, int64_t rank) -> std::optional<Row> {
    row.back() = {rank};
    row.resize(plan_.selector->schema.size());
    RowListCollector output;
    calcs.ProcessRow(0, std::move(row), output);
    if (output.rows.empty() || !BelongsToGroup(output.rows[0])) return std::nullopt;
    return std::move(output.rows[0]);
  };
  const auto get_rank = [&](size_t index) { return ranked_rows[index].back().Get<int64_t>(); };
  const auto ties_with_previous = [&](size_t index) {
    return get_rank(index) > 1 && std::ranges::all_of(plan_.ranking.sort_columns, [&](const SortColumn& sort) {
             return CompareKeys(ranked_rows[index][sort.column], ranked_rows[index - 1][sort.column]) == 0;
           });
  };
  for (size_t begin = 0, end = 0; begin < ranked_rows.size(); begin = end) {
    for (++end; end < ranked_rows.size() && ties_with_previous(end);) ++end;
    for (size_t index = begin; index < end; ++index) {
      const int64_t rank = get_rank(index);
      if (rank < plan_.ranking.first_rank || rank > plan_.ranking.last_rank) continue;
      if (!project(ranked_rows[index], rank)) continue;
      Slot& slot = slots.emplace_back(Slot{.first_rank = begin});
      for (size_t tied = begin; tied < end; ++tied) slot.alternatives.push_back(project(ranked_rows[tied], rank));
    }
  }
}

// Two sums of n terms with one sign differ by at most 2n units of roundoff, whatever their orders.
bool GroupReplay::MatchesRow(const Row& computed, const Row& actual, bool allows_rounding) const {
  return std::ranges::all_of(plan_.layout.payload.column_indexes, [&](int column) {
    if (CompareKeys(computed[column], actual[column]) == 0) return true;
    const auto* left = std::get_if<double>(&computed[column].data);
    const auto* right = std::get_if<double>(&actual[column].data);
    if (!allows_rounding || row_count_ < 3 || left == nullptr || right == nullptr) return false;
    const double relative_bound =
        2 * static_cast<double>(row_count_ + kExtraRoundingCount) * plan_.sum_roundoffs[column];
    return std::abs(*left - *right) < relative_bound * std::min(std::abs(*left), std::abs(*right));
  });
}

// Each row must fill a slot of its own, with an alternative that no other slot of the tie has used.
bool GroupReplay::MatchesSide(const std::vector<Slot>& slots, int side, bool allows_rounding) const {
  if (slots.size() != group_.rows[side].size()) return false;
  std::vector<bool> is_filled(slots.size());
  std::set<size_t> used_ranks;
  const bool has_attributes =
      std::ranges::any_of(group_.rows | std::views::join, [](const SinkRow& row) { return !row.attributes.empty(); });
  return std::ranges::all_of(group_.rows[side], [&](const SinkRow& row) {
    for (size_t index = 0; index < slots.size(); ++index) {
      for (size_t tied = 0; !is_filled[index] && tied < slots[index].alternatives.size(); ++tied) {
        const std::optional<Row>& alternative = slots[index].alternatives[tied];
        if (!alternative || !MatchesRow(*alternative, row.values, allows_rounding)) continue;
        if (has_attributes && plan_.FormatAttributes(*alternative) != row.attributes) continue;
        if (!used_ranks.insert(slots[index].first_rank + tied).second) continue;
        is_filled[index] = true;
        return true;
      }
    }
    return false;
  });
}

// Guides the search: it grows as the computed numbers approach Flink's.
double GroupReplay::ComputeSimilarity(const std::vector<Slot>& slots) const {
  double total = 0;
  for (const SinkRow& row : group_.rows[kFlinkSide]) {
    double best = 0;
    for (const Slot& slot : slots) {
      for (const std::optional<Row>& alternative : slot.alternatives) {
        if (!alternative) continue;
        double similarity = 1;
        for (const int column : plan_.layout.payload.column_indexes) {
          similarity /= 1 + ComputeDistance((*alternative)[column], row.values[column]);
        }
        best = std::max(best, similarity);
      }
    }
    total += best;
  }
  return total;
}

std::vector<size_t> GroupReplay::ListKeptIndexes() const {
  std::vector<size_t> indexes;
  for (size_t index = 0; index < late_rows_.size(); ++index) {
    if (late_rows_[index].is_kept) indexes.push_back(index);
  }
  return indexes;
}

SubsetScore GroupReplay::ScoreKeptRows(const std::vector<size_t>& kept_indexes) const {
  const std::vector<Slot> slots = ComputeSlots(on_time_state_, kept_indexes);
  SubsetScore score{MatchesSide(slots, kFlinkSide, true), ComputeSimilarity(slots)};
  if (score.is_match || !plan_.layout.HasSessions()) return score;
  // The late rows form sessions of their own if the ones that they touch have fired in Flink too.
  std::vector<Slot> split_slots = canonical_slots_;
  for (Slot& slot : ComputeSlots({}, kept_indexes)) {
    slot.first_rank += canonical_slots_.size();
    split_slots.push_back(std::move(slot));
  }
  score.is_match = MatchesSide(split_slots, kFlinkSide, true) ||
                   MatchesSide(ComputeSlots(on_time_state_, kept_indexes, true), kFlinkSide, true);
  return score;
}

std::optional<Attribution> GroupReplay::FindKeptLateRows() const {
  const std::vector<size_t> lockstep_indexes = ListKeptIndexes();
  const size_t trial_cost = on_time_state_.size() + late_rows_.size() + kTrialOverhead;
  const std::optional<std::vector<size_t>> kept_indexes =
      SearchSubsets(late_rows_.size(), lockstep_indexes, std::max(kMinTrialCount, kSearchBudget / trial_cost),
                    [&](const std::vector<size_t>& indexes) { return ScoreKeptRows(indexes); });
  if (!kept_indexes) return std::nullopt;
  Attribution result{DifferenceCause::kLateRecord, fmt::format("Flink's rows follow from keeping {} of {} late records",
                                                               kept_indexes->size(), late_rows_.size())};
  if (!lockstep_indexes.empty()) result.evidence += fmt::format(", where Lockstep keeps {}", lockstep_indexes.size());
  std::vector<size_t> differing_indexes;
  std::ranges::set_symmetric_difference(*kept_indexes, lockstep_indexes, std::back_inserter(differing_indexes));
  for (const size_t index : differing_indexes) result.records.push_back(late_rows_[index].order_key);
  return result;
}

// The rows that Flink loses depend on when it flushes a buffer, so only the direction of the difference can be checked.
bool GroupReplay::HasFlinkLostRows() const {
  const auto& [lockstep_rows, flink_rows] = group_.rows;
  if (!TriggersRowLossDefect(*plan_.layout.root, group_.window->end - 1)) return false;
  if (flink_rows.empty()) return true;
  if (lockstep_rows.size() != 1 || flink_rows.size() != 1) return false;
  bool has_lower_count = false;
  for (const int column : plan_.layout.payload.column_indexes) {
    if (!IsCountColumn(*plan_.layout.root, column)) continue;
    const std::strong_ordering order = CompareKeys(flink_rows[0].values[column], lockstep_rows[0].values[column]);
    if (order > 0 || CompareKeys(flink_rows[0].values[column], Value{int64_t{0}}) < 0) return false;
    has_lower_count |= order < 0;
  }
  return has_lower_count;
}

Attribution GroupReplay::AttributeDifference() {
  RowListCollector output{};
  output.rows = std::move(canonical_rows_);
  AdvanceWatermark(canonical_tree_, kMaxWatermark, output);
  for (Row& row : output.rows) {
    if (!BelongsToGroup(row)) continue;
    canonical_slots_.push_back({.alternatives = {std::move(row)}, .first_rank = canonical_slots_.size()});
  }
  if (!MatchesSide(canonical_slots_, kLockstepSide, false)) {
    return {.evidence = fmt::format("Lockstep's rows do not follow from the {} input records; check that the input is "
                                    "retained and the overrides are given, and run 'lockstep verify'",
                                    row_count_)};
  }
  if (MatchesSide(canonical_slots_, kFlinkSide, false)) return {.evidence = "the same values are written differently"};
  if (MatchesSide(canonical_slots_, kFlinkSide, true)) {
    return {DifferenceCause::kSummationOrder,
            fmt::format("only floating-point sums differ, within the rounding error of {} records", row_count_)};
  }
  candidate_tree_.ExportState([&](const Value& entry) { on_time_state_.push_back(entry); });
  if ((splitting_record_ || plan_.selector != nullptr) &&
      MatchesSide(ComputeSlots(on_time_state_, ListKeptIndexes()), kFlinkSide, true)) {
    if (!splitting_record_) return {DifferenceCause::kTie, "Flink's rows follow from another order of tied rows"};
    return {DifferenceCause::kLateRecord,
            "Flink's rows follow from extending a session that had fired when a record arrived",
            {*splitting_record_}};
  }
  if (std::optional<Attribution> attribution = FindKeptLateRows()) return std::move(*attribution);
  if (HasFlinkLostRows()) {
    return {DifferenceCause::kFlinkDefect,
            "Flink counted fewer records, and the window's slices are not aligned with epoch time (FLINK-36664)"};
  }
  return {.evidence = fmt::format("Lockstep's rows follow from the {} input records, of which {} are late, and no "
                                  "schedule that was tried gives Flink's",
                                  row_count_, late_rows_.size())};
}

}  // namespace lockstep
