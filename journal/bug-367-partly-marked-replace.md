# Bug 367: REPLACE misses a surrogate if only one of its strings is marked

Found by the fourth tester of the fixes. It is a regression of the fix of bug 362. 256570b and 6cdd2df give Flink's results for the tested rows.

**Symptom.** `name` is `Ann\ud83d` and `x` is `\ud83d`. `REPLACE(s, REPLACE(name, x, ''), '***')` leaves `hello Ann` unchanged, and Flink gives `hello ***`.
An inner SPLIT_INDEX and a nested replacement string also differ. `REPLACE(COALESCE(CAST(s AS VARCHAR(50)), s), name, '*')` misses the name too. A row without a surrogate is right.

**Promise.** EQ1, and `docs/formats.md`: an unpaired surrogate is kept or becomes `?` as in Flink.

**Cause.** `MarkStringArguments` visits the inner call before the outer one marks that call's first argument, so `x` stays unmarked.
In the COALESCE, `CopiesMarkedColumn` accepts any marked operand, although the selected one has lost its marks in the cast.

**Fix.** The outer call, and the upper Calc, are marked first. The COALESCE was right to accept any operand; the cast was wrong to lose the marks. Flink returns a string that fits
into VARCHAR(n) as it is, so even a plain copy into a VARCHAR(50) column of the sink had `?` for the surrogate. `KeepCastSurrogates` now makes that cast a copy that replaces surrogates only
if it truncates. It is no part of a query's identity. Cost, not timed: in a query without an exchange on JSON, the cast copies its string.

The remainder belongs to bug 64: a cast to CHAR(n) of exactly n characters, and a search string from a regular expression or `JSON_VALUE`, still have `?`.

**Test.** The case `surrogates_in_casts_and_nested_calls`, and `test_replace_matches_a_surrogate_in_computed_arguments` in `tests/integration/job_changes/test_replacement_edge_cases.py`.
