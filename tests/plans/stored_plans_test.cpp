// The plans that an earlier commit has encoded still decode to the same queries and tables. See README.md.

#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <set>

#include "formats/compression.h"
#include "plan/fingerprint.h"
#include "plan/plan_encoding.h"
#include "plans/project_file.h"
#include "sql/compile_job.h"

namespace lockstep {
namespace {

constexpr const char* kRecordingPath = "tests/plans/stored-plans-1.zst";

// Adds what no fingerprint covers.
void DescribeNodes(const LogicalNode& node, FingerprintBuilder& builder) {
  builder.Add(node.location.line, node.location.column);
  for (const Field& field : node.schema) builder.Add(field.name, field.type, field.is_not_null);
  if (const auto* calc = std::get_if<CalcNode>(&node.operation)) {
    for (const ExpressionPtr& check : calc->checks) builder.Add(ComputeFingerprint(*check));
    for (const ExpressionPtr& value : calc->projections)
      builder.Add(value->is_serialized, value->is_not_null, value->is_if, value->node_count,
                  value->original_literal != nullptr);
  }
  for (const LogicalNodePtr& input : node.inputs) DescribeNodes(*input, builder);
}

// The recording contains this text, so it must not change.
std::string DescribePlan(const LogicalPlan& plan) {
  std::string text = fmt::format("windows {} {}\n", plan.window_end_bounds.after, plan.window_end_bounds.until);
  for (const auto& [key, setting] : plan.settings) text += fmt::format("setting {} {}\n", key, setting.value);
  for (const TablePtr& table : plan.tables) {
    FingerprintBuilder members(table->source_digest);
    for (const Field& field : table->physical_columns) members.Add(field.name, field.type, field.is_not_null);
    for (const MetadataColumn& column : table->metadata_columns)
      members.Add(column.name, column.key, column.type, column.is_virtual);
    for (const auto& [key, option] : table->options) members.Add(key, option.value);
    text += fmt::format("table {} {} {} {} {} {} {} {}\n", table->table_index, table->declaration_index, table->name,
                        table->declared_name, table->hint_suffix, table->time_zone.name(),
                        ComputeWatermarkFingerprint(*table), members.Finish());
  }
  for (const Query& query : plan.queries) {
    FingerprintBuilder members(query.source_digest);
    DescribeNodes(*query.root, members.Add(query.ordered_key_columns));
    text += fmt::format("query {} {} {} {}\n", query.sink->name, ComputeFingerprint(*query.root),
                        ComputeFingerprint(*query.unfiltered_root), members.Finish());
  }
  return text;
}

TEST(StoredPlansTest, RecordedPlansKeepTheirMeaning) {
  std::string bytes;
  AppendDecompressed(Codec::kZstd, ReadProjectFile(kRecordingPath), INT32_MAX, bytes);
  int plan_count = 0;
  for (ByteReader reader(bytes); !reader.remaining().empty(); ++plan_count) {
    SCOPED_TRACE(reader.ReadString());
    const LogicalPlan plan = DecodePlan(reader.ReadString());
    const std::string_view expected_description = reader.ReadString();
    EXPECT_EQ(DescribePlan(plan), expected_description);
    EXPECT_EQ(DescribePlan(DecodePlan(EncodePlan(plan))), expected_description);

    // With another digest, an admission would replace the stored plan of an unchanged query.
    const LogicalPlan compiled_plan = CompileJob(reader.ReadString());
    EXPECT_TRUE(
        std::ranges::equal(plan.queries, compiled_plan.queries, {}, &Query::source_digest, &Query::source_digest));
  }
  EXPECT_GT(plan_count, 300);
}

TEST(StoredPlansTest, AbsentMembersGetTheirDefaults) {
  // The version, and a plan with one member: a list of one table, which is object 1 and has only its name.
  const LogicalPlan plan = DecodePlan("\1\1\1\1\1\4bids");
  ASSERT_EQ(plan.tables.size(), 1);
  EXPECT_EQ(plan.tables[0]->name, "bids");
  EXPECT_EQ(plan.tables[0]->declaration_index, -1);
  EXPECT_EQ(plan.window_end_bounds, WindowEndBounds{});
}

TEST(StoredPlansTest, RefusesUnknownMembersAndVersions) {
  EXPECT_THROW(DecodePlan("\1\x7f"), PlanError);
  EXPECT_THROW(DecodePlan("\x7f"), PlanError);
}

TEST(StoredPlansTest, DISABLED_RecordPlans) {
  std::set<std::filesystem::path> paths;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(LOCKSTEP_SOURCE_DIRECTORY "/tests/cases")) {
    if (entry.path().extension() == ".sql") paths.insert(entry.path().lexically_relative(LOCKSTEP_SOURCE_DIRECTORY));
  }
  std::string bytes;
  ByteWriter writer(bytes);
  for (const std::filesystem::path& path : paths) {
    LogicalPlan plan;
    try {
      plan = CompileJob(ReadProjectFile(path));
    } catch (const PlanError&) {
      continue;  // The case records a refusal.
    }
    for (const std::string& text : {path.string(), EncodePlan(plan), DescribePlan(plan), plan.sql})
      writer.WriteString(text);
  }
  std::ofstream("stored-plans.zst") << Compress(Codec::kZstd, bytes);
}

}  // namespace
}  // namespace lockstep
