# Bug 366: a DOUBLE that is cast to VARCHAR(n) is truncated where Flink keeps it whole

**Found by** the Flink fuzzer at 619fb460, in 2 of 887 jobs (seeds 1799440045059 and 1799440045712). Release 0.2.0 has it too.

**How it shows.** `INSERT INTO results SELECT 1, CAST(d AS VARCHAR(4))` into the columns `k BIGINT, s STRING` gives `1.005` in Flink and `1.00`
in Lockstep. Without the column `k`, both give `1.00`. They also agree for BIGINT, for DECIMAL, and for `SUBSTRING(CAST(d AS STRING), 1, 4)`.
The first seed has the cast in a branch of a CASE whose type is STRING.

**Cause,** inferred from those nine queries and not from Flink's source: below another cast to STRING, such as the one that a sink or a CASE adds,
Flink's optimizer removes the cast of a DOUBLE to VARCHAR(n). `CastWithLengths` and `OmitBranchCasts` have no such rule.

**Open.** No fix was attempted. It would change plans, so it needs an upgrade step.

**Test.** `tests/open_bug_cases/double_to_varchar_below_sink_cast`.
