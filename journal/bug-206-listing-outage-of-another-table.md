# Bug 206: a table that is unreachable at a start suspends idleness in the job's other tables

Found by the tester of the fixes for outages and replays. Commit 256570b did not have it.

## How it showed

A job has two Kafka tables with a query each. The first has an idle timeout of 2 s and a quiet partition. The job is
killed, and starts again while the second table's brokers are unreachable. The first table's window appears after 30 s.
With commit 256570b it takes 12 s, and without the outage 1.3 s.

## The promise

An unreachable table delays the queries that do not read it by 3 s, plus 10 s if the job is starting (EQ15;
docs/equality.md, Watermark overrides). docs/kafka.md now says that a failed listing is an outage of all the job's
partitions, which contradicts that.

## The cause

`ListingOutages` has one duration for the job, and `PipelineInput::AddTable` gives it to every table. The 10 s in which
one table's listing fails become an outage of the healthy table, whose partitions then wait twice as long for producers.
The report of bug 195 notes this cost.

## The fix

A duration for each table is not enough, because the tables are listed one after another: while one listing blocks,
nothing observes the other tables, which often use the same brokers. So each table has [a monitor of its
own](bug-208-new-leader-forgets-outage.md), which starts before the first listing and keeps polling while another table's blocks.

## The test

`test_table_that_is_unreachable_at_the_start_does_not_suspend_idleness_in_another` in
`tests/integration/watermarks/test_outage_isolation.py`.
It fails with commit 897b4eb.
