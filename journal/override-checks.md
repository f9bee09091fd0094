# False reports of the `overrides` check

## Problem

A 20-minute record with killed brokers had 315 reports of raised clocks, and nobody had traced them. That record no longer exists.
A review also found that `check_idle_override` took time 0 for the previous record of a partition that has none.

## Raised clocks

A new record of release 0.3.0 (100 s, 6,000 events per second, 64 partitions, 2 nodes, 3 brokers of which two were killed in turn)
had 60 raised clocks, and the check reported 52. All 52 had one shape. The record was appended 20 to 100 ms before the kill, the pause began
1 to 32 offsets later, and the step lay at the election of the new leader. The node had not fetched those last records, so it read them
9 to 10 s late, which `docs/equality.md` lists as a cause. The check looked for a pause at exactly the override's offset.

| Option | Result |
|---|---|
| Accept a raise shortly before any pause. | Rejected. It would accept a delay of 30 s for the last record before a sparse partition's ordinary pause. |
| Accept a raise near an entry of `faults.jsonl`. | Rejected. It covers the partitions of the other brokers too. |
| Record the samples of the high watermark that no leader answered. Accept a raise only if the pause and such an outage of that partition both began within 500 ms of the append, and bound the step by the end of each. | Chosen. |

On a second record of the same kind, the old check had 38 reports for 67 raised clocks, and the new one none. The recorder saw an outage in 43 of the 64 partitions.
The check cannot tell whether a node could have fetched the record within those 500 ms.

## Idleness before the first record

Time 0 made the check both too strict and too lax. A step before any record of the table is negative, and was reported. Any first record
counted as later than the idle timeout, even one that was in the topic before the job. Silence now counts from the job's submission, and only that
case has no lower bound on the step.

## Tests

`test_idleness_before_the_first_record_counts_from_the_submission` and `test_clock_may_be_raised_for_a_record_that_an_outage_left_unread`
have each bound. Every earlier alteration of a record still fails its check.
