# Bug 195: a restart during a broker's outage forgets the outage, and retried records are dropped

Found by the tester of the input's fixes.

## How it showed

A table has an idle timeout of 2 s, and its only broker is unreachable for about 12 s. One producer backs off for 8 s
more, which is within the documented wait of twice the outage. Its record is dropped as late in two cases:

- The job is killed when the outage begins, and started again at once. It waits for the broker throughout the outage.
- The job has two tables, and restarts by itself because a checkpoint's listing has failed for 10 s. The outage ends
  just after that. No node fails.

Without the restart, the record is counted. The first case also shows without a proxy, with a broker that is killed for
20 s and a Java producer whose `reconnect.backoff.ms` is 36 s.

## The promise

An outage makes no record late (EQ14), and the wait for producers "survives a restart" (docs/kafka.md, Idle partitions).
The report of bug 33 excepts only an outage that ends before the job runs again.

## The cause

The fix of bug 33 is incomplete. Only a reader measures an outage, from the time at which it is opened
(`ExcludeTimeBefore` in `FetchSession::OpenPartition`), and only a saved checkpoint carries the wait to the next reader.
A start opens its readers after `UpdatePartitions` has succeeded, so the time for which that listing fails is not counted.
And if the watermark had risen, the checkpoint that would carry the wait needs a listing too, so none is saved before the
restart.

## The fix

The job's coordinator measures how long its listings fail or block (`ListingOutages`): at a start, in discovery and
before a checkpoint. It sends the current outage, or one whose wait has not passed, to all nodes with each attempt, and a
reader adds it to the time until its first response. A restart without an outage adds nothing, so silence still adds up
over restarts.

Rejected: measuring in the Kafka source, because only the leader lists, and each failed start compiles a new source. And
waiting after every restart, because a job that restarts often would never have an idle partition.

The measure is per job, so after such a restart the quiet partitions of a reachable table wait too. `StartAttempt` has a
new optional field. The part of an outage that precedes a new process or a new leader is still unknown, unless a
checkpoint has recorded it.

## The tests

`test_outage_during_the_start_of_a_job_makes_no_record_late` and `test_outage_that_restarts_a_job_makes_no_record_late`
in `tests/integration/watermarks/test_source_outages.py`.
