# Bug 352: A comparison above a window function fails at a truncated emoji

Found by the second tester of the fixes to SQL and edits. It is the rest of bug 330. Neither 256570b nor 6cdd2df has it.

**How it showed.** A view selects `JSON_VALUE(s, '$.q') AS q`, and a query selects `q = 'why?'` from a window function over it. A record with an unpaired surrogate
fails the job. So it does above UNNEST, also with REGEXP_REPLACE. With the constant `'why'`, the rows are Flink's.

**Promise.** Committed rows equal those of Flink (docs/equality.md).

**Cause.** `MayLoseSurrogates` does not follow a column into the Calc below, where `MarkProjections` then adds `$REQUIRE_NO_SURROGATE`.

**Fix.** `MayLoseSurrogates` follows the same arguments and columns as the marking, into the nodes below. Such an operand stays unmarked and sees `?`, as in 256570b.

**Test.** The case `surrogate_in_function_below_window` failed before.
