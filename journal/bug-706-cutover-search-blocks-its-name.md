# Bug 706: a cutover's search outlasts `submit`, and cannot be cancelled

Found by the tester of the fixes of starts and operators.

**How it showed.** Under a consumer quota, `submit` timed out. Its repetition, `stop` and `delete` were refused, and the job later started by itself.

**Cause and fix.** The admission read the whole topic. That search is replaced by one with a deadline; see [bug 705](bug-705-old-records-time-out-edit.md).

**Test.** The case `stall` of `test_old_records_cannot_block_the_search_for_outliers`.
