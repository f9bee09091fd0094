# Bug 666: the loop over a sink's rows fails

**Found by** the second tester of the fixes of sinks. It was a regression of the fix of bug 631, and is in no release. A sink into a view failed if a column was named `found`, or if the user could not use PL/pgSQL.

**Cause.** Every view got the PL/pgSQL loop that only rules need, and there `FOUND` is a variable.

**Fix.** A database without INSERT rules gets one plain INSERT for each part. The loop resolves a conflict in favour of the column. Following a view to the rules of its own tables was not built.

**Cost.** One more query for each part of such a sink.

**Test.** `test_view_receives_all_rows`.
