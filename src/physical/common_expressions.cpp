#include "physical/common_expressions.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/ranges.h>

#include <map>

#include "native/expression/column_evaluator.h"
#include "native/expression/column_program.h"
#include "plan/fingerprint.h"

namespace lockstep {
namespace {

bool IsCall(const ExpressionPtr& expression) { return expression->kind == Expression::Kind::kCall; }

// The calls that occur repeatedly in the expressions over one stream.
class CommonCalls {
 public:
  explicit CommonCalls(const std::vector<ExpressionUse>& uses) {
    for (const ExpressionUse& use : uses) {
      if (IsCall(use.expression)) AddCall(use.expression, use.reads_all_rows);
    }
    for (const ExpressionUse& use : uses) CountUses(use.expression);
    for (Call& call : calls_) {
      if (call.use_count > 1) call.column_index = column_count_++;
    }
  }

  // A call follows the calls that it contains.
  std::vector<ExpressionPtr> ListSharedCalls() const {
    std::vector<ExpressionPtr> expressions;
    for (const Call& call : calls_) {
      if (call.column_index >= 0) expressions.push_back(call.expression);
    }
    return expressions;
  }

  // Returns a part of one of the uses over the results of ListSharedCalls, followed by the stream's columns. Unlike
  // ReplaceColumns, it changes no call.
  ExpressionPtr RewriteExpression(const ExpressionPtr& expression) const {
    if (expression->kind == Expression::Kind::kLiteral) return expression;
    const int column_index = IsCall(expression) ? calls_[indexes_by_address_.at(expression.get())].column_index
                                                : column_count_ + expression->column_index;
    return column_index >= 0 ? MakeColumnReference(column_index, expression->type, expression->is_serialized)
                             : RewriteArguments(*expression);
  }

  ExpressionPtr RewriteArguments(const Expression& call) const {
    auto copy = std::make_shared<Expression>(call);
    for (ExpressionPtr& argument : copy->arguments) argument = RewriteExpression(argument);
    return copy;
  }

 private:
  struct Call {
    ExpressionPtr expression;
    bool is_shareable = false;
    bool reads_all_rows = false;
    int use_count = 0;  // Without the uses within repetitions of a shared call.
    int column_index = -1;
  };

  // Returns the index in `calls_`, where arguments precede their calls.
  int AddCall(const ExpressionPtr& expression, bool reads_all_rows) {
    // A column with such an index stands for an argument's call, so that hashing takes linear time.
    constexpr int kFirstCallColumn = 1 << 30;
    Expression flat_call = *expression;
    for (ExpressionPtr& argument : flat_call.arguments) {
      if (!IsCall(argument)) continue;
      const bool is_masked = !flat_call.kernel && &argument != flat_call.arguments.data() && SkipsMaskedRows(*argument);
      argument = MakeColumnReference(kFirstCallColumn + AddCall(argument, reads_all_rows && !is_masked), argument->type,
                                     argument->is_serialized);
    }
    const auto [entry, is_new] = indexes_by_fingerprint_.try_emplace(ComputeFingerprint(flat_call), calls_.size());
    if (is_new) {
      // Combining a few BOOLEAN columns costs less than passing another column to every consumer.
      const bool is_cheap = !flat_call.kernel && flat_call.function_name != "CASE" && !SkipsMaskedRows(*expression);
      calls_.push_back({.expression = expression, .is_shareable = !is_cheap && !CanFail(*expression)});
    }
    calls_[entry->second].reads_all_rows |= reads_all_rows;
    return indexes_by_address_[expression.get()] = entry->second;
  }

  void CountUses(const ExpressionPtr& expression) {
    if (!IsCall(expression)) return;
    Call& call = calls_[indexes_by_address_.at(expression.get())];
    if (call.is_shareable && call.reads_all_rows && ++call.use_count > 1) return;
    for (const ExpressionPtr& argument : expression->arguments) CountUses(argument);
  }

  std::vector<Call> calls_;
  absl::flat_hash_map<std::string, int> indexes_by_fingerprint_;
  absl::flat_hash_map<const Expression*, int> indexes_by_address_;
  int column_count_ = 0;
};

const ExpressionTransform& GetExpressionTransform(const TransformStep& step) {
  return dynamic_cast<const ExpressionTransform&>(*step.transform);
}

// Makes the `consumers` of `input` read their common calls, if any, from the returned node. All descriptions keep the
// column numbers of `input`.
std::optional<PhysicalNode> ExtractCommonCalls(StreamId input, const std::vector<TransformStep*>& consumers) {
  std::vector<ExpressionUse> uses;
  for (const TransformStep* step : consumers)
    std::ranges::move(GetExpressionTransform(*step).ListExpressions(), std::back_inserter(uses));
  const CommonCalls calls(uses);
  std::vector<std::string> texts;
  std::vector<ExpressionPtr> shared_calls;
  for (const ExpressionPtr& call : calls.ListSharedCalls()) {
    texts.push_back(ToString(*call));
    shared_calls.push_back(calls.RewriteArguments(*call));
  }
  if (shared_calls.empty()) return std::nullopt;
  for (TransformStep* step : consumers) {
    step->transform = GetExpressionTransform(*step).ReplaceExpressions(
        [&](const ExpressionPtr& expression) { return calls.RewriteExpression(expression); });
  }
  return PhysicalNode{fmt::format("Compute once {}", fmt::join(texts, ", ")),
                      TransformStep{input, CreatePrependingTransform(shared_calls)}};
}

}  // namespace

void ShareCommonExpressions(std::vector<PhysicalNode>& nodes) {
  std::vector<PhysicalNode> old_nodes = std::exchange(nodes, {});
  std::map<StreamId, std::vector<TransformStep*>> consumers_by_stream;
  for (PhysicalNode& node : old_nodes) {
    auto* step = std::get_if<TransformStep>(&node.step);
    if (step != nullptr && dynamic_cast<const ExpressionTransform*>(step->transform.get()) != nullptr)
      consumers_by_stream[step->input].push_back(step);
  }

  std::vector<int> new_indexes;
  const auto renumber_streams = [&](std::span<StreamId> streams) {
    for (StreamId& stream : streams) stream.node_index = new_indexes.at(stream.node_index);
  };
  std::map<const TransformStep*, StreamId> shared_inputs;
  for (PhysicalNode& node : old_nodes) {
    if (auto* transform = std::get_if<TransformStep>(&node.step)) {
      const std::vector<TransformStep*>& consumers = consumers_by_stream[transform->input];
      renumber_streams({&transform->input, 1});
      const bool is_first_consumer = !consumers.empty() && consumers.front() == transform;
      if (auto common_node = is_first_consumer ? ExtractCommonCalls(transform->input, consumers) : std::nullopt) {
        for (const TransformStep* consumer : consumers) shared_inputs[consumer] = {static_cast<int>(nodes.size())};
        nodes.push_back(*std::move(common_node));
      }
      if (shared_inputs.contains(transform)) transform->input = shared_inputs[transform];
    } else if (auto* sink = std::get_if<SinkStep>(&node.step)) {
      renumber_streams(sink->inputs);
    } else if (auto* step = std::get_if<OperatorStep>(&node.step)) {
      for (OperatorInput& input : step->inputs) renumber_streams(input.streams);
    }
    new_indexes.push_back(static_cast<int>(nodes.size()));
    nodes.push_back(std::move(node));
  }
}

}  // namespace lockstep
