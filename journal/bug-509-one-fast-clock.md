# Bug 509: one fast clock decided a table's clock

Found by the tester of the core under faults, and on a third path by the tester of the leads. With one of five nodes 30 s ahead, 200 duplicates passed after a broker's pause.
With one 5 s ahead, each restart made punctual records late.

**Cause.** A chunk's arrival time was the greater of the node's clock and the median. That was meant to correct a median that a delayed plan had carried, but nothing then corrected a fast clock.

**Invariant.** A minority of the nodes' clocks decides no table's clock.

## Fix

`MedianClock` is the input's only wall time. A delay only lowers a sample, so it takes the greatest of the last 8 or more plans, relative to the monotonic clock.
The first plan can be stale by the time for which a node was starting, so a node whose own clock disagrees with it waits for the second before it reads.

Two more places had the same mistake. The median was that of at most 8 nodes, of which a minority of a large cluster could be half; it now covers all.
`BrokerOutages` converted its times with the node's own clock; `PartitionReader::SetWallTime` now gives it the median.

| Option, on paper | Why not |
|---|---|
| The last plan's median alone | After a pause it is too low by the pause, and current timestamps would be ignored as in the future. |
| The local clock, limited to the median plus the plan's round trip | The first round trip includes the start of the other nodes, which is when the records were lost. |

## Cost

A report has about a byte for each node below it; with 8 bytes, 1,000 nodes exceeded `CutProtocolTest`'s bound. If most clocks are set back, the estimate follows after at least 1 s and 8 plans.

## Tests

`test_one_fast_clock_of_three_expires_no_state` and `MedianClockTest`.
