// Forms whose types make Flink compute wrong values are refused, and the nearest right forms are accepted.

#include <gmock/gmock.h>

#include "plan/fingerprint.h"
#include "sql/compile_job.h"

namespace lockstep {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

LogicalPlan CompileInZone(std::string_view query, std::string_view time_zone = "America/New_York") {
  return CompileJob(
      fmt::format("SET 'table.local-time-zone' = '{}'; "
                  "CREATE TABLE t (i INT NOT NULL, n INT, g BIGINT, s STRING NOT NULL, v VARCHAR(3), m DECIMAL(10, 2), "
                  "a ARRAY<INT NOT NULL>, r ROW<x INT NOT NULL>, rs ARRAY<ROW<x INT NOT NULL, y INT>>, wall "
                  "TIMESTAMP(3), ts TIMESTAMP_LTZ(3), "
                  "WATERMARK FOR ts AS ts); "
                  "CREATE TABLE versions (PRIMARY KEY (i) NOT ENFORCED) LIKE t; "
                  "CREATE VIEW w AS SELECT * FROM TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '1' MINUTE); "
                  "CREATE TABLE results AS {}",
                  time_zone, query));
}

struct RefusedForm {
  std::string query;  // With {} for `refused` or `accepted`.
  std::string refused;
  std::string accepted;
  std::string expected_text;
};

void ExpectRefusals(const std::vector<RefusedForm>& forms) {
  for (const RefusedForm& form : forms) {
    SCOPED_TRACE(form.refused);
    const auto compile = [&](const std::string& part) { CompileInZone(fmt::format(fmt::runtime(form.query), part)); };
    EXPECT_THAT([&] { compile(form.refused); }, ThrowsMessage<PlanError>(HasSubstr(form.expected_text)));
    EXPECT_NO_THROW(compile(form.accepted));
  }
}

constexpr const char* kSelect = "SELECT {} FROM t";
constexpr const char* kAggregate = "SELECT {} FROM w GROUP BY window_start, window_end";

TEST(TypeRefusals, NullOfANotNullTypeIsRefusedWhereFlinkLosesIt) {
  ExpectRefusals({
      {kSelect, "a[1]", "COALESCE(a[1], 0)", "the elements are NOT NULL"},
      {kSelect, "a[1] + 0", "a[1] + 1", "the elements are NOT NULL"},
      {kSelect, "CASE WHEN TRUE THEN a[1] END", "CASE WHEN n > 0 THEN a[1] END", "the elements are NOT NULL"},
      {kSelect, "CAST(a[1] AS BIGINT) IS NULL", "CAST(a[1] AS BIGINT)", "the elements are NOT NULL"},
      {kSelect, "n / NULLIF(a[1], 0) IS NULL", "n / NULLIF(CAST(a AS ARRAY<INT>)[1], 0) IS NULL",
       "the elements are NOT NULL"},
      {kSelect, "CASE WHEN n > 0 THEN a[1] * 2 END IS NOT NULL", "NULLIF(n, a[1]) IS NULL",
       "the elements are NOT NULL"},
      {kSelect, "ARRAY[i, 2][3]", "ARRAY[i, 2][2]", "the elements are NOT NULL"},
      {kSelect, "ARRAY[1, 2][3] IS NULL", "ARRAY[1, NULL][3] IS NULL", "the elements are NOT NULL"},
      {kAggregate, "COUNT(a[1])", "COUNT(CAST(a AS ARRAY<INT>)[1])", "the elements are NOT NULL"},
      {kAggregate, "ARRAY_AGG(i)[2]", "ARRAY_AGG(i)[1]", "the elements are NOT NULL"},
      {"SELECT e + 1, c FROM (SELECT {} AS e, COUNT(*) OVER (ORDER BY ts) AS c FROM t)", "a[1]", "a[1] + 1",
       "the elements are NOT NULL"},
      {kSelect, "r.x IS DISTINCT FROM n", "r.x", "the field is NOT NULL"},
      {kSelect, "LPAD(s, i, '*') || 'a'", "LPAD(s, 5, '*') || 'a'", "negative length"},
      {kAggregate, "MAX(RPAD(s, 5, s))", "MAX(RPAD(v, 5, s))", "empty padding"},
      {kAggregate, "CARDINALITY(ARRAY_AGG(i) FILTER (WHERE n > 0))", "ARRAY_AGG(i) FILTER (WHERE n > 0)",
       "ARRAY_AGG is NOT NULL"},
      {kSelect, "VAR_SAMP(SQRT(i)) OVER (ORDER BY ts)", "VAR_SAMP(TRY_CAST(i AS INT)) OVER (ORDER BY ts)",
       "sample variance"},
      {kSelect, "ARRAY_CONCAT(ARRAY[n], ARRAY[g])", "ARRAY_CONCAT(a, ARRAY[g])", "cast it to ARRAY<BIGINT>"},
      {"SELECT i FROM t LEFT JOIN UNNEST({}) AS u (e) ON TRUE WHERE e IS NULL", "a", "CAST(a AS ARRAY<INT>)",
       "LEFT JOIN UNNEST"},
      {"SELECT {} IS NULL FROM t LEFT JOIN UNNEST(rs) AS u ON TRUE", "u.x", "u.y", "LEFT JOIN UNNEST"},
  });
}

TEST(TypeRefusals, LookupThatAlwaysMissesIsRefusedInsideACallThatIsNotConstant) {
  constexpr const char* kFiltered = "SELECT {} FROM t WHERE n = 5";
  constexpr const char* kMessage = "the elements are NOT NULL";
  ExpectRefusals({
      {kFiltered, "g + ARRAY[1, 2][n]", "g + CAST(ARRAY[1, 2] AS ARRAY<INT>)[n]", kMessage},
      {kFiltered, "i + (ARRAY[1, 2][n] + 0)", "i + (ARRAY[1, 2][n] + 1)", kMessage},
      {kFiltered, "COALESCE(ARRAY[1, 2][n], i)", "COALESCE(ARRAY[1, 2][n], 7)", kMessage},
      {kFiltered, "i = ARRAY[1, 2][n]", "g = ARRAY[1, 2][n]", kMessage},
      {kSelect, "g + MAP['a', 1]['z']", "g + MAP['a', 1]['a']", kMessage},
      {"SELECT i FROM (SELECT * FROM t WHERE s = '{}') WHERE g >= MAP['a', 1, 'ab', 2][s]", "z", "a", kMessage},
      {"SELECT i FROM {} g >= ARRAY[1, 2][n]", "(SELECT * FROM t WHERE n = 5) WHERE", "t WHERE n = 5 AND", kMessage},
      {"SELECT i + x FROM (SELECT i, ARRAY[1, 2][{}] AS x FROM t)", "3", "2", kMessage},
      {"SELECT {} FROM (SELECT i, i + ARRAY[1, 2][n] AS x FROM t WHERE n = 5)", "x", "i", kMessage},
  });
}

TEST(TypeRefusals, CastThatFlinkOmitsMustBeExplicit) {
  constexpr const char* kUnnest = "SELECT e FROM t CROSS JOIN UNNEST({}) AS u (e)";
  ExpectRefusals({
      {kSelect, "LEAST(wall, wall, ts)", "COALESCE(wall, ts)", "reads a TIMESTAMP as UTC"},
      {"SELECT LAG(ts, 1, {}) OVER (ORDER BY ts) FROM t", "wall", "CAST(wall AS TIMESTAMP_LTZ(3))", "cast it to"},
      {"SELECT i FROM t WHERE ts < TIMESTAMP '2026-03-02 00:00:00' OR ts {}", "> '2026-03-03 00:00:00'",
       "> TIMESTAMP '2026-03-03 00:00:00'", "cast the constant to TIMESTAMP_LTZ(3)"},
      {"SELECT i FROM (SELECT * FROM t WHERE ts {} TIMESTAMP '2026-03-01 00:00:00.000') WHERE ts < TIMESTAMP "
       "'2026-03-02 00:00:00.000'",
       "<>", ">", "cast the value to TIMESTAMP(3)"},
      {kUnnest, "ARRAY[ts, wall]", "ARRAY[i, g]", "inside UNNEST"},
      {kUnnest, "ARRAY[COALESCE(m, 0.5)]", "ARRAY[1.5, 0.25]", "inside UNNEST"},
  });
  EXPECT_NO_THROW(CompileInZone(
      "SELECT LEAST(wall, ts) FROM t WHERE ts > '2026-03-01 00:00:00' AND ts < TIMESTAMP '2026-03-02 00:00:00'",
      "UTC"));
}

TEST(TypeRefusals, GroupingThatFlinkRunsDifferentlyIsRefused) {
  ExpectRefusals({
      {"SELECT COUNT(*) FROM w GROUP BY window_start, window_end, ROLLUP (v, {})", "CAST(v AS STRING)", "w.v",
       "equals an earlier one"},
      {"SELECT n FROM w GROUP BY window_start, window_end, n HAVING CASE WHEN window_end {} TIMESTAMP '2026-03-01 "
       "00:00:00' THEN MAX(i) > 4 ELSE FALSE END",
       "=", ">", "equates a window bound"},
      {"SELECT COUNT(*) FROM t GROUP BY HOP(ts, INTERVAL '{}' MINUTE, INTERVAL '1' HOUR)", "20", "30", "legacy HOP"},
  });
  EXPECT_NO_THROW(
      CompileInZone("SELECT COUNT(*) FROM t GROUP BY HOP(ts, INTERVAL '1' MINUTE, INTERVAL '1' HOUR)", "Asia/Kolkata"));
}

TEST(TypeRefusals, ConstantThatDependsOnTheOrderOfFlinksRulesIsRefused) {
  ExpectRefusals({
      {"SELECT i FROM t WHERE m >= CAST({} AS FLOAT) AND m > 0.05", "0.1", "0.10000000149011612", "redundant bound"},
      {"SELECT x FROM (SELECT CASE WHEN {} THEN COUNT(*) OVER w ELSE 0 END AS x, COUNT(n) OVER w FROM t WINDOW w AS "
       "(ORDER BY ts))",
       "1 = 0", "n = 0", "no output uses"},
      {"SELECT l.i FROM (SELECT * FROM t WHERE {} IS NULL) l JOIN versions FOR SYSTEM_TIME AS OF l.ts AS p ON l.i = "
       "p.i AND l.n = p.n",
       "n", "g", "is always NULL"},
      {"SELECT x FROM (SELECT i, CAST({} AS FLOAT) AS x FROM t)", "0.123456789", "0.1234568", "to 7 digits"},
      {"SELECT JSON_ARRAY({}(CASE WHEN n = 1 THEN JSON_ARRAY(i) END)) FROM t WHERE n = 1 AND (n = i OR g = 7)", "",
       "CONCAT", "decides a CASE"},
  });
}

TEST(TypeRefusals, MissingElementThatAFilterMakesConstantIsRefusedDespiteTheCastOfTheSink) {
  const auto compile = [](std::string_view key) {
    CompileJob(
        fmt::format("CREATE TABLE t (s STRING); CREATE TABLE results (n BIGINT); "
                    "INSERT INTO results SELECT MAP['a', 1, 'b', 2][s] FROM t WHERE s = '{}'",
                    key));
  };
  EXPECT_THAT([&] { compile("c"); }, ThrowsMessage<PlanError>(HasSubstr("the elements are NOT NULL")));
  EXPECT_NO_THROW(compile("a"));
}

TEST(TypeRefusals, WidenedVersionKeyHasThePlanThatFlinkChecks) {
  const auto compute_fingerprint = [](std::string_view equality) {
    return ComputeFingerprint(
        *CompileInZone(
             fmt::format("SELECT t.i, p.n FROM t LEFT JOIN versions FOR SYSTEM_TIME AS OF t.ts AS p ON t.g {} p.i",
                         equality))
             .queries.at(0)
             .root);
  };
  EXPECT_EQ(compute_fingerprint("="), compute_fingerprint("IS NOT DISTINCT FROM"));
}

}  // namespace
}  // namespace lockstep
