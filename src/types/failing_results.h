#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <vector>

#include "common/error.h"
#include "types/batch.h"

// A result is a row that a stateful operator has emitted, or a pair of rows that a join tests. It has no offset, so
// 'scan.skip.records' cannot remove one that fails an expression.
namespace lockstep {

inline constexpr char kSkipFailingResultsKey[] = "lockstep.skip.failing-results";
inline constexpr char kNullEventTimeMessage[] = "the event time of a row in a window aggregate is NULL";

struct SkippedResult {
  Row values;
  Schema schema;
  std::string reason;
};

// A failing CalcNode::checks drops no row: other queries can share its stream, and SQL defines the row's values.
enum class SkipEffect { kDropsRow, kKeepsRow };

// Decides, while it is the innermost scope of its thread, whether a failing result is skipped, and collects those that
// are. Outside any scope none is.
class FailingResultScope {
 public:
  explicit FailingResultScope(bool skips_results);
  FailingResultScope(const FailingResultScope&) = delete;
  FailingResultScope& operator=(const FailingResultScope&) = delete;
  ~FailingResultScope();

  std::vector<SkippedResult> TakeSkippedResults();

  // Returns if the result is skipped. Otherwise throws a JobError with the text of `error` and the way forward.
  static void SkipOrThrow(Row values, Schema schema, const JobError& error, SkipEffect effect = SkipEffect::kDropsRow);

  // Calls `evaluate`, which must have no effect, with each of `results` alone, and SkipOrThrow for each JobError.
  // Returns the indexes of the other rows.
  static std::vector<uint32_t> SkipFailingRows(const Batch& results,
                                               const std::function<void(const Batch& row)>& evaluate,
                                               SkipEffect effect = SkipEffect::kDropsRow);

 private:
  FailingResultScope* outer_scope_;
  bool skips_results_;
  std::vector<SkippedResult> skipped_results_;
};

}  // namespace lockstep
