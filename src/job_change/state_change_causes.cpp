#include "job_change/state_change_causes.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "physical/node_properties.h"
#include "plan/fingerprint.h"

namespace lockstep {
namespace {

bool ContainsRow(const Field& field) {
  return field.type.kind == TypeKind::kRow || std::ranges::any_of(field.type.fields, ContainsRow);
}

// Adds the names of the input columns of stateful operators that contain a ROW.
void CollectStoredRowColumns(const LogicalNode& node, std::set<std::string>& names) {
  for (const LogicalNodePtr& input : node.inputs) {
    CollectStoredRowColumns(*input, names);
    for (const Field& field : input->schema) {
      if (IsStateful(node) && ContainsRow(field)) names.insert(field.name);
    }
  }
}

bool ContainsSum(const LogicalNodePtr& node) {
  const auto is_sum = [](const AggregateCall& call) {
    return call.function == AggregateFunction::kSum || call.function == AggregateFunction::kSumZero;
  };
  const auto* aggregate = std::get_if<WindowAggregateNode>(&node->operation);
  return (aggregate != nullptr && std::ranges::any_of(aggregate->aggregates, is_sum)) ||
         std::ranges::any_of(node->inputs, ContainsSum);
}

std::string DescribeUpgradeCause(const Query& query) {
  std::string text =
      fmt::format(". If only the release has changed, the state of the query of '{}' ", query.sink->name);
  if (HasRedefinedState(*query.unfiltered_root)) {
    text += "depends on cast maps or nested timestamps, which now have other values. To lose no window";
  } else {
    text += "is from a plan that has since been corrected. ";
    text += ContainsSum(query.unfiltered_root)
                ? "A SUM can keep its state if you write CASE for IF, or TRY_CAST the summand to its own type; "
                  "--dry-run shows whether it does. Otherwise, to lose no window"
                : "To lose no window";
  }
  return text +
         ", remove that query after a clean stop, and run it in a new job with a new sink and consumer group. Set "
         "'lockstep.window-end.after' to the end of its last committed window, and a 'scan.startup.mode' that reads "
         "all later windows in full; 'group-offsets' does not (docs/upgrading.md)";
}

std::string DescribeRowCause(const Query& query) {
  std::set<std::string> names;
  CollectStoredRowColumns(*query.unfiltered_root, names);
  if (names.empty()) return "";
  return fmt::format(
      ". The state of the query of '{}' has every nested field of '{}', also the unused ones. If such a field has "
      "changed, restore the earlier type to keep the state, and declare another table for the queries that need the "
      "new type",
      query.sink->name, fmt::join(names, "' and '"));
}

}  // namespace

std::map<std::string, std::string> ListStateChangeCauses(const LogicalPlan& plan, const proto::Manifest& saved) {
  std::map<TableId, std::set<std::string>> saved_fingerprints;  // By sink.
  for (const auto& query : saved.identity().queries())
    saved_fingerprints[query.sink_index()].insert(query.state_fingerprint());
  const bool precedes_third_release = saved.spec().query_outlines().empty();
  std::map<std::string, std::string> causes;
  for (const Query& query : plan.queries) {
    const auto fingerprints = saved_fingerprints.find(query.sink->table_index);
    if (fingerprints == saved_fingerprints.end() || !ContainsStatefulNode(*query.unfiltered_root) ||
        fingerprints->second.contains(ComputeStateFingerprint(*query.unfiltered_root))) {
      continue;
    }
    causes[query.sink->name] += (precedes_third_release ? DescribeUpgradeCause(query) : "") + DescribeRowCause(query);
  }
  return causes;
}

}  // namespace lockstep
