# Bug 728: an AFTER trigger sees the later rows of its checkpoint (open)

**Found by** the third tester of the fixes of sinks. A trigger that deletes a row's other versions left 0 rows instead of 10. Release 0.4.0 does the same.

**Cause.** The server runs AFTER row triggers at the end of a statement, and `RowWriter` inserts row by row only for rules.

**Left to try.** Use that loop for a table with an AFTER row trigger, also for upserts. It needs TEMPORARY and PL/pgSQL. No fix was attempted, for lack of time.

**Test.** `test_after_trigger_sees_no_later_row` is expected to fail.
