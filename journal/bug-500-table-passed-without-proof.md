# Bug 500: an unreachable or slow table is passed, and a TTL expires its matches

Found by the tester of the core under faults, and in three more forms by the tester of the input's timing.

## How it showed

A job had an hour of orders and payments to read, and the payments' broker paused for 7 s. A join with a TTL of 5 minutes emitted 301 of 3,600
matches. An open transaction, or a slow broker after a node's pause, did the same. `verify` passed, because it replays the job's overrides.

## Cause

`StepMerger::ChooseDelayedStep` let other tables pass a table by three rules, none of which proved that the table had no earlier record:

| Rule | Flaw |
|---|---|
| It has been unreachable for 3 s | In a backlog, the other table's clock then advances by hours. |
| Its clock is 5 s behind | That is also true of buffered punctual records after a pause. |
| It is drained | The age of its confirmation did not grow while the report waited for a slow node, the other table's append delay applied ([bug 501](bug-501-idle-table-passed-early.md)), and a pending end of idleness did not count ([bug 502](bug-502-idle-table-stays-idle.md)). |

## Fix

`PassTracker` has one rule. A report says that all records readable at some time are buffered, and which step follows them. Once the table's cut has reached that
step, the table is passed up to the clock that the others had one append delay, its own, before that time. The rule also covers a table whose timestamps lag: it is
passed by an older confirmation. The threshold of 5 s remains only to save overrides.

Times are compared on node 0. A node states the age of its confirmation at the arrival of the last plan, and node 0 subtracts it from the time before it sent that plan.
The result is never too late, whatever the network or a pause adds.

A pass needs the other tables' clocks of up to two append delays ago. With only the 1.5 s of samples that a report had, a backlog would pass a quiet table by
one read-ahead buffer for each delay. So a report has one more, older sample.

## The unreachable table

The other tables now wait for it. These alternatives were thought through and not built:

| Option | Why not |
|---|---|
| Pass it if no query has a TTL | Its stragglers then meet only its own watermark, not the least of both tables, so the pass drops records that an undisturbed job keeps. It also changes the order of sums and deduplications. |
| Hold the shared table's rows only for the operators that also read the unreachable one | They are unbounded, and a checkpoint would need two positions for each partition. |
| Read a shared table once for each set of tables | Every such job would decode twice for a rare event. It needs scopes in append order, and brings their limits on edits and `verify` ([bug 138](bug-138-union-advances-idle-table.md)). |

## Cost

A stateful query on table A waits for an unreachable table B if another query of the job joins or unites A and B. Before, it waited 3 s. A second declaration of A's
topic avoids that, at the price of the second read. A bounded table waits for an open transaction below its end offset. On several nodes a pass can come one epoch later;
that was not measured.

## The missing check

Every checker replayed the job's overrides. `simulate --kind timing` compares a job under faults with the reference on the same logs without them.
On the code of release 0.4.0, 211 of its first 300 schedules fail, each only by this comparison.
`tests/integration/watermarks/test_input_timing.py` does the like on a real broker, with a model in Python. The promise check no longer excuses a pass of an unreachable table.

## Tests

`test_backlog_waits_for_an_unreachable_table` and `simulation_timing`.
