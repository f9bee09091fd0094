#include "types/failing_results.h"

#include <utility>

#include "types/record_error.h"

namespace lockstep {
namespace {

thread_local FailingResultScope* innermost_scope = nullptr;

}  // namespace

FailingResultScope::FailingResultScope(bool skips_results)
    : outer_scope_(std::exchange(innermost_scope, this)), skips_results_(skips_results) {}

FailingResultScope::~FailingResultScope() { innermost_scope = outer_scope_; }

std::vector<SkippedResult> FailingResultScope::TakeSkippedResults() { return std::exchange(skipped_results_, {}); }

void FailingResultScope::SkipOrThrow(Row values, Schema schema, const JobError& error, SkipEffect effect) {
  if (innermost_scope == nullptr || !innermost_scope->skips_results_) {
    // A UNION ALL can mix results with source rows, whose error names their own remedy.
    if (const auto* record_error = dynamic_cast<const RecordError*>(&error)) throw RecordError(*record_error);
    throw JobError(
        "{}. The row comes from an operator's state, so it has no offset. To {} such rows and list them in the audit "
        "trail, add SET '{}' = 'true'",
        error.what(), effect == SkipEffect::kDropsRow ? "drop" : "accept", kSkipFailingResultsKey);
  }
  const std::string prefix = effect == SkipEffect::kKeepsRow ? "not dropped by this check: " : "";
  innermost_scope->skipped_results_.push_back({std::move(values), std::move(schema), prefix + error.what()});
}

std::vector<uint32_t> FailingResultScope::SkipFailingRows(const Batch& results,
                                                          const std::function<void(const Batch& row)>& evaluate,
                                                          SkipEffect effect) {
  Schema schema;
  schema.reserve(results.columns.size());
  for (const ColumnPtr& column : results.columns) schema.push_back({.type = column->type()});
  std::vector<uint32_t> kept_rows;
  for (uint32_t row = 0; row < results.row_count; ++row) {
    try {
      evaluate(TakeRows(results, {&row, 1}));
      kept_rows.push_back(row);
    } catch (const JobError& error) {
      SkipOrThrow(results.GetRow(row), schema, error, effect);
    }
  }
  return kept_rows;
}

}  // namespace lockstep
