#include <algorithm>

#include "reference/operator_factories.h"
#include "reference/per_window_operator.h"

namespace lockstep {
namespace {

// The order on keys, except that 0.0 and -0.0 tie and that `sort` says where NULL goes.
std::strong_ordering CompareSortValues(const SortColumn& sort, const Value& left, const Value& right) {
  if (left.IsNull() || right.IsNull()) {
    return sort.has_nulls_first ? right.IsNull() <=> left.IsNull() : left.IsNull() <=> right.IsNull();
  }
  const auto* number = std::get_if<double>(&left.data);
  if (number != nullptr && *number == right.Get<double>()) return std::strong_ordering::equal;
  return sort.is_descending ? CompareKeys(right, left) : CompareKeys(left, right);
}

// Section 6. The state is the best rows so far, by rank.
class WindowTopN final : public PerWindowOperator<std::vector<Row>> {
 public:
  WindowTopN(const LogicalNodePtr& node, const WindowTopNNode& top_n)
      : PerWindowOperator(node, top_n.window.spec), top_n_(top_n) {}

 private:
  bool RanksBefore(const Row& left, const Row& right) const {
    for (const SortColumn& sort : top_n_.sort_columns) {
      const std::strong_ordering order = CompareSortValues(sort, left[sort.column], right[sort.column]);
      if (order != 0) return order < 0;
    }
    return false;
  }

  void AddRow(int /*input_index*/, const Row& row, RowCollector& collector) override {
    std::vector<Row>* rows =
        FindOrCreateState(ReadAttachedWindow(top_n_.window, row), SelectColumns(row, top_n_.key_columns), collector);
    if (rows == nullptr) return;
    // The row goes after those that it ties with.
    const auto position = std::ranges::upper_bound(
        *rows, row, [&](const Row& left, const Row& right) { return RanksBefore(left, right); });
    rows->insert(position, row);
    if (std::ssize(*rows) > top_n_.last_rank) rows->pop_back();
  }

  std::vector<Row> ComputeResults(const Window& /*window*/, const Row& /*key*/, std::vector<Row>& rows) const override {
    std::vector<Row> results;
    for (int64_t rank = std::max<int64_t>(top_n_.first_rank, 1); rank <= std::ssize(rows); ++rank) {
      results.push_back(std::move(rows[rank - 1]));
      results.back().push_back({rank});
    }
    return results;
  }

  Value EncodeState(const std::vector<Row>& rows) const override { return EncodeRows(rows); }
  std::vector<Row> DecodeState(const Value& value) const override { return DecodeRows(value); }

  const WindowTopNNode& top_n_;
};

}  // namespace

std::unique_ptr<RowOperator> CreateWindowTopNRowOperator(const LogicalNodePtr& node) {
  return std::make_unique<WindowTopN>(node, std::get<WindowTopNNode>(node->operation));
}

}  // namespace lockstep
