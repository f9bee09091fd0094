# Bug 712: a column that is added to a union over two tables is refused as an exchange

Found by the tester of the fixes of starts and operators. The fix of [bug 660](bug-660-moved-union-branch.md) caused it.

**How it showed.** A new last column was `0` in one branch and `id` in the other, which had the opposite values in an existing column.

**Cause.** The branches' expressions were compared as sets, without their sink columns.

**Fix.** They are compared by sink column: by name, or by index for a renamed one. An exchange between branches with different filters stays refused, since their overlap cannot be decided.

**Cost.** None.

**Test.** `test_only_an_existing_sink_column_can_be_taken_over`.
