#include "job_change/state_change_causes.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "migration/job_conversion.h"
#include "migration/redefined_state.h"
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
  const bool precedes_third_release = PrecedesThirdRelease(saved.spec());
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
