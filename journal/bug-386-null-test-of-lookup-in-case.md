# Bug 386: a test for NULL of a lookup inside a CASE differs from Flink without an error

Found by the Flink fuzzer (seed 1799447461172). Release 0.2.0 has it too.

**How it showed.** For a missing key, `n / NULLIF(MAP['a', 1][key], 0) IS NULL` is FALSE in Flink and was TRUE in Lockstep. A filter selected other rows.

**Cause.** Flink overlooks the NULL of a missing NOT NULL element in a test for NULL, which Lockstep refuses. But Flink also moves the test into the results of a CASE, and the refusal did not look there.

**Fix.** `RefuseLookupsInTestedCase` follows the test through arithmetic, casts and CASE. Cost: such a query is refused even if its key is never missing. The refusal names a cast to nullable elements.

**Test.** Two forms in `TypeRefusals.NullOfANotNullTypeIsRefusedWhereFlinkLosesIt`.
