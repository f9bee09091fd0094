// These refused cases still give Flink's rows, which the stored queries of their forms rely on.

#include <absl/strings/str_split.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <sstream>

#include "connectors/sink_reader.h"
#include "reference/driver/reference_engine.h"
#include "sql/compile_job.h"

namespace lockstep {
namespace {

std::string ReadText(const std::filesystem::path& path) {
  return (std::ostringstream() << std::ifstream(path).rdbuf()).str();
}

class StoredQueryTest : public testing::TestWithParam<std::string> {};

TEST_P(StoredQueryTest, GivesTheRecordedRows) {
  const std::filesystem::path directory = LOCKSTEP_SOURCE_DIRECTORY "/tests/refused_cases/" + GetParam();
  const LogicalPlan plan = CompileJob(ReadText(directory / "job.sql"));
  const JobConnectors connectors = CreateConnectors(plan, directory);
  std::map<std::string, std::vector<std::string>> rows_by_sink;
  RunReference(plan, connectors, {}, [&](int query_index, const std::string& staged_bytes) {
    const TableDefinition& sink = *plan.queries[query_index].sink;
    connectors.sinks.at(sink.table_index)->GetReader().ReadStaged(staged_bytes, [&](std::string_view row) {
      rows_by_sink[sink.name].emplace_back(row);
    });
  });
  for (const Query& query : plan.queries) {
    const std::string& name = query.sink->name;
    const std::vector<std::string> expected_rows =
        absl::StrSplit(ReadText(directory / "expected" / (name + ".jsonl")), '\n', absl::SkipEmpty());
    EXPECT_THAT(rows_by_sink[name], testing::UnorderedElementsAreArray(expected_rows)) << name;
  }
}

INSTANTIATE_TEST_SUITE_P(RefusedCases, StoredQueryTest,
                         testing::Values("double_to_varchar_below_other_casts", "expr_in_conversions",
                                         "number_text_constant_by_filter", "number_text_in_computed_column"),
                         [](const auto& info) { return info.param; });

}  // namespace
}  // namespace lockstep
