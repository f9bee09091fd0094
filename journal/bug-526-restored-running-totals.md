# Bug 526: a savepoint of running totals cannot be restored

**Found by** the tester who followed the billing guides.

**How it showed.** After a lost store, the old sink refused the savepoint and advised a new topic. That was refused with the advice to run a new job, which lacked the expired input and published 20 for a total of 30.

**Cause.** An updating query writes a key only when it changes, so a new destination would have lacked all others.

**Fix.** The operator of a moved sink writes every key again (`Operator::RewriteResults`). It flushes its table into runs, and scans their keys by hash as due work. A snapshot has the scan's position,
so the rewrite continues after a crash, and a stop waits for it. A rescale continues at the least position of the restored shards, which can repeat a key's current row.

| Option | Decision |
|---|---|
| Continue in the old sink, and overwrite its later rows. | Rejected: totals would go back behind a published marker. |
| Emit all keys in the first checkpoint. | Rejected: that epoch would hold the whole table in memory. |
| Due work with a stored position. | Chosen. The gap that every moved sink gets keeps the marker from covering the partial table. |

**Limits.** Expired keys are not written, because the runs may have dropped their last value. The move is still refused after the end of the input, and for a reference operator or a serial stage.

**Cost.** One pass over the state, which is also written to runs once more. The sinks that share the operator must move together ([bug 657](bug-657-move-beside-shared-operator.md)).

**Test.** `test_a_restore_writes_the_whole_tables_to_new_sinks`.
