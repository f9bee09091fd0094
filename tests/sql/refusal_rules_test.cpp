#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "plan/refusals.h"
#include "sql/compile_job.h"
#include "sql/plan_limits.h"
#include "sql/test_job.h"

namespace lockstep {
namespace {

constexpr const char* kMiniBatch = "'table.exec.mini-batch.enabled' = 'true'; ";

std::string FormatJob(const std::string& statements) {
  return GetTestDeclarations() +
         "CREATE TABLE prices (f FLOAT, amount DECIMAL(18, 2) NOT NULL, rate DECIMAL(4, 2)) LIKE bids; "
         "CREATE TABLE floats (f FLOAT); "
         "CREATE TABLE archive (labels MAP<STRING, INT>) WITH ('connector' = 'filesystem', 'format' = 'avro'); "
         "CREATE VIEW daily AS SELECT window_time AS wt, id, STDDEV_SAMP(amount) AS s FROM "
         "TUMBLE(TABLE prices, DESCRIPTOR(ts), INTERVAL '1' DAY) GROUP BY window_start, window_end, window_time, "
         "id;\n" +
         (statements.starts_with("SELECT") ? "CREATE TABLE results AS " : "") + statements;
}

// Each job can be planned. One with a ^ has a refusal with `expected_text` at that position, and the others have none.
void ExpectVerdicts(const std::string& expected_text, const std::vector<std::string>& jobs) {
  for (std::string job : jobs) {
    const bool is_refused = job.find('^') != std::string::npos;
    if (is_refused) ExpectRefusal(FormatJob(job), expected_text);
    std::erase(job, '^');
    EXPECT_EQ(!DescribeRefusals(CompileJob(FormatJob(job))).empty(), is_refused) << job;
  }
}

TEST(RefusalRules, SampleVarianceOfNotNullDecimal) {
  ExpectVerdicts(
      "TRY_CAST(argument AS DECIMAL",
      {"SELECT s, ROUND(s, 1) AS r, COALESCE(s, 0) AS c, id / NULLIF(s, 0) AS z, s IS NULL AS n FROM daily",
       "SELECT id FROM daily WHERE s IS NOT NULL AND (s < 1 OR s > 3)",
       "SELECT CASE WHEN s > 5 THEN 'high' WHEN s > 1 THEN 'medium' ELSE 'low' END FROM daily",
       "SELECT id FROM daily WHERE (s ^> 1) IS NOT TRUE", "SELECT id FROM daily WHERE s ^> 1 OR s <= 1",
       "SELECT id FROM daily WHERE s ^< 1 OR s = 1 OR s > 1", "SELECT id FROM daily WHERE s ^IS DISTINCT FROM 0",
       "SELECT s ^> 1 FROM daily", "SELECT ^CAST(s AS DOUBLE) FROM daily",
       "SELECT CASE WHEN s ^> 1 THEN 1 WHEN s <= 1 THEN 1 ELSE 0 END FROM daily",
       "SELECT id FROM (SELECT id, CASE WHEN s ^> 1 THEN 1 ELSE 0 END AS flag FROM daily) WHERE flag = 0",
       "SELECT ^COUNT(s) FROM daily GROUP BY TUMBLE(wt, INTERVAL '7' DAY)",
       "SELECT MAX(id) FROM daily WHERE s ^IS NOT NULL GROUP BY TUMBLE(wt, INTERVAL '7' DAY)"});
}

TEST(RefusalRules, CandidateBeyondDecimalPrecision) {
  ExpectVerdicts("the candidate 100 exceeds its operand's type DECIMAL(4, 2)",
                 {"SELECT id FROM prices WHERE rate IN (10, 100, 200)",
                  "SELECT CASE rate WHEN 10 THEN 1 WHEN 100 THEN 2 END AS c, rate IN (10, 99) AS b FROM prices",
                  "SELECT rate ^IN (10, 100) FROM prices", "SELECT id FROM prices WHERE rate ^NOT IN (10, 100)"});
}

TEST(RefusalRules, LongFloatConstant) {
  ExpectVerdicts(
      "to 7 digits",
      {"INSERT INTO floats SELECT 0.12345678 FROM prices", "INSERT INTO floats SELECT 1.0 / 4 FROM prices",
       "INSERT INTO floats SELECT amount / 3 FROM prices", "SELECT CAST(1.0 / 3 AS FLOAT) FROM prices",
       "^INSERT INTO floats SELECT 1.0 / 3 FROM prices",
       "^INSERT INTO floats SELECT amount / 3 FROM prices WHERE amount = 1.00",
       "SELECT ^CAST(c / 3 AS FLOAT) FROM (SELECT 1.0 AS c FROM prices)",
       "SELECT ^CAST(16777215 + 0 AS FLOAT) FROM prices", "SELECT ^CAST('1.2345678' AS FLOAT) * 1E0 FROM prices",
       "SELECT CASE WHEN id > 0 THEN f ELSE 1E0 ^/ 3 END FROM prices",
       "SELECT id FROM prices WHERE f NOT IN (1.0 ^/ 3, 3)"});
  ExpectVerdicts("sign of this constant", {"SELECT ^CAST(CAST('-0.0' AS FLOAT) AS STRING) FROM prices"});
}

TEST(RefusalRules, NumberTextBelowAnotherCast) {
  ExpectVerdicts("write that cast as TRY_CAST",
                 {"SELECT CAST(score AS VARCHAR(4)) AS a, tag || CAST(score AS VARCHAR(4)) AS b FROM bids",
                  "SELECT COALESCE(CAST(score AS VARCHAR(24)), tag) FROM bids",
                  "SELECT CAST(CAST(score AS STRING) AS DECIMAL(10, 2)) FROM bids",
                  "SELECT CAST(TRY_CAST(f AS STRING) AS DOUBLE) FROM prices",
                  "SELECT CASE WHEN id > 0 THEN ^CAST(1E0 / 3 AS VARCHAR(4)) ELSE tag END FROM bids",
                  "SELECT ^CAST(score AS VARCHAR(4)) FROM bids WHERE score * 2 = 2.01",
                  "SELECT CAST(^CAST(score AS VARCHAR(4)) AS STRING) FROM bids",
                  "SELECT ^CAST(text AS DOUBLE) FROM (SELECT CAST(f AS STRING) AS text FROM prices)"});
}

TEST(RefusalRules, OverflowInJoinCondition) {
  const auto format_join = [](const char* marker, const char* operand) {
    return fmt::format(
        "SELECT l.id FROM prices l {}JOIN prices r ON l.id = r.id AND l.ts = r.ts AND ({} IS NULL OR r.rate > 1)",
        marker, operand);
  };
  ExpectVerdicts("NOT NULL DECIMAL that can overflow", {format_join("^", "CAST(l.amount AS DECIMAL(4, 2))"),
                                                        format_join("", "CAST(l.amount AS DECIMAL(20, 2))"),
                                                        format_join("", "TRY_CAST(l.amount AS DECIMAL(4, 2))")});
}

TEST(RefusalRules, ConstantTestOfWindowBound) {
  const auto format_sum = [](const char* column, const char* condition, const char* table = "hopped") {
    return fmt::format("SELECT SUM({}) FILTER (WHERE {}) FROM {} GROUP BY window_start, window_end", column, condition,
                       table);
  };
  ExpectVerdicts(
      "condition on a window bound is constant",
      {format_sum("score", "window_end ^= window_end"), format_sum("score", "window_start ^IS NULL OR id > 0"),
       format_sum("score", "ts >= window_end - INTERVAL '2' SECOND"), format_sum("score", "HOUR(window_end) < 6"),
       format_sum("qty", "window_end = window_end"), format_sum("score", "window_end = window_end", "tumbled")});
}

TEST(RefusalRules, SessionsWithEqualEnds) {
  const auto format_join = [](const char* marker, const char* right, const char* condition) {
    return fmt::format(
        "SELECT l.id FROM sessions l {}JOIN {} r ON l.window_start = r.window_start AND l.window_end = r.window_end "
        "AND {}",
        marker, right, condition);
  };
  const auto format_ranking = [](const char* marker, const char* key, const char* order) {
    return fmt::format(
        "SELECT id FROM sessions QUALIFY {}ROW_NUMBER() OVER (PARTITION BY window_start, window_end, {} ORDER BY {}) = "
        "1",
        marker, key, order);
  };
  const char* totals = "(SELECT tag, window_start, window_end FROM sessions GROUP BY tag, window_start, window_end)";
  const char* others = "(SELECT * FROM SESSION(TABLE asks PARTITION BY tag, DESCRIPTOR(ts), INTERVAL '5' SECOND))";
  ExpectVerdicts("CAST(window_start AS STRING)",
                 {format_join("", totals, "l.tag = r.tag"), format_join("^", others, "l.tag = r.tag"),
                  format_join("^", "sessions", "l.id = r.id"),
                  format_join("", others, "CAST(l.window_start AS STRING) = CAST(r.window_start AS STRING)"),
                  format_ranking("", "tag", "qty"), format_ranking("", "CAST(window_start AS STRING)", "ts"),
                  format_ranking("^", "id", "qty"), format_ranking("^", "id", "ts")});
}

TEST(RefusalRules, EntryOrderOfAvroMap) {
  ExpectVerdicts("MAP from an Avro file",
                 {"SELECT labels, labels['a'] AS a, ARRAY_CONTAINS(MAP_KEYS(labels), 'b') AS b FROM archive",
                  "SELECT k, v FROM archive CROSS JOIN UNNEST(labels) AS e (k, v)",
                  "SELECT MAP_KEYS(labels) FROM archive /*+ OPTIONS('format' = 'json') */",
                  "SELECT k, n FROM archive CROSS JOIN ^UNNEST(labels) WITH ORDINALITY AS e (k, v, n)",
                  "SELECT ^MAP_KEYS(labels) FROM archive", "SELECT 1 FROM archive WHERE ^MAP_VALUES(labels)[1] > 0"});
}

TEST(RefusalRules, MiniBatchOnlyWhereItCanChangeRows) {
  const auto format_job = [](const char* marker, const std::string& query) {
    return fmt::format("SET {}{} CREATE TABLE results AS {}", marker, kMiniBatch, query);
  };
  const std::string count = "SELECT COUNT(*) FROM tumbled GROUP BY window_start, window_end";
  const std::string legacy_window = " GROUP BY TUMBLE(ts, INTERVAL '1' DAY)";
  const std::string first_rows = "(SELECT ts FROM bids QUALIFY ROW_NUMBER() OVER (PARTITION BY id ORDER BY ts) = 1)";
  ExpectVerdicts(
      "remove the setting",
      {format_job("", "SELECT id, window_end FROM hopped"), format_job("^", count),
       format_job("", "SELECT COUNT(*) FROM bids" + legacy_window),
       format_job("^", "SELECT COUNT(*) FROM " + first_rows + legacy_window),
       fmt::format("SET {} RESET 'table.exec.mini-batch.enabled'; CREATE TABLE results AS {}", kMiniBatch, count)});
}

TEST(RefusalRules, SettingsThatChangeExpressions) {
  const std::string insert = "; INSERT INTO floats SELECT f FROM prices";
  ExpectVerdicts("remove the setting", {"SET ^'pipeline.operator-chaining.enabled' = 'false'" + insert,
                                        "SET ^'pipeline.operator-chaining' = 'FALSE'" + insert,
                                        "SET 'pipeline.operator-chaining.enabled' = 'true'" + insert,
                                        "SET ^'table.optimizer.sql2rel.project-merge.enabled' = 'true'" + insert});
}

TEST(RefusalRules, SinkCount) {
  std::string job = "CREATE TABLE source (id INT);\n";
  for (size_t index = 0; index < kMaxSinkCount; ++index)
    job += fmt::format("CREATE TABLE sink{} AS TABLE source;\n", index);
  ExpectVerdicts("limit of 5000 sinks",
                 {job + "INSERT INTO sink0 TABLE source", job + "^INSERT INTO floats TABLE source"});
}

}  // namespace
}  // namespace lockstep
