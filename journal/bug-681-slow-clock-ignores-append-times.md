# Bugs 681, 692 and 697: the nodes' clocks changed the rows of a `LogAppendTime` topic

681 was a lead from reading, which the tester of the core and the simulator reproduced. The same runs of the simulator found 692, and that tester 697.

**Invariant.** With `LogAppendTime`, the log is the clock. An error of all nodes' clocks changes no row.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 681 | A node 20 s behind was killed for 12 s, and a deduplication with a TTL gave 159 of 300 rows. | The brokers' timestamps were ignored as in the future, so the backlog became one step. | Only one that is over a day ahead is ignored (`GetMaxTimestampLeadMs`). |
| 692 | With all nodes 5 s ahead, 25 of 150 schedules of `simulate --kind timing` had other rows than the model. | The records before an attempt's first read were dated back by the age of their timestamps, so steps ended before the append delay had passed. | That rule is deleted. A record counts as readable when the attempt has seen its offset. |
| 697 | With a node 20 s ahead, a commit raised the punctual records of other partitions: 59 of 249 rows differed. | A marker's time was dated back likewise, and the other bound was the high watermark, which includes open transactions. | That rule is deleted too, and the reader's own time, which is that of the last stable offset, comes first. |

**A failed attempt.** The first fix of 681 believed a broker's timestamp up to the store's time. It passed the real test, but only because that shifts a process's clock and not the file system's. A single machine has one clock
for both: with the simulated store as slow as the nodes, the run ended at its limit of failures, with 3 passes.

Rejected on paper: ignoring a broker's timestamp that jumps against the monotonic clock. A restart cannot observe the jump, so it would only move the effect to the next crash.

**Cost.** A broker's clock that jumps ahead by under a day now moves the TTL clock, and so expires state that much early once, as it always did in a later backfill.
Beside a quiet partition, the first steps of an attempt end up to one append delay later, 1 s by default.

**Tests.** `test_node_whose_clock_is_behind_follows_append_times`, and `simulation_timing_clock_error_*`. With errors of -1 h, -5 s, +5 s and +1 h on all nodes and the store, 150 of 150 schedules pass.
The simulated topic now counts the records of an open transaction as unread, as Kafka does. With the high watermark's time, 5 of 300 schedules then fail.
