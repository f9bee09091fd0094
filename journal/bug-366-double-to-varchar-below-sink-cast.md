# Bug 366: a DOUBLE that is cast to VARCHAR(n) is truncated where Flink keeps it whole

**Found by** the Flink fuzzer at 619fb460, in 2 of 887 jobs (seeds 1799440045059 and 1799440045712). Release 0.2.0 has it too.

**How it shows.** `INSERT INTO results SELECT 1, CAST(d AS VARCHAR(4))` into the columns `k BIGINT, s STRING` gives `1.005` in Flink and `1.00`
in Lockstep. Without the column `k`, both give `1.00`. They also agree for BIGINT, for DECIMAL, and for `SUBSTRING(CAST(d AS STRING), 1, 4)`.
The first seed has the cast in a branch of a CASE whose type is STRING.

**Cause.** Calcite's `RexSimplify.simplifyCast` removes a lossless cast below another cast. `RexUtil.isLosslessCast` adds the scale to a number's length, and a FLOAT or
DOUBLE has no scale, so Flink takes its cast to any length for lossless. The outer cast can also be to a number: `CAST(CAST(f AS STRING) AS DOUBLE)` is
`0.10000000149011612` in Flink, and was `0.1`. The padding of a CHAR is removed only below another CHAR. CASE, `=`, `<>`, NULLIF, ARRAY, MAP, a union and a sink add such casts.
IF, IFNULL, IN, `<`, TRY_CAST and a COALESCE of a nullable value do not.

**Fix.** `TypeConstraints::is_number_text` follows the inner cast as far as Flink merges projections. The binder marks each outer cast, and `MergePendingCasts` removes the
inner one once both are in one expression. The marks are in no fingerprint. Cost: a query with such a pair of casts has another plan.

**Failed attempts.** Merging in the binder refused `SELECT CAST(x AS STRING) ... GROUP BY x`, since the key no longer matched. A column that a filter equates with a literal must lose
its mark, because Flink replaces it first.

**Still open.** The inner cast of a computed constant, which the binder has folded, one in all branches of a CASE, a key of GROUP BY that HAVING equates with a longer string, and one below a TRY_CAST from STRING to STRING. Casts of exact numbers keep their plans: `CAST(CAST(n AS STRING) AS TINYINT)`
fails the job where Flink wraps around.

**Test.** The cases `double_to_varchar_below_sink_cast` and `double_to_varchar_below_other_casts` failed before. `double_to_varchar_in_simplified_case` in `tests/open_bug_cases` shows the rest.

**Closed by a refusal.** The remaining forms are refused in new and edited queries, and their cases are in `tests/refused_cases`. See [refusals-as-findings.md](refusals-as-findings.md).

**Exact numbers.** `CAST(CAST(n AS STRING) AS TINYINT)` now wraps around, and a DECIMAL that overflows is NULL, also through a view or a VARCHAR that holds every digit. Removing the inner cast would
rename the state above it, so the outer cast only gets another kernel (`BindFromNumberText`), which differs where the job used to fail. Flink keeps both casts for BOOLEAN and TRY_CAST. The cases
`number_text_to_*` failed before.

**Stored queries** are now refused too: see [stored-refused-queries.md](stored-refused-queries.md).
