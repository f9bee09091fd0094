#include "physical/shared_checks.h"

#include <map>

#include "plan/fingerprint.h"

namespace lockstep {
namespace {

// By the result of IdentifyCalc, and then by their own fingerprint.
using ChecksByCalc = std::map<std::string, std::map<std::string, ExpressionPtr>>;

std::string IdentifyCalc(const LogicalNode& node) {
  return ComputeFingerprint(node) + ComputeFingerprint(*node.inputs[0]);
}

void CollectChecks(const LogicalNode& node, ChecksByCalc& checks) {
  for (const LogicalNodePtr& input : node.inputs) CollectChecks(*input, checks);
  const auto* calc = std::get_if<CalcNode>(&node.operation);
  if (calc == nullptr || calc->checks.empty()) return;
  auto& calc_checks = checks[IdentifyCalc(node)];
  for (const ExpressionPtr& check : calc->checks) calc_checks.emplace(ComputeFingerprint(*check), check);
}

LogicalNodePtr AssignChecks(const LogicalNodePtr& root, const ChecksByCalc& checks) {
  auto node = std::make_shared<LogicalNode>(*root);
  for (LogicalNodePtr& input : node->inputs) input = AssignChecks(input, checks);
  auto* calc = std::get_if<CalcNode>(&node->operation);
  if (calc == nullptr) return node;
  if (const auto entry = checks.find(IdentifyCalc(*node)); entry != checks.end()) {
    calc->checks.clear();
    for (const auto& [fingerprint, check] : entry->second) calc->checks.push_back(check);
  }
  return node;
}

}  // namespace

void ShareChecks(std::vector<Query>& queries) {
  ChecksByCalc checks;
  for (const Query& query : queries) CollectChecks(*query.root, checks);
  if (checks.empty()) return;
  for (Query& query : queries) query.root = AssignChecks(query.root, checks);
}

}  // namespace lockstep
