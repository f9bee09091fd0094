# Bug 707: retention during the search for outliers refuses a cutover

Found by the tester of the fixes of starts and operators.

**How it showed.** The broker deleted old records that the search had listed, and the job was refused because an offset was out of range.

**Cause.** The search listed the retained ranges once, and took the reader's error for unreadable input.

**Fix.** Each scan of the search, also near the start, lists the ranges again after that error and repeats its block, if the log's start has passed the block's. The result is that of a search that began later.

**Cost.** None.

**Test.** The case `retention` of `test_old_records_cannot_block_the_search_for_outliers`.
