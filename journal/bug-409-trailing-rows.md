# Bug 409: an outer interval join writes punctual rows behind the marker

**Cause.** A marker was the query's output watermark, and promised the rows that were "due", which nothing defined. Flink's interval join keeps an unmatched row until the timer of
its key's first cached row, while its output watermark moves on. Even in order it is off by one: a row of time t is padded only when the output watermark exceeds t.
The simulator compared only checkpoint ids, so it could see neither.

**The promise** is now in event time (`docs/completeness.md`). The invariant: a marker's `watermark` is below the event time of every unpublished row of punctual records.

**Options.**

| Option | Result |
|---|---|
| Subtract a constant, such as the watermark delay | Wrong. The row that set the timer can be ahead of the join's watermark by any time, when another partition or the other table lags. |
| Pad the row at its own expiry | Changes rows: a late record can still match it, and a later window drops it in Flink. |
| Hold back the join's output watermark | Delays every window after the join, without end after a far-future record. |
| Lower `query_watermarks` | Changes of a job and `verify` use those as upper bounds too. |
| Ask every operator for its oldest held row | About ten implementations. A temporal join also holds late records, so a steady stream of those would stop the marker. |
| A separate bound from the joins, applied by the leader | Chosen. |

Each instance of an outer join reports its oldest unmatched row at a checkpoint (`MarkerBound`). The native cache keeps a lower bound for each block, and scans only the blocks that the
watermark has reached. A spilled fragment keeps the bound that it had when it was spilled. An operator that can buffer a trailing row reports only its watermark, and the leader applies a bound once the
query's watermark has passed that. Jobs without an outer interval join do none of this. The cost for jobs with one was not measured.

A first draft took the bound from the watermark of the join's core. A shard without rows or timers never raises that, which would have stopped the marker.

**Checks.** The join asserts that its bound never decreases. The simulator records the visible rows before each marker, and takes each row's event time from a batch evaluation over
the punctual records, which uses no output watermark. `test_marker_promises.py` has the case on real sinks, through kills.

| Part removed | Failures in 400 schedules of `tests/simulation/trailing_rows` |
|---|---|
| None | 0 (also in 2,000) |
| The whole limit | 159 |
| The reference join's bound | 17 |
| The wait for buffering operators | 15 |
| The bound of a spilled fragment | 11 |
| The reach of a second join | 5 |
| The resolver's bound | 3 |

Without the limit, 1,500 schedules of `tests/cases` all passed, so the bug needed cases of its own. It is a planted bug on those.
Those cases are also too small for many checkpoints to fall within a firing. With a reference operator that reports its input watermark, the marker check failed in none of
1,500 of their schedules (6 had wrong rows), and in 2 of 100 of `every_operator`, which was added for that reason.
