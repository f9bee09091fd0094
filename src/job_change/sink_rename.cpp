#include "job_change/sink_rename.h"

#include "plan/fingerprint.h"

namespace lockstep {
namespace {

LogicalNodePtr ReplaceSinkName(const LogicalNodePtr& node, const std::string& name, const std::string& replacement) {
  auto copy = std::make_shared<LogicalNode>(*node);
  auto* calc = std::get_if<CalcNode>(&copy->operation);
  if (calc == nullptr && !std::holds_alternative<UnionNode>(copy->operation)) return node;
  for (LogicalNodePtr& input : copy->inputs) input = ReplaceSinkName(input, name, replacement);
  if (calc == nullptr) return copy;
  for (ExpressionPtr& projection : calc->projections) {
    if (projection->function_name != "$ENFORCE_NOT_NULL") continue;
    auto call = std::make_shared<Expression>(*projection);
    ExpressionPtr& column_name = call->arguments.at(1);
    column_name =
        MakeLiteral({replacement + column_name->literal.Get<std::string>().substr(name.size())}, column_name->type);
    projection = std::move(call);
  }
  return copy;
}

}  // namespace

std::string ComputeFingerprintWithSinkName(const Query& query, const std::string& sink_name) {
  return ComputeFingerprint(*ReplaceSinkName(query.unfiltered_root, query.sink->name, sink_name));
}

}  // namespace lockstep
