#include "sql/test_job.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <set>

#include "plan/refusals.h"
#include "sql/compile_job.h"

namespace lockstep {
namespace {

void DescribeTree(const LogicalNode& node, std::vector<std::string>& descriptions) {
  descriptions.push_back(DescribeNode(node));
  for (const LogicalNodePtr& input : node.inputs) DescribeTree(*input, descriptions);
}

}  // namespace

std::string GetTestDeclarations() {
  return "CREATE TABLE bids (ts TIMESTAMP(3), id BIGINT, tag STRING, qty INT, score DOUBLE, "
         "detail ROW<code INT, origin ROW<city STRING, zip INT>>, clock AS PROCTIME(), "
         "WATERMARK FOR ts AS ts - INTERVAL '1' SECOND); "
         "CREATE TABLE asks LIKE bids; "
         "CREATE TABLE plain LIKE bids (EXCLUDING WATERMARKS); "
         "CREATE VIEW tumbled AS SELECT * FROM TUMBLE(TABLE bids, DESCRIPTOR(ts), INTERVAL '10' SECOND); "
         "CREATE VIEW tumbled_asks AS SELECT * FROM TUMBLE(TABLE asks, DESCRIPTOR(ts), INTERVAL '10' SECOND); "
         "CREATE VIEW hopped AS SELECT * FROM HOP(TABLE bids, DESCRIPTOR(ts), INTERVAL '5' SECOND, INTERVAL '10' "
         "SECOND); "
         "CREATE VIEW sessions AS SELECT * FROM SESSION(TABLE bids PARTITION BY tag, DESCRIPTOR(ts), INTERVAL '5' "
         "SECOND); ";
}

LogicalPlan CompileQuery(const std::string& query) {
  return CompileJob(GetTestDeclarations() + "CREATE TABLE results AS\n" + query, {.verifies_passes = true});
}

std::vector<std::string> DescribeQuery(const std::string& query) {
  std::vector<std::string> descriptions;
  DescribeTree(*CompileQuery(query).queries.at(0).root, descriptions);
  return descriptions;
}

std::string ListOperators(const std::string& query) {
  std::vector<std::string> names = DescribeQuery(query);
  for (std::string& name : names) name = name.substr(0, name.find(' '));
  return fmt::to_string(fmt::join(names, " "));
}

void ExpectRefusal(std::string marked_sql, const std::string& expected_text) {
  SCOPED_TRACE(marked_sql.substr(marked_sql.rfind('\n') + 1, 300));
  const size_t offset = marked_sql.find('^');
  ASSERT_NE(offset, std::string::npos);
  marked_sql.erase(offset, 1);
  const std::string prefix = marked_sql.substr(0, offset);
  try {
    for (const Query& query : CompileJob(marked_sql, {.verifies_passes = true}).queries) EnforceRefusals(query);
    ADD_FAILURE() << "the job was accepted";
  } catch (const PlanError& error) {
    EXPECT_THAT(error.what(), testing::HasSubstr(expected_text));
    EXPECT_EQ(error.location().line, std::ranges::count(prefix, '\n') + 1);
    EXPECT_EQ(error.location().column, offset - prefix.rfind('\n'));
  }
}

std::vector<std::string> LoadJobCorpus() {
  const std::filesystem::path root = LOCKSTEP_SOURCE_DIRECTORY;
  std::set<std::filesystem::path> directories = {root / "workloads/vireo"};
  for (const auto& entry : std::filesystem::directory_iterator(root / "tests/cases")) {
    if (entry.is_directory()) directories.insert(entry.path());
  }
  std::vector<std::string> jobs;
  for (const std::filesystem::path& directory : directories) {
    std::ifstream file(directory / "job.sql");
    jobs.emplace_back(std::istreambuf_iterator<char>(file), std::istreambuf_iterator<char>());
  }
  return jobs;
}

}  // namespace lockstep
