#include "expression/column_loop.h"

namespace lockstep {
namespace {

class ColumnLoopKernel final : public Kernel {
 public:
  ColumnLoopKernel(KernelPtr definition, ColumnLoop loop)
      : Kernel(definition->result_type(), definition->can_fail()),
        definition_(std::move(definition)),
        loop_(std::move(loop)) {}

  Value EvaluateRow(std::span<const Value> arguments) const override { return definition_->EvaluateRow(arguments); }

  ColumnPtr EvaluateColumns(std::span<const ColumnPtr> arguments, size_t row_count) const override {
    if (arguments[0]->size() != row_count || arguments[0]->type().kind == TypeKind::kNull)
      return definition_->EvaluateColumns(arguments, row_count);
    return loop_(arguments, result_type());
  }

 private:
  KernelPtr definition_;
  ColumnLoop loop_;
};

}  // namespace

KernelPtr AddColumnLoop(KernelPtr definition, ColumnLoop loop) {
  return std::make_shared<ColumnLoopKernel>(std::move(definition), std::move(loop));
}

}  // namespace lockstep
