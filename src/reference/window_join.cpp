#include <algorithm>
#include <array>

#include "reference/join_matcher.h"
#include "reference/operator_factories.h"
#include "reference/per_window_operator.h"

namespace lockstep {
namespace {

// The rows of one window and key, by side, in canonical order.
using JoinRows = std::array<std::vector<Row>, 2>;

// Section 8.
class WindowJoin final : public PerWindowOperator<JoinRows> {
 public:
  WindowJoin(const LogicalNodePtr& node, const WindowJoinNode& join)
      : PerWindowOperator(node, join.left_window.spec), join_(join), matcher_(*node, join.condition) {}

 private:
  void AddRow(int side, const Row& row, RowCollector& collector) override {
    const Window window = ReadAttachedWindow(side == JoinMatcher::kLeft ? join_.left_window : join_.right_window, row);
    JoinRows* rows = FindOrCreateState(window, matcher_.GetKey(side, row), collector);
    if (rows != nullptr) (*rows)[side].push_back(row);
  }

  std::vector<Row> ComputeResults(const Window& /*window*/, const Row& /*key*/, JoinRows& rows) const override {
    const JoinType type = join_.condition.type;
    return type == JoinType::kSemi || type == JoinType::kAnti ? FilterLeftRows(rows) : JoinSides(rows);
  }

  std::vector<Row> FilterLeftRows(const JoinRows& rows) const {
    std::vector<Row> results;
    for (const Row& left : rows[JoinMatcher::kLeft]) {
      const bool has_match = std::ranges::any_of(rows[JoinMatcher::kRight], [&](const Row& right) {
        return matcher_.JoinRows(JoinMatcher::kLeft, left, right).has_value();
      });
      if (has_match == (join_.condition.type == JoinType::kSemi)) results.push_back(left);
    }
    return results;
  }

  // Nested loops. The outer one is over the left side, except in a right join. A full join ends with the unmatched
  // right rows.
  std::vector<Row> JoinSides(const JoinRows& rows) const {
    const int side = join_.condition.type == JoinType::kRight ? JoinMatcher::kRight : JoinMatcher::kLeft;
    const std::vector<Row>& other_rows = rows[1 - side];
    std::vector<bool> is_other_row_matched(other_rows.size());
    std::vector<Row> results;
    for (const Row& row : rows[side]) {
      bool has_match = false;
      for (size_t index = 0; index < other_rows.size(); ++index) {
        if (std::optional<Row> joined = matcher_.JoinRows(side, row, other_rows[index])) {
          results.push_back(*std::move(joined));
          has_match = true;
          is_other_row_matched[index] = true;
        }
      }
      if (!has_match && matcher_.IsOuterSide(side)) results.push_back(matcher_.PadRow(side, row));
    }
    for (size_t index = 0; index < other_rows.size() && matcher_.IsOuterSide(1 - side); ++index) {
      if (!is_other_row_matched[index]) results.push_back(matcher_.PadRow(1 - side, other_rows[index]));
    }
    return results;
  }

  Value EncodeState(const JoinRows& rows) const override { return {Row{EncodeRows(rows[0]), EncodeRows(rows[1])}}; }

  JoinRows DecodeState(const Value& value) const override {
    return {DecodeRows(value.Get<Row>()[0]), DecodeRows(value.Get<Row>()[1])};
  }

  const WindowJoinNode& join_;
  JoinMatcher matcher_;
};

}  // namespace

std::unique_ptr<RowOperator> CreateWindowJoinRowOperator(const LogicalNodePtr& node) {
  return std::make_unique<WindowJoin>(node, std::get<WindowJoinNode>(node->operation));
}

}  // namespace lockstep
