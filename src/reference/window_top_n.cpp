#include <algorithm>

#include "reference/operator_factories.h"
#include "reference/per_window_operator.h"
#include "reference/sorted_rows.h"

namespace lockstep {
namespace {

// Section 6. The state is the best rows so far, by rank.
class WindowTopN final : public PerWindowOperator<std::vector<Row>> {
 public:
  WindowTopN(const LogicalNodePtr& node, const WindowTopNNode& top_n)
      : PerWindowOperator(node, top_n.window.spec), top_n_(top_n) {}

 private:
  void AddRow(int /*input_index*/, const Row& row, RowCollector& collector) override {
    std::vector<Row>* rows =
        FindOrCreateState(ReadAttachedWindow(top_n_.window, row), SelectColumns(row, top_n_.key_columns), collector);
    if (rows == nullptr) return;
    rows->insert(rows->begin() + static_cast<ptrdiff_t>(FindRankIndex(*rows, row, top_n_.sort_columns)), row);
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
