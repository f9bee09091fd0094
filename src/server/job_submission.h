#pragma once

#include <nlohmann/json.hpp>

#include <memory>

#include "checkpoint/checkpoint.pb.h"
#include "job_change/change_report.h"
#include "physical/physical_plan.h"

namespace lockstep {

inline constexpr int64_t kDefaultCheckpointIntervalMs = 10'000;
inline constexpr int64_t kMaxCheckpointIntervalMs = int64_t{24} * 60 * 60 * 1000;

// If `spec` has no checkpoint interval, sets that of the plan's 'execution.checkpointing.interval', or else the
// default. Throws PlanError.
void ResolveCheckpointInterval(const LogicalPlan& plan, proto::JobSpec& spec);

// Convert between a job and the body of POST /api/v1/jobs. Decoding throws PlanError for an invalid or unknown field,
// and for SQL with a secret, because the store keeps a submitted job's SQL.
nlohmann::json EncodeSubmission(const proto::JobSpec& spec);
proto::JobSpec DecodeSubmission(const nlohmann::json& body);

// Convert between a report and the field 'changes' of the reply.
nlohmann::json EncodeChangeReport(const ChangeReport& report);
ChangeReport DecodeChangeReport(const nlohmann::json& changes);

// The PlanProvider of a cluster. Throws PlanError for anything unsupported.
std::shared_ptr<const PhysicalPlan> PlanSubmittedJob(const proto::JobSpec& spec);

}  // namespace lockstep
