# Bug 354: The average of a key keeps its wrapped value inside IS NULL

Found by the second tester of the fixes to SQL and edits. It is the rest of bug 307. Both 256570b and 6cdd2df have it.

**How it showed.** With two rows of the key `n` = 2^62 + 1 under HAVING, `AVG(n)` is the key, but `NULLIF(AVG(n), n) IS NULL` is FALSE. Flink gives TRUE.

**Promise.** Committed rows equal those of Flink (docs/equality.md).

**Cause.** `ReplaceAverages` skips the whole operand of a test for NULL, although NULLIF or CASE can make the result depend on the average's value.

**Fix.** The operand is skipped only if its NULLs depend on no value. Cost: where Flink's choice is unknown or state follows, a wrapped sum in any other operand fails
the job, as it does outside a test for NULL.

**Test.** The case `average_of_key_in_null_test` failed before.
