#include <gmock/gmock.h>

#include <cstdlib>

#include "plan/fingerprint.h"
#include "sql/compile_job.h"
#include "sql/test_job.h"

namespace lockstep {
namespace {

using testing::ElementsAre;

std::string ComputeJobFingerprint(const std::string& sql, size_t query_index = 0) {
  return ComputeFingerprint(*CompileJob(sql).queries.at(query_index).root);
}

TEST(Statements, SpellingsOfOneJobGiveOnePlan) {
  const std::string tables = "CREATE TABLE a (x INT); CREATE TABLE b (y INT); ";
  const std::string expected = ComputeJobFingerprint(tables + "INSERT INTO b SELECT x + 1 FROM a;");
  for (const std::string& sql : {
           "\xEF\xBB\xBF-- note\r\n" + tables + "\r\n\r\ninsert into b /* note */ select x+1 from a",
           tables + ";; EXECUTE STATEMENT SET BEGIN INSERT INTO b SELECT x + 1 FROM a; END;",
           tables + "BEGIN STATEMENT SET; INSERT INTO b SELECT x + 1 FROM a; END;",
           tables +
               "INSERT INTO default_catalog.`default_database`.b (y) (SELECT ALL `t`.`x` + 1 AS `select` FROM a AS t)",
           tables +
               "CREATE TEMPORARY VIEW IF NOT EXISTS v (z) COMMENT 'c' AS SELECT x + 1 FROM a; INSERT INTO b TABLE v",
           tables + "INSERT INTO b WITH v AS (SELECT x FROM a), a AS (SELECT x + 1 FROM v) SELECT /*+ "
                    "STATE_TTL('a'='1d') */ * FROM a",
           tables + "INSERT INTO b SELECT /*+ STATE_TTL(a='1d', `c`='2d') */ x + 1 FROM a",
           tables + "DROP TABLE IF EXISTS c; CREATE TABLE IF NOT EXISTS a (z STRING); INSERT INTO b SELECT x + 1 FROM "
                    "((TABLE a))",
       }) {
    EXPECT_EQ(ComputeJobFingerprint(sql), expected) << sql;
  }
}

TEST(Statements, DeclaresEveryType) {
  const LogicalPlan plan = CompileJob(
      "CREATE TABLE a (c0 INTEGER NOT NULL COMMENT 'c', c1 DOUBLE PRECISION, c2 NUMERIC, c3 DEC(5, 2), c4 VARCHAR(9), "
      "c5 VARBINARY, c6 TIME, c7 TIMESTAMP, c8 TIMESTAMP(3) WITH LOCAL TIME ZONE, c9 MAP<STRING, ARRAY<INT NOT NULL>>, "
      "c10 ROW(`a` DATE 'c', b BOOLEAN), c11 SMALLINT ARRAY, CONSTRAINT k PRIMARY KEY (c0) NOT ENFORCED) COMMENT 'c';"
      "INSERT INTO a SELECT * FROM a");
  std::vector<std::string> types;
  for (const Field& column : plan.tables[0]->physical_columns) types.push_back(column.type.ToString());
  EXPECT_THAT(types, ElementsAre("INT", "DOUBLE", "DECIMAL(10, 0)", "DECIMAL(5, 2)", "STRING", "BYTES", "TIME(0)",
                                 "TIMESTAMP(6)", "TIMESTAMP_LTZ(3)", "MAP<STRING, ARRAY<INT>>",
                                 "ROW<a DATE, b BOOLEAN>", "ARRAY<SMALLINT>"));
}

TEST(Statements, StoresAndWritesMetadataAfterPhysicalColumns) {
  const LogicalPlan plan = CompileJob(
      "CREATE TABLE a (ts TIMESTAMP_LTZ(3) METADATA FROM 'timestamp', `offset` BIGINT METADATA VIRTUAL, x INT, "
      "y AS x + 1, WATERMARK FOR ts AS ts); INSERT INTO a SELECT ts, y FROM a");
  const TableDefinition& table = *plan.tables[0];
  ASSERT_EQ(table.metadata_columns.size(), 2);
  EXPECT_EQ(table.metadata_columns[0].key, "timestamp");
  EXPECT_TRUE(table.metadata_columns[1].is_virtual);
  EXPECT_EQ(ToString(*table.watermark), "$1");
  EXPECT_EQ(DescribeNode(*plan.queries[0].root), "Calc [+(x, 1), ts]");
}

TEST(Statements, LikeInheritsAndOverwrites) {
  const LogicalPlan plan = CompileJob(
      "CREATE TABLE a (x INT, y AS x) WITH ('k' = '1', 'l' = '2');"
      "CREATE TABLE b (z INT) WITH ('k' = '3') LIKE a;"
      "CREATE TABLE c WITH ('m' = '4') LIKE b (EXCLUDING ALL); INSERT INTO c SELECT y, z FROM b");
  EXPECT_EQ(plan.tables[1]->options.at("k").value, "3");
  EXPECT_EQ(plan.tables[1]->options.at("l").value, "2");
  EXPECT_EQ(plan.tables[2]->options.size(), 1);
  EXPECT_EQ(plan.tables[2]->physical_columns.size(), 2);
}

TEST(Statements, HintDeclaresASeparateTable) {
  const LogicalPlan plan = CompileJob(
      "CREATE TABLE a (x INT) WITH ('path' = 'p'); INSERT INTO a SELECT x FROM a;"
      "INSERT INTO a SELECT x FROM a /*+ OPTIONS('path' = 'q') */; INSERT INTO a SELECT x FROM a /*+ OPTIONS('path' = "
      "'q') */ t");
  ASSERT_EQ(plan.tables.size(), 2);
  EXPECT_EQ(plan.tables[1]->options.at("path").value, "q");
  EXPECT_NE(ComputeFingerprint(*plan.queries[0].root), ComputeFingerprint(*plan.queries[1].root));
  EXPECT_EQ(ComputeFingerprint(*plan.queries[1].root), ComputeFingerprint(*plan.queries[2].root));
}

TEST(Statements, RedeclaredTableHasAnotherSignature) {
  const std::string half = "CREATE TABLE a (x INT); INSERT INTO a SELECT x FROM a; DROP TABLE a;";
  EXPECT_NE(ComputeJobFingerprint(half + half, 0), ComputeJobFingerprint(half + half, 1));
}

TEST(Statements, FingerprintIgnoresDeclarationsThatStateDoesNotDependOn) {
  const auto compute_fingerprint = [](const std::string& columns, const std::string& other_table = "") {
    return ComputeJobFingerprint(
        other_table + "CREATE TABLE a (" + columns +
        "); CREATE TABLE b AS SELECT SUM(x) AS total "
        "FROM TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '1' MINUTE) GROUP BY window_start, window_end");
  };
  const std::string expected = compute_fingerprint("x INT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts");
  for (const char* columns : {"unused STRING, x INT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts",
                              "x INT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts - INTERVAL '1' SECOND",
                              "x INT, t1 TIMESTAMP(3), t2 TIMESTAMP(3), ts AS COALESCE(t1, t2), WATERMARK FOR ts AS ts",
                              "t1 TIMESTAMP(3), t2 TIMESTAMP(3), ts AS COALESCE(t1, t2), x INT, WATERMARK FOR ts AS ts",
                              "ts TIMESTAMP(3), x INT, WATERMARK FOR ts AS ts",
                              "x INT, t STRING, ts AS CAST(t AS TIMESTAMP(0)), WATERMARK FOR ts AS ts",
                              "x INT, r ROW<u INT, t TIMESTAMP(3)>, ts AS r.t, WATERMARK FOR ts AS ts"}) {
    EXPECT_EQ(compute_fingerprint(columns, "CREATE TABLE other (y INT);"), expected) << columns;
  }
  EXPECT_NE(compute_fingerprint("x BIGINT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts"), expected);
  EXPECT_NE(compute_fingerprint("y INT, x AS y + 1, ts TIMESTAMP(3), WATERMARK FOR ts AS ts"), expected);
}

TEST(Statements, ExpandsEnvironmentVariablesAndUnicodeEscapes) {
  setenv("LOCKSTEP_TEST_VALUE", "${env:X}", /*overwrite=*/1);
  const LogicalPlan plan = CompileJob(
      R"(CREATE TABLE a (x INT) WITH ('k' = 'it''s ${env:LOCKSTEP_TEST_VALUE}!', 'l' = U&'\0009\D83D\DE00\\');)"
      "INSERT INTO a SELECT x FROM a");
  EXPECT_EQ(plan.tables[0]->options.at("k").value, "it's ${env:X}!");
  EXPECT_EQ(plan.tables[0]->options.at("l").value, "\t😀\\");
}

TEST(Statements, KeepsHarmlessSettings) {
  const LogicalPlan plan = CompileJob(
      "SET 'parallelism.default' = '4'; SET table.local-time-zone = Asia/Tokyo; SET 'pipeline.name' = 'x'; RESET "
      "'pipeline.name';"
      "SET 'table.exec.state.ttl' = '1 h'; CREATE TABLE a (x INT); INSERT INTO a SELECT x FROM a");
  EXPECT_EQ(plan.settings.size(), 3);
  EXPECT_EQ(plan.tables[0]->time_zone.name(), "Asia/Tokyo");
}

TEST(Statements, EnforcesNotNullInASink) {
  const std::string job = "CREATE TABLE a (x INT); CREATE TABLE b (y INT NOT NULL); INSERT INTO b SELECT x FROM a";
  EXPECT_EQ(DescribeNode(*CompileJob(job).queries[0].root), "Calc [$ENFORCE_NOT_NULL(y, 'b.y')]");
  EXPECT_EQ(DescribeNode(*CompileJob("SET 'table.exec.sink.not-null-enforcer' = 'DROP';" + job).queries[0].root),
            "Calc [y] where IS NOT NULL(y)");
}

}  // namespace
}  // namespace lockstep
