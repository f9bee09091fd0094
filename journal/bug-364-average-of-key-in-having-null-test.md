# Bug 364: A test for NULL in HAVING fails at a wrapped average of a key

Found by the third tester of the fixes. It is a regression of the fix of bug 354, whose entry names it as a cost. 256570b and 6cdd2df give Flink's rows.

**Symptom.** `HAVING CAST(AVG(n) AS DECIMAL(20, 0)) IS NOT NULL` fails the job once the sum of the grouping key `n` wraps, although the test is true for every BIGINT.
So does `MOD(AVG(n), 2) IS NULL`. In the SELECT list both give Flink's rows.

**Promise.** A query gives Flink's rows, and a job continues after an upgrade.

**Cause.** `IsNullOnlyByPropagation` rejects every DECIMAL and MOD, and the agreement check compares the averages instead of the results of the test.

**Fix.** For a test for NULL, the agreement check compares the test's result for the averages with its result for the keys. Cost: the test is evaluated twice.

**Test.** `average_of_key_in_having_null_test` in `tests/cases` failed before.
