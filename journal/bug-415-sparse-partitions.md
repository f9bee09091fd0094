# Bug 415: sparse partitions held a job 150 s behind in watermark order

**Symptom.** A real-time generator with 4,096 partitions, 64 of them with 0.2 records/s, gave an idle node no input for 135 s, and then stayed 150 s behind.

**The first guess,** that a candidate waits for 16 successors, names only what finally freed the job. A candidate was deferred long before, but its partition did not follow the others.
Each fix below was added to the previous ones. The figures are the age of the unread input, in one run each on a loaded machine.

| Cause | Fix | 200,000 events/s | 1,000,000 events/s |
|---|---|---|---|
| | None | 135 to 163 s | |
| A full buffer reads only the partition at the frontier. That is the deferred one, which waits for the least dense one, so each epoch passed one partition. | Also read the partition at the proposed frontier. | No input for 120 s | |
| The generator signalled every waiting reader every 10 ms, and a partition with a signal does not advance. | Signal a reader when its record is due. | 27 to 44 s | |
| Deferred partitions share one watermark, so their rows waited for each other, and each was read in a later epoch. | Read one while it holds at most 64 rows. | | 54 s after 80 s, rising |
| Each further candidate held the cut for 500 ms, in which full buffers let nothing decide it. | Defer it at once if it has no successor. | | 39 s, not catching up |
| A deferred partition waited up to 500 ms for its next read. | Read it at once if it has a signal. | 20 to 39 s | 25 to 37 s |

The rest is Flink's watermark: the longest current gap of the 64 partitions. It moves only when that partition gets a record, so about half of all periods of 2 s
consume nothing. A benchmark that needs steady input must use append order. No threshold, row count or default has changed.

**Topics** have all causes but the generator's, which was the main one. Beside 0.3.0 on a live topic with 4,096 partitions and 100,000 events/s, the job had emitted 16 windows against 4
after 40 s; from 50 s on, both kept pace. Of 121 windows, one counted a record less than 0.3.0 did. Whether a jump is accepted or deferred depends on timing in both versions, and is
recorded as an override; that record was not examined, and two runs of one version were not compared.

## What failed

- Counting a rise of the proposed watermark as progress, so that the next epoch is urgent, gained nothing (38 s against 39 s).
- The first version asked `KeySamples` how many rows lie below the proposed frontier. That class requires a frontier that never decreases, and the proposed one does when a lookahead closes.
  On a topic with a backlog, the stale count then stopped those reads, and the job crawled: 1 window against 120 for 0.3.0. No test and no run of the generator showed it.
  A quota of one batch, renewed when the cut has caught up, replaces the count.

**Tests.** `GeneratorSignalTest` and `SparsePartitionTest` in `tests/simulation/live_input`. The last three fixes have only the measurements above.
