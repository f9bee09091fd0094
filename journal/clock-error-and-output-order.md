# Bug 475, open: a wrong median clock and the order of output

**Symptom.** Seed 66 of `simulation_stateless_copy` had 6,026 ms of disorder in an output partition, against a bound of 1,000. It had passed until changes to the transport altered the schedule.

**Cause, from the log and the code.** Two nodes remained, and a fault moved the wall clock of one ahead. The median of two clocks is the greater, so every row's key for the cut became its arrival time.
The disorder equals the 6 s for which the simulator makes a partition unreachable. That partition's backlog then has one key, and precedes the rows that waited for it.
The manual states this limit: in a backlog, an error of the median clock adds to the disorder. The simulator asserted the bound regardless.

| Option | Decision |
|---|---|
| The lesser of two clocks | Rejected: a clock that is behind then makes valid timestamps look as if from the future. |
| Bound a quiet partition's frontier by the table's greatest timestamp | Not built. It would remove the limit, but rows with equal keys must still pass the cut. |
| Assert the bound unless the median clock is ahead | Built, and reverted after review. It also exempted live rows for the rest of a run, and consumers can lose these rows, so the system is wrong. |

The assertion is unchanged, and seed 66 is an expected failure until the frontier is fixed.
