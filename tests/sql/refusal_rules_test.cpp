#include "sql/refusals/refusal_rules.h"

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

TEST(RefusalRules, JoinWithTtlNeedsACertainUseOfEachColumn) {
  const auto format_join = [](std::string_view output, std::string_view condition, bool is_refused = false) {
    return fmt::format(
        "SELECT /*+ STATE_TTL('a' = '1 h', 'b' = '1 h') */ a.id, {} AS v FROM bids a {}JOIN asks b ON a.id = b.id AND "
        "{}",
        output, is_refused ? "^" : "", condition);
  };
  std::string long_case = "CASE";
  for (int index = 0; index < 40; ++index) long_case += fmt::format(" WHEN b.tag LIKE 'p{}%' THEN {}", index, index);
  ExpectVerdicts(
      "may simplify",
      {format_join("a.qty * b.score", "a.tag <> b.tag"), format_join("COALESCE(a.tag, b.tag, 'none')", "TRUE"),
       format_join("CASE WHEN a.qty < 10 THEN a.tag WHEN a.qty < 100 THEN b.tag ELSE 'high' END", "a.qty > 5"),
       format_join(long_case + " ELSE a.qty END", "REGEXP(b.tag, 'p.') AND MOD(a.qty, 123) = 0"),
       format_join("JSON_VALUE(a.tag, '$.name') = UPPER(b.tag)", "a.qty BETWEEN b.qty - 1 AND b.qty + 1"),
       format_join("IF(a.score > 0, a.qty, b.qty)", "(a.tag = 'x' OR b.tag = 'y') AND a.qty > b.id"),
       format_join("a.tag", "((a.tag = 'x' AND b.qty = 1) OR (a.tag = 'y' AND b.qty = 2))"),
       format_join("CASE WHEN a.qty > 0 THEN a.id ELSE a.id END", "TRUE", true),
       format_join("CASE WHEN a.qty > 3 THEN a.qty ELSE b.qty END", "a.qty > 5", true),
       format_join("COALESCE(a.id, b.qty)", "TRUE", true), format_join("ARRAY[a.qty, b.qty][1]", "TRUE", true),
       format_join("b.qty", "((a.qty > 0 AND a.id > b.qty) OR (a.qty > 0 AND b.qty = 1))", true)});
  ExpectVerdicts("only constant columns",
                 {format_join("b.qty", "a.id = 1", true), format_join("a.qty + b.qty", "a.id = 1")});
}

TEST(RefusalRules, UnusedRowNumber) {
  const std::string view = "(SELECT *, ^ROW_NUMBER() OVER (PARTITION BY id ORDER BY ts) AS r FROM bids)";
  std::string accepted_view = view;
  std::erase(accepted_view, '^');
  ExpectVerdicts("no output depends on this ROW_NUMBER",
                 {"SELECT id FROM " + accepted_view, "SELECT id, r + 1 FROM " + accepted_view + " WHERE qty > 1",
                  "SELECT id FROM (SELECT id, qty FROM " + accepted_view + ") WHERE qty > 1",
                  "SELECT COUNT(*) FROM " + accepted_view + " GROUP BY TUMBLE(ts, INTERVAL '1' DAY)",
                  "SELECT id FROM " + view + " WHERE qty > 1", "SELECT id, r IS NULL FROM " + view,
                  "SELECT a.id FROM " + view + " a JOIN asks b ON a.id = b.id",
                  "SELECT id FROM (SELECT id, r FROM " + view + " UNION ALL SELECT id, id FROM asks)"});
  ExpectVerdicts(
      "no output depends on this aggregate with OVER",
      {"SELECT id FROM (SELECT id, COUNT(*) OVER (ORDER BY ts) AS n FROM bids)",
       "SELECT n IS NULL FROM (SELECT ^COUNT(*) OVER (ORDER BY ts) AS n FROM bids)",
       "SELECT id FROM (SELECT id, ^COUNT(*) OVER (ORDER BY ts) AS n FROM bids UNION ALL SELECT id, id FROM asks)"});
}

TEST(RefusalRules, UnusedOuterJoin) {
  const auto format_join = [](std::string_view outputs, std::string_view join, std::string_view keys,
                              std::string_view rest = "") {
    return fmt::format(
        "SELECT {} FROM tumbled a {} (SELECT {}, window_start AS s, window_end AS e, COUNT(*) AS n FROM tumbled_asks "
        "GROUP BY {}, "
        "window_start, window_end) b ON a.id = b.id AND a.window_start = s AND a.window_end = e {}",
        outputs, join, keys, keys, rest);
  };
  const std::string grouping = "GROUP BY a.window_start, a.window_end";
  ExpectVerdicts(
      "no output depends on the right input",
      {format_join("a.id, n", "LEFT JOIN", "id"), format_join("a.id", "LEFT JOIN", "id", "WHERE n IS NULL"),
       format_join("a.id", "LEFT JOIN", "id, tag"), format_join("a.id", "JOIN", "id"),
       format_join("COUNT(a.qty)", "LEFT JOIN", "id, tag", grouping),
       format_join("a.id", "^LEFT JOIN", "id", "AND n > a.qty"), format_join("n > 1 OR TRUE", "^LEFT JOIN", "id"),
       format_join("COUNT(DISTINCT a.qty)", "^LEFT JOIN", "id, tag", grouping)});
}

TEST(RefusalRules, ImplicitTimeAttribute) {
  const auto format_join = [](std::string_view time, std::string_view join, std::string_view condition) {
    return fmt::format("SELECT a.id FROM (SELECT id, {} AS t FROM bids WINDOW w AS (ORDER BY ts)) a {} asks b ON {}",
                       time, join, condition);
  };
  const std::string interval = "b.ts BETWEEN t AND t + INTERVAL '1' HOUR";
  ExpectVerdicts(
      "CAST the result of that function",
      {format_join("LAG(ts) OVER w", "JOIN", "b.ts > t"),
       format_join("CAST(MIN(ts) OVER w AS TIMESTAMP(3))", "JOIN", interval),
       format_join("CAST(LAG(ts, 1, ts) OVER w AS TIMESTAMP(3))", "JOIN", interval),
       format_join("COALESCE(LAG(ts) OVER w, ts)", "JOIN", interval),
       format_join("LAG(ts, 1, ts) OVER w", "^JOIN", interval), format_join("MAX(ts) OVER w", "^JOIN", "b.ts = t"),
       format_join("LAG(ts, 1, TIMESTAMP '2020-01-01 00:00:00') OVER w", "^JOIN", interval),
       format_join("FIRST_VALUE(ts) OVER w", "^JOIN", interval)});
}

TEST(RefusalRules, RemovableConditionOnWindowBound) {
  const std::string grouping = " GROUP BY id, window_start, window_end";
  ExpectVerdicts(
      "may make no difference",
      {"SELECT LISTAGG(tag) FROM hopped WHERE HOUR(window_start) = 9 OR qty > 1" + grouping,
       "SELECT COUNT(*) FROM hopped WHERE qty > 1 OR (qty > 1 AND window_end > ts)" + grouping,
       "SELECT LISTAGG(tag) FROM hopped WHERE qty > 1 OR (qty > 1 AND window_end > ts) ^" + grouping.substr(1)});
}

// The first text of a pair gives the plan that an earlier release has stored for the second.
TEST(RefusalRules, StoredPlanWithACorrectedExpression) {
  const auto is_refused = [](const std::string& query, std::string_view stored_text, std::string_view text) {
    const auto compile = [&](std::string_view part) {
      return CompileJob(FormatJob(fmt::format(fmt::runtime(query), part))).queries.at(0);
    };
    return !FindReplacedOperators(compile(stored_text), compile(text)).empty();
  };
  const std::string aliases = "SELECT p FROM (SELECT qty AS p, qty AS q FROM bids WHERE id > 0) WHERE {}";
  EXPECT_TRUE(is_refused(aliases, "TRUE", "p = q"));
  EXPECT_FALSE(is_refused(aliases, "p = q", "p = q"));
  EXPECT_FALSE(is_refused(aliases, "p > 1", "1 < p"));
  const std::string united =
      "CREATE TABLE codes (tag VARCHAR(3)); CREATE TABLE results AS "
      "SELECT tag FROM (SELECT tag FROM bids UNION ALL SELECT tag FROM codes) WHERE {}(tag AS VARCHAR(3)) = 'abc'";
  EXPECT_TRUE(is_refused(united, "TRY_CAST", "CAST"));
  EXPECT_FALSE(is_refused(united, "CAST", "CAST"));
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
