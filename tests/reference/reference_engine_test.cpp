#include "reference/driver/reference_engine.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <sstream>

#include "connectors/sink_reader.h"
#include "sql/compile_job.h"

namespace lockstep {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr int64_t kStartOf2024 = 1'704'067'200'000;

// Runs a case whose two filled partitions each have one row per second, in windows of 10 seconds.
class StopPositionTest : public testing::Test {
 protected:
  std::vector<std::string> RunUntil(int64_t first_stop_offset, int64_t second_stop_offset, bool ends_at_stop) {
    const std::filesystem::path directory = LOCKSTEP_SOURCE_DIRECTORY "/tests/cases/watermark_overrides";
    std::stringstream sql;
    sql << std::ifstream(directory / "job.sql").rdbuf();
    const LogicalPlan plan = CompileJob(sql.str());
    const JobConnectors connectors = CreateConnectors(plan, directory);

    ReferenceOptions options{.ends_at_stop = ends_at_stop};
    options.inputs[0] = ListTableInput(*connectors.sources.at(0));
    options.inputs[0].stop_positions = {MakePosition(first_stop_offset), MakePosition(second_stop_offset),
                                        kNoStopPosition};
    std::vector<std::string> rows;
    result_ = RunReference(plan, connectors, options, [&](int /*query_index*/, const std::string& staged_bytes) {
      connectors.sinks.at(1)->GetReader().ReadStaged(staged_bytes,
                                                     [&](std::string_view row) { rows.emplace_back(row); });
    });
    return rows;
  }

  ReferenceResult result_;
};

TEST_F(StopPositionTest, StoppedPartitionHoldsTheWatermark) {
  EXPECT_THAT(RunUntil(15, 23, false), ElementsAre(HasSubstr("\"row_count\":20")));
  EXPECT_EQ(result_.input_row_count, 38);
  EXPECT_EQ(result_.queries.at(0).watermark, kStartOf2024 + 14'000);
}

TEST_F(StopPositionTest, EndAtStopFiresEveryWindow) {
  EXPECT_THAT(RunUntil(15, 23, true),
              ElementsAre(HasSubstr("\"row_count\":20"), HasSubstr("\"row_count\":15"), HasSubstr("\"row_count\":3")));
  EXPECT_EQ(result_.queries.at(0).watermark, kMaxWatermark);
}

TEST(DueRowsTest, EachBranchOfAUnionIsJudgedByItsOwnWatermark) {
  const LogicalPlan plan = CompileJob(R"(
      CREATE TABLE bid (ts TIMESTAMP(3), WATERMARK FOR ts AS ts - INTERVAL '8' SECOND)
      WITH ('connector' = 'filesystem', 'path' = 'input/bid', 'format' = 'json');
      CREATE TABLE results (row_count BIGINT) WITH ('connector' = 'blackhole');
      CREATE VIEW counts AS SELECT COUNT(*) FROM TABLE(TUMBLE(TABLE bid, DESCRIPTOR(ts), INTERVAL '1' MINUTE))
      GROUP BY window_start, window_end;
      INSERT INTO results SELECT * FROM counts UNION ALL SELECT * FROM counts;)");
  const JobConnectors connectors = CreateConnectors(plan, LOCKSTEP_SOURCE_DIRECTORY "/tests/simulation/trailing_rows");
  // The second window fires 1 ms after this watermark.
  const ReferenceOptions options{.complete_watermarks = {{0, kStartOf2024 + 119'998}}};
  EXPECT_THAT(RunReference(plan, connectors, options, [](int, const std::string&) {}).queries.at(0).is_complete_row,
              ElementsAre(true, true, false, false, false, false));
}

}  // namespace
}  // namespace lockstep
