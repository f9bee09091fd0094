# Bug 704: a successor repeats the records of a finished deduplication over another table

Found by the tester of the fixes of starts and operators. It is the rest of [bug 660](bug-660-moved-union-branch.md).

**How it showed.** A sink had a deduplication over a table that ended at offset 10, and a filter over one that ended at 6. A successor that read only the latter repeated two ids.

**Cause.** The comparison of branches skipped the predecessor's stateful queries, also the stateless branches of their unions.

**Fix.** It includes them, against repetition and omission, since a successor announces no gap. It skips only a query of window results whose sink is gone.

**Cost.** Such a successor needs equal ends first.

**Test.** `test_a_stateful_branch_is_taken_over_only_after_equal_ends`.
