# Bug 729: with a PRIMARY KEY, a foreign key to the sink's own table fails for a valid row (open)

**Found by** the third tester of the fixes of sinks. The job failed at each resume, with no row written. Release 0.4.0 does the same.

**Cause.** `SplitIntoParts` divides upserts by key, so a child can be in an earlier part than its parent.

**Left to try.** Divide such a table's rows in their staged order. The choice must be recorded with the unit, because a resume must build the same parts. No fix was attempted, for lack of time.

**Test.** `test_foreign_key_finds_an_earlier_row_with_another_key` is expected to fail.
