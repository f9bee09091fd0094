#include "physical/stream_builder.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "expression/connective.h"
#include "native/expression/column_evaluator.h"
#include "native/expression/result_calc_transform.h"
#include "native/timestamp_truncation.h"
#include "plan/fingerprint.h"

namespace lockstep {
namespace {

bool IsLeaf(const ExpressionPtr& expression) { return expression->kind != Expression::Kind::kCall; }

std::string JoinExpressions(const std::vector<ExpressionPtr>& expressions) {
  std::vector<std::string> texts;
  texts.reserve(expressions.size());
  for (const ExpressionPtr& expression : expressions) texts.push_back(ToString(*expression));
  return fmt::format("{}", fmt::join(texts, ", "));
}

ExpressionPtr AddField(SourceStep& source, const FieldPath& path, const DataType& type) {
  const auto index = std::ranges::find(source.fields, path) - source.fields.begin();
  if (index == std::ssize(source.fields)) source.fields.push_back(path);
  return MakeColumnReference(static_cast<int>(index), type);
}

// Rewrites an expression over the stored row to one over the source's fields.
ExpressionPtr BindToFields(const ExpressionPtr& expression, SourceStep& source) {
  if (const FieldPath path = FindFieldPath(*expression); !path.empty()) return AddField(source, path, expression->type);
  auto bound = std::make_shared<Expression>(*expression);
  for (ExpressionPtr& argument : bound->arguments) argument = BindToFields(argument, source);
  return bound;
}

std::vector<std::string> MapFields(const SourceStep& source,
                                   std::string (*map_field)(const TableDefinition&, const FieldPath&)) {
  std::vector<std::string> names;
  names.reserve(source.fields.size());
  for (const FieldPath& path : source.fields) names.push_back(map_field(*source.table, path));
  return names;
}

StreamView CreateMaterializedView(StreamId stream, std::string signature,
                                  const std::vector<ExpressionPtr>& projections) {
  StreamView view{stream, std::move(signature)};
  for (const ExpressionPtr& projection : projections) {
    view.projections.push_back(MakeColumnReference(static_cast<int>(view.projections.size()), projection->type));
  }
  return view;
}

}  // namespace

bool CanCalcFail(const CalcNode& calc) {
  const auto can_fail = [](const ExpressionPtr& expression) { return expression && CanFail(*expression); };
  return can_fail(calc.filter) || std::ranges::any_of(calc.projections, can_fail);
}

StreamView CreateStreamView(StreamId stream, std::string signature, const Schema& schema) {
  StreamView view{stream, std::move(signature)};
  for (const Field& field : schema) {
    view.projections.push_back(MakeColumnReference(static_cast<int>(view.projections.size()), field.type));
  }
  return view;
}

StreamView StreamBuilder::AddScan(const LogicalNode& scan_node, std::string signature, int pipeline_index,
                                  bool is_ordered, const std::vector<ScanWatermark>& operator_scans,
                                  const std::vector<WatermarkNode>& watermark_nodes) {
  const auto& scan = std::get<ScanNode>(scan_node.operation);
  const auto [entry, is_new] =
      source_node_indexes_.try_emplace({pipeline_index, scan.table->table_index}, nodes_.size());
  if (is_new) nodes_.push_back({.step = SourceStep{.table = scan.table, .pipeline_index = pipeline_index}});
  auto& source = std::get<SourceStep>(nodes_[entry->second].step);
  if (is_new && is_ordered && scan.table->watermark) {
    source.watermark = BindToFields(scan.table->watermark, source);
    source.event_time = BindToFields(scan.table->event_time, source);
  }

  StreamView view{{entry->second, SourceStep::kRowOutput}, std::move(signature)};
  for (size_t index = 0; index < scan.fields.size(); ++index) {
    view.projections.push_back(AddField(source, scan.fields[index], scan_node.schema[index].type));
  }
  if (operator_scans.empty()) return view;
  const auto [repeated, is_first] =
      repeated_source_indexes_.try_emplace({entry->second, operator_scans, watermark_nodes}, nodes_.size());
  SourceStep copy = source;
  copy.scans = operator_scans;
  copy.watermark_nodes = watermark_nodes;
  (is_first ? nodes_.emplace_back() : nodes_[repeated->second]).step = std::move(copy);
  view.stream.node_index = repeated->second;
  return view;
}

StreamView StreamBuilder::ApplyCalc(StreamView view, const CalcNode& calc, const std::string& input_signature,
                                    const std::string& signature) {
  const bool checks_results = view.checks_results;
  const bool can_filter_fail = calc.filter && CanFail(*calc.filter);
  // Substituting calls into calls would evaluate them repeatedly, and a chain of views would grow exponentially.
  const bool has_nested_calls =
      !std::ranges::all_of(view.projections, IsLeaf) && (calc.filter || !std::ranges::all_of(calc.projections, IsLeaf));
  if (has_nested_calls || (view.filter && can_filter_fail)) {
    view = CreateMaterializedView(Materialize(view), input_signature, view.projections);
  }
  const auto substitute = [&](const ExpressionPtr& expression) {
    return ReplaceColumns(expression, [&](const Expression& column) { return view.projections[column.column_index]; });
  };
  StreamView result{view.stream, view.signature, view.filter, {}, view.checks, checks_results};
  for (const ExpressionPtr& check : calc.checks) {
    result.checks.push_back(view.filter ? MakeCall("CASE", {view.filter, substitute(check)}) : substitute(check));
  }
  if (calc.filter) {
    result.filter =
        view.filter ? CombineConditions("AND", {view.filter, substitute(calc.filter)}) : substitute(calc.filter);
  }
  for (const ExpressionPtr& projection : calc.projections) result.projections.push_back(substitute(projection));
  if (!CanCalcFail(calc)) return result;
  return CreateMaterializedView(Materialize(result), signature, result.projections);
}

StreamView StreamBuilder::ApplyResultCalc(const StreamView& view, const CalcNode& calc, const std::string& signature) {
  const std::string prefix = calc.filter ? fmt::format("Filter {}, project ", ToString(*calc.filter)) : "Project ";
  const StreamId stream = AddTransform(AddChecks(Materialize(view), calc.checks, /*reads_results=*/true), signature,
                                       prefix + JoinExpressions(calc.projections),
                                       [&] { return CreateResultCalcTransform(calc.filter, calc.projections); });
  return CreateMaterializedView(stream, signature, calc.projections);
}

StreamId StreamBuilder::Materialize(const StreamView& view) {
  if (!view.checks.empty())
    return Materialize(
        {AddChecks(view.stream, view.checks, view.checks_results), view.signature, view.filter, view.projections});
  if (view.filter) return Materialize(ApplySharedFilter(view));
  FingerprintBuilder identity("projections");
  for (const ExpressionPtr& projection : view.projections) identity.Add(ComputeFingerprint(*projection));
  return AddTransform(view.stream, identity.Finish(), "Project " + JoinExpressions(view.projections),
                      [&] { return CreateCalcTransform(nullptr, view.projections); });
}

StreamView StreamBuilder::ApplySharedFilter(const StreamView& view) {
  const auto [entry, is_new] = filters_.try_emplace({view.stream, ComputeFingerprint(*view.filter)});
  SharedFilter& shared = entry->second;
  if (is_new) {
    shared = {{static_cast<int>(nodes_.size())}, view.filter};
    nodes_.push_back({.step = TransformStep{view.stream}});
  }
  const auto add_column = [&](const Expression& column) {
    const auto index =
        std::ranges::find(shared.columns, column.column_index, &Expression::column_index) - shared.columns.begin();
    if (index == std::ssize(shared.columns)) shared.columns.push_back(std::make_shared<Expression>(column));
    return MakeColumnReference(static_cast<int>(index), column.type);
  };
  StreamView result{shared.output};
  for (const ExpressionPtr& projection : view.projections) {
    result.projections.push_back(ReplaceColumns(projection, add_column));
  }
  return result;
}

StreamId StreamBuilder::AddTransform(StreamId input, const std::string& identity, const std::string& description,
                                     const std::function<std::shared_ptr<const Transform>()>& create_transform) {
  const auto [entry, is_new] = transforms_.try_emplace({input, identity}, StreamId{static_cast<int>(nodes_.size())});
  if (is_new) nodes_.push_back({description, TransformStep{input, create_transform()}});
  return entry->second;
}

StreamId StreamBuilder::AddChecks(StreamId input, const std::vector<ExpressionPtr>& checks, bool reads_results) {
  if (checks.empty()) return input;
  FingerprintBuilder identity("checks");
  for (const ExpressionPtr& check : checks) identity.Add(ComputeFingerprint(*check));
  return AddTransform(input, identity.Finish(), "Check " + JoinExpressions(checks),
                      [&] { return CreateCheckTransform(checks, reads_results); });
}

StreamId StreamBuilder::AddTruncation(StreamId input, const std::vector<int>& columns) {
  if (columns.empty()) return input;
  const std::string description = fmt::format("Truncate ${} to milliseconds", fmt::join(columns, ", $"));
  return AddTransform(input, FingerprintBuilder("truncation").Add(columns).Finish(), description,
                      [&] { return CreateTimestampTruncation(columns); });
}

std::vector<std::string> StreamBuilder::GetColumnSignatures(StreamId stream, const SignatureScheme& scheme) const {
  const auto* source = std::get_if<SourceStep>(&nodes_[stream.node_index].step);
  return source != nullptr ? MapFields(*source, scheme.identify_field) : std::vector<std::string>{};
}

void StreamBuilder::Finish() {
  for (const auto& [key, node_index] : source_node_indexes_) {
    const auto& source = std::get<SourceStep>(nodes_[node_index].step);
    nodes_[node_index].description =
        fmt::format("Read {} ({})", source.table->name, fmt::join(MapFields(source, FormatFieldName), ", "));
  }
  for (const auto& [key, node_index] : repeated_source_indexes_) {
    auto& source = std::get<SourceStep>(nodes_[node_index].step);
    source.fields = std::get<SourceStep>(nodes_[std::get<int>(key)].step).fields;
    nodes_[node_index].description =
        fmt::format("Repeat {} with the least watermark of {} scans", source.table->name, source.scans.size());
  }
  for (const auto& [key, shared] : filters_) {
    PhysicalNode& node = nodes_[shared.output.node_index];
    node.description = fmt::format("Filter {}, keep {}", ToString(*shared.filter), JoinExpressions(shared.columns));
    std::get<TransformStep>(node.step).transform = CreateCalcTransform(shared.filter, shared.columns);
  }
}

}  // namespace lockstep
