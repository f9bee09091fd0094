# Bug 555: a bare SELECT DISTINCT prints duplicates

Found by the tester of SQL.

**How it showed.** `SELECT DISTINCT MOD(id, 3)` printed 1,000 rows for 3 values.

**Cause.** The reference's GROUP BY emits a row for each input row. Flink omits a row that changes nothing, unless the state has a TTL.

**Fix.** Where the reference writes a changelog for a user, in a bare SELECT or to a sink without a key, it omits those rows too. The checkers keep the repetitions, because a job may publish an unchanged row again
([bug 554](bug-554-signed-zero-updates.md)).

**Limits.** A job that runs with options such as `--nodes` prints a key again in each checkpoint in which it had input. Its table is the same.

**Test.** `test_select_distinct_prints_each_value_once` and `test_an_aggregate_prints_only_its_changes`.
