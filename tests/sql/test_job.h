#pragma once

#include <string>
#include <vector>

#include "plan/logical_plan.h"

namespace lockstep {

// Declares, on one line, the tables bids and asks (ts, id, tag, qty, score, detail), the table plain without a
// watermark, and the views tumbled, hopped and sessions over bids and tumbled_asks over asks.
std::string GetTestDeclarations();

// Compiles a job that writes `query` to a table of the same columns. The query is on line 2.
LogicalPlan CompileQuery(const std::string& query);

// Returns the description of each node of `query`, parents first.
std::vector<std::string> DescribeQuery(const std::string& query);

// Returns the first word of each of those descriptions, separated by spaces.
std::string ListOperators(const std::string& query);

// Expects CompileJob to refuse `marked_sql` at the position of its ^, which is removed, with `expected_text`.
void ExpectRefusal(std::string marked_sql, const std::string& expected_text);

// Returns the text of every recorded case and of the Vireo workload.
std::vector<std::string> LoadJobCorpus();

}  // namespace lockstep
