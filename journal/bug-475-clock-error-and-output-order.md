# Bugs 475 and 476: wrong wall clocks and the order of output

**Symptom.** The simulator found it. Seed 66 of `simulation_stateless_copy` had 6,026 ms of disorder in an output partition, against a bound of 1,000. It had passed until changes to the transport altered the schedule.

**Cause.** Two nodes remained, and a fault moved the wall clock of one ahead. The median of two clocks is the greater. A quiet partition's frontier was the wall time of its last confirmation,
so every row's key for the cut became its arrival time. The backlog of a partition that was unreachable for 6 s then had one key, and preceded the rows that had waited for it.

**Invariant.** No frontier is more than 1 ms ahead of the table's greatest clock plus the monotonic time since (`InputClock`). The wall clock only lowers that bound.

| Option | Decision |
|---|---|
| The lesser of two clocks | Rejected: a clock that is behind then makes valid timestamps look as if from the future. |
| Assert the bound unless the median clock is ahead | Built, and reverted. It also exempted live rows for the rest of a run, and consumers can lose these rows, so the system was wrong. |
| The frontier is the table's clock at the confirmation | Rejected on paper. In a backlog that clock advances only with the cut, so one empty partition would limit the others to the speed of real time. |
| Trust the wall clock up to 1 s beyond the table's clock | Rejected on paper. With a clock that is ahead, every key is 1 s late, which adds to the producers' delay. |
| **A confirmation covers what the table's clock reaches within the next second, up to its wall time** | Chosen. It changes no message, and frontiers still never decrease. |

## Clocks that are behind

The first guess was that only a clock ahead does harm. Seed 410005163 refuted it: the only remaining node's clock had been set back, so every timestamp was ignored as in the future,
and the partitions of a backlog took turns.

Such a timestamp now gets a negative rank, which keeps the order among its like and has no effect beside a valid one. That orders a table whose timestamps are all in the future.

`simulate --kind edits --seed 904808` at commit 042f7911 had the same cause. A `shift-clock` fault set the median back, and a query that was then added again
started with timestamps that counted as in the future, and so had the least rank. The rows were in the order of their timestamps, which the simulator now compares.

**[Bug 476](bug-476-slow-clocks-and-output-order.md)** is the rest: with an error of seconds, the older records of a backlog are valid and the newer ones are not. The disorder was up to 14 s with an error of 5 s.
One partition cannot tell this from a producer whose clock is ahead, which is far more common.

| Option, on paper | Why not |
|---|---|
| Accept a timestamp within 1 s of the partition's previous one | A producer that is ahead would raise all partitions' clocks, and live rows would then share one rank. |
| Hold a row until the wall clock reaches it | One wrong timestamp would hold its partition. |
| Hold such rows until every partition is quiet or has them too, and then distrust the wall clock | It is the likely fix. But one wrong record in a quiet table is unanimous too, and ranks cannot decrease within an attempt. |

## Tests

`simulate --clock-error-ms` shifts the clocks of all nodes. Failures among 100 schedules of `stateless_copy`:

| Error | +5 s | +1 h | -1 h | -5 s (bug 476) |
|---|---|---|---|---|
| With the former frontier and ranks | 6 | 6 | 13 | 10 |
| With the fix | 0 | 0 | 0 | 9 |

A Kafka backlog of 1.5 million records and 750 s beside an empty partition, on 3 nodes with batches of 200, took 1.9, 1.6 and 1.6 s before, and 1.5, 1.6 and 1.6 s after.
That includes the start and the wait for a checkpoint, so it only shows that the backlog is not held to real time.
