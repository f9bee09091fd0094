#include "audit/consumed_skips.h"

#include <gtest/gtest.h>

#include "sql/compile_job.h"

namespace lockstep {
namespace {

constexpr char kJobSql[] = R"(
    CREATE TABLE events (k INT) WITH ('connector' = 'filesystem', 'path' = 'input', 'format' = 'json');
    CREATE TABLE copies (k INT) WITH ('connector' = 'blackhole');
    INSERT INTO copies SELECT k FROM events;)";

TEST(ConsumedSkipsTest, SkipsAreUnrecordedOnlyIfAnEarlierReleaseReadTheTableInSeveralPipelines) {
  const PhysicalPlan plan{CompileJob(kJobSql)};
  proto::Manifest manifest;
  manifest.add_tables()->set_skipped_records("events-0:1");
  for (const bool is_ordered : {true, false}) {
    proto::PartitionProgress& progress = *manifest.add_progress();
    progress.set_is_ordered(is_ordered);
    progress.set_row_count(3);
  }
  EXPECT_NE(FindTableWithUnrecordedSkips(plan, manifest, 0), nullptr);

  proto::Manifest later_release = manifest;
  later_release.mutable_progress(0)->set_min_row_watermark(0);
  EXPECT_EQ(FindTableWithUnrecordedSkips(plan, later_release, 0), nullptr);

  proto::Manifest single_pipeline = manifest;
  single_pipeline.mutable_progress()->RemoveLast();
  EXPECT_EQ(FindTableWithUnrecordedSkips(plan, single_pipeline, 0), nullptr);

  manifest.mutable_tables(0)->clear_skipped_records();
  EXPECT_EQ(FindTableWithUnrecordedSkips(plan, manifest, 0), nullptr);
}

}  // namespace
}  // namespace lockstep
