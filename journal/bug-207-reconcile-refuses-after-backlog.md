# Bug 207: `reconcile` refuses for good once the oldest record of a backlog has expired

Found by the tester of the fixes for outages and replays. Commit 256570b did not have it.

## How it showed

A job starts at `earliest-offset`, and reads a backlog that includes the boundary before it records a read position.
Retention then deletes the first record, which is 84 s older than the session at the boundary. `reconcile --publish`
fails with "the input starts too late", and the session stays unpublished. The advice to move the start back cannot be
followed. Commit 256570b publishes the right row, and so did the code before the fix of bug 185.

On a topic with retention, the oldest records expire soon after any start at `earliest-offset`. In a longer backlog,
the refusal begins when retention passes the last position that the job recorded before the sessions.

## The promise

`reconcile --publish` writes each missing session once (VA18). No wrong row is written.

## The cause

[The fix of bug 185](bug-185-late-first-record.md) bounds the omitted records only by recorded positions, and names
this cost. A job records them once a minute of wall time, however much event time it has passed. Two tests in
`test_stored_replays.py` had this input and fail with it now. They keep their assertions, but first let the job record
a position, so no test covered a backlog any more.

## The fix

In a job with sessions and a boundary, each Kafka partition keeps the last position before its watermark comes within
1 s, 2 s, 4 s and so on of the boundary (`SampleWatermarks`). Checkpoints store these samples, and `reconcile` takes the
first one at or after the expired records as their bound. The command can still refuse if the retained input begins less
than twice as long before the boundary as it needs to, and for records that release 0.2.0 has read.

Rejected on paper: recording positions more often, because one checkpoint can pass any amount of event time. And one sample for each
minute of event time, which gives 10,000 for each partition of a backlog of a week.

The cost, only in such jobs, is a comparison for each row, which was not measured, and about 20 samples for each partition and boundary.

## The test

`test_reconcile_does_not_need_the_oldest_record_of_a_backlog` in `tests/integration/cutover/test_reconcile_after_retention.py`.
Its second case fails with commit 897b4eb, as does `test_bounds_of_a_backlog_survive_a_restart`.
