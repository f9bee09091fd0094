# Bug 391: the cast of a number is removed although a filter makes it constant

Found by the tester of the fixes to casts. The fix of bug 366 introduced it; release 0.2.0 is right.

**How it showed.** Below a sink's cast, `CAST(d AS VARCHAR(4)) ... WHERE d = 1.0051` is `1.00` in Flink and `1.0051` in Lockstep.
`CAST(f_text AS DOUBLE) ... WHERE f_text IN ('0.1')` is `0.1` in Flink and `0.10000000149011612` in Lockstep. With a filter on another column, they agree.

**Cause,** from reading the code: `ColumnDeriver` clears `is_number_text` only for `=` between the text and a literal, not for IN with one literal or an equality on the number.

**Fix.** `UnmarkConstantCasts` keeps the inner cast, as 0.2.0 does, wherever a condition or a projection may make it constant. The estimate errs towards keeping:
an equality on a function of the number counts too, although Flink then removes the cast. That remainder belongs to bug 366.

**Failed attempt.** Counting a string literal as a constant column broke `CAST(d AS VARCHAR(4)) ... UNION ALL SELECT 'total'`.

**Test.** The case `number_text_constant_by_filter`.
