#include "cli/job_file.h"

#include <cerrno>
#include <fstream>
#include <system_error>

#include "plan/refusals.h"
#include "sql/compile_job.h"
#include "sql/error_report.h"
#include "sql/plan_limits.h"

namespace lockstep {

// Reads one byte more than the limit at most, which is enough for CompileJob to refuse the text.
std::string ReadSqlFile(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  std::string sql(kMaxSqlSize + 1, '\0');
  file.read(sql.data(), std::ssize(sql));
  if (!file.is_open() || file.bad()) {
    throw PlanError("cannot read the job file {}: {}", path.string(), std::generic_category().message(errno));
  }
  return sql.substr(0, file.gcount());
}

PlanError QuoteJobFile(const JobFile& job, const PlanError& error) {
  return {error.location(), "{}", FormatPlanError(error, job.path.string(), job.sql)};
}

JobFile LoadJobFile(const std::filesystem::path& path, const CompileOptions& options) {
  JobFile job{.path = path, .sql = ReadSqlFile(path)};
  try {
    job.plan = CompileJob(job.sql, options);
    job.connectors = CreateConnectors(job.plan, std::filesystem::current_path());
  } catch (const PlanError& error) {
    throw QuoteJobFile(job, error);
  }
  return job;
}

void EnforceRefusals(const JobFile& job) {
  for (const Query& query : job.plan.queries) QuoteLocatedErrors(job, [&] { EnforceRefusals(query); });
}

}  // namespace lockstep
