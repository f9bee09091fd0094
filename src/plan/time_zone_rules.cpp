#include "plan/time_zone_rules.h"

#include <set>

#include "plan/fingerprint.h"

namespace lockstep {
namespace {

constexpr int kEndYear = 2100;

void CollectZoneNames(const ExpressionPtr& expression, std::set<std::string>& names) {
  if (expression == nullptr) return;
  const bool takes_zones = expression->function_name == "CONVERT_TZ" || expression->function_name == "TO_TIMESTAMP_LTZ";
  for (const ExpressionPtr& argument : expression->arguments) {
    if (const auto* text = std::get_if<std::string>(&argument->literal.data); text != nullptr && takes_zones)
      names.insert(*text);
    CollectZoneNames(argument, names);
  }
}

void CollectZoneNames(const LogicalNode& node, std::set<std::string>& names) {
  for (const LogicalNodePtr& input : node.inputs) CollectZoneNames(*input, names);
  std::visit(
      [&]<typename Operation>(const Operation& operation) {
        if constexpr (std::is_same_v<Operation, ScanNode>) {
          CollectZoneNames(operation.table->watermark, names);
        } else if constexpr (std::is_same_v<Operation, CalcNode>) {
          CollectZoneNames(operation.filter, names);
          for (const ExpressionPtr& projection : operation.projections) CollectZoneNames(projection, names);
        } else if constexpr (requires { operation.condition; }) {
          CollectZoneNames(operation.condition.residual, names);
        }
      },
      node.operation);
}

std::string ComputeRulesFingerprint(const absl::TimeZone& zone) {
  FingerprintBuilder builder("time zone rules");
  absl::Time time = absl::UnixEpoch();
  absl::TimeZone::CivilTransition transition;
  while (true) {
    const int offset_seconds = zone.At(time).offset;
    builder.Add(absl::ToUnixSeconds(time), offset_seconds);
    if (!zone.NextTransition(time, &transition) || transition.to.year() >= kEndYear) return builder.Finish();
    time = absl::FromCivil(transition.from, absl::UTCTimeZone()) - absl::Seconds(offset_seconds);
  }
}

}  // namespace

std::map<std::string, std::string> ComputeTimeZoneFingerprints(const LogicalPlan& plan) {
  std::set<std::string> names = {plan.tables.front()->time_zone.name()};
  for (const Query& query : plan.queries) CollectZoneNames(*query.root, names);
  std::map<std::string, std::string> fingerprints;
  for (const std::string& name : names) {
    // TimeZone::Find refuses names that are paths.
    const std::optional<TimeZone> time_zone = TimeZone::Find(name);
    absl::TimeZone zone;
    if (time_zone && !time_zone->IsUtc() && absl::LoadTimeZone(name, &zone))
      fingerprints[name] = ComputeRulesFingerprint(zone);
  }
  return fingerprints;
}

}  // namespace lockstep
