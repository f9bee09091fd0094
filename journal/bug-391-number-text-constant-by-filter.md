# Bug 391: the cast of a number is removed although a filter makes it constant

Found by the tester of the fixes to casts. The fix of bug 366 introduced it; release 0.2.0 is right.

**How it showed.** Below a sink's cast, `CAST(d AS VARCHAR(4)) ... WHERE d = 1.0051` is `1.00` in Flink and `1.0051` in Lockstep.
`CAST(f_text AS DOUBLE) ... WHERE f_text IN ('0.1')` is `0.1` in Flink and `0.10000000149011612` in Lockstep. With a filter on another column, they agree.

**Cause,** from reading the code: `ColumnDeriver` clears `is_number_text` only for `=` between the text and a literal, not for IN with one literal or an equality on the number.

**Test.** `tests/open_bug_cases/number_text_constant_by_filter`.
