# Bug 330: A comparison with a constant that has a `?` fails the job at a truncated emoji

Found by the tester of the SQL fixes. It is a regression of bbdcc7f7, a fix of bug 64; commit 6cdd2df gives Flink's rows.

**How it showed.** In a stateless query, `JSON_VALUE(body, '$.q') = 'why?'` fails the job for the value `nice \ud83d`, which cannot equal the constant. So do
REGEXP_REPLACE and REGEXP_EXTRACT. With the constant `'why'`, the job finishes.

**Promise.** Input as users really produce it gives Flink's rows, and a job continues after an upgrade.

**Cause.** `MarkComparedColumns` calls `ReferToMarkedColumns`, which wraps each function of `LosesSurrogates` in `$REQUIRE_NO_SURROGATE`, as for a value that
reaches the sink.

**Fix.** An operand with such a function is no longer marked, so it sees `?` as before.

**Test.** The case `surrogate_in_compared_function` failed before.
