#include "native/expression/result_calc_transform.h"

#include <utility>

#include "native/expression/column_evaluator.h"
#include "types/failing_results.h"

namespace lockstep {
namespace {

class ResultCalcTransform final : public Transform {
 public:
  explicit ResultCalcTransform(std::shared_ptr<const Transform> calc) : calc_(std::move(calc)) {}

  Batch Apply(const Batch& input) const override {
    try {
      return calc_->Apply(input);
    } catch (const JobError&) {
      const std::vector<uint32_t> kept_rows =
          FailingResultScope::SkipFailingRows(input, [&](const Batch& row) { calc_->Apply(row); });
      return kept_rows.empty() ? Batch() : calc_->Apply(TakeRows(input, kept_rows));
    }
  }

 private:
  std::shared_ptr<const Transform> calc_;
};

}  // namespace

std::shared_ptr<const Transform> CreateResultCalcTransform(const ExpressionPtr& filter,
                                                           const std::vector<ExpressionPtr>& projections) {
  return std::make_shared<ResultCalcTransform>(CreateCalcTransform(filter, projections));
}

}  // namespace lockstep
