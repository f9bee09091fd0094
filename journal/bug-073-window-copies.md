# Bug 73: copies of rows for their windows exceeded any memory limit

**Found by** the tester of state and memory, and the tester of the control plane.

**Symptom.** A Top-N over HOP(10 s, 1 h) with a few MiB of state ran out of 4 GiB at a limit of 512 MiB. Deduplication, window joins and filters on a window
column did the same, and nodes that were killed for it took turns.

**Cause.** Epochs and the rows in flight were sized by source rows times the widest row. A window assignment makes 360 rows of each, and all of them wait for the operator.

**Fix.** `DataflowGraph` derives from the plan how many copies of a producer's row reach operators and sinks, and `RowWidth` multiplies by that. It thus sizes epochs,
the bytes in flight and the steps of firing from the first row on. The router measures what the plan cannot know, as for UNNEST. A pipeline without cuts used to take all
buffered rows in each epoch; with expansion it takes one batch, from its partitions in turn. The first script now peaks at 181 MiB.

**Rejected.** Measuring alone: the first epoch, or the first after a filter stops dropping rows, can already take gigabytes. Slicing a batch before the
transform: every slice would still wait in the queue.

**Cost.** The factor applies to all epochs of the job, also those of its other queries. Single runs on a busy machine, of 20,000 rows on 2 threads at a limit of 128 MiB:

| Query over HOP(10 s, 1 h) | Before | After |
|---|---|---|
| Top-N | 1.9 s, 363 MiB | 1.7 s, 67 MiB |
| Deduplication | 3.3 s, 552 MiB | 1.0 s, 65 MiB |
| Window join | 3.7 s, 880 MiB | 1.9 s, 108 MiB |
| Filtered aggregate, over HOP(30 s, 1 d) | 20.6 s, 1,818 MiB | 12.3 s, 69 MiB |

Vireo's plan has no such assignment.

**UNNEST.** Its first epochs preceded the measurement, so with 5,000 elements for each row a job that was capped at 160 MiB ended with `std::bad_alloc`.
A plan with UNNEST now assumes 1 MiB for each source row, and each measurement can halve that. This costs eight more small epochs at the start of an attempt.
Its pipelines without cuts also take one batch in each epoch. That job peaks at 86 MiB.

**Abrupt expansion.** Measurements size only later epochs, so arrays that grew from 2 to 5,000 elements still ended a capped node. Three bounds now hold within an epoch:

| What grew | Bound |
|---|---|
| The result of one transform | `AllocationLimit` counts what its columns allocate, and throws beyond `slice_bytes`. The router repeats the call with a quarter of the rows. |
| The rows that wait for an operator | They spill, on the producer after `computed_bytes` and on a receiver after `received_bytes`. Backpressure cannot bound them, since an operator starts an epoch only with all of its rows. It reads them back in parts, and may spill its state between those, at the previous epoch's watermark. |
| Frames and sink output | The router defers the remaining rows, still unexpanded. It continues once each receiver has sent a receipt and the stager has room. |

Rejected: predicting a transform's size, which needs a rule for each function. Waiting for `SetOutputBlocked` or channel credit, since both can depend on the end of the paused epoch.

Few fuzzed jobs are large enough for these bounds, so the fuzzers also ran on a build with limits of 100, 1 and 0 bytes: 991 native jobs, 196 simulated ones and 500 schedules gave no difference.

The cost is the discarded calls, a pass over the string sizes of rows for sinks and other nodes, and two kinds of frame. No stored format changes.

**Not covered.** A reference subtree expands 2,048 rows at a time inside its operator. A call of an ordered operator ends only between order keys, so it has all rows of one record.
An operator with several inputs of which one is ordered, a relay of the grid and a ring still merge a whole epoch in memory. Dividing their input needs a proof, for each such operator, that it accepts any cut.
The paged heap of bug 89 takes the excess of these. Only the interval join has a test for that.

**Test.** `test_row_expansion.py`. The cases with abrupt expansion ended with `std::bad_alloc` before.
