# Bug 205: with an idle timeout, a partition below `min.insync.replicas` stops the processing of its whole table

Found by the tester of the fixes for outages and replays. Commit 256570b did not have it.

## How it showed

A table in append order reads two topics with two replicas each, and one of them has `min.insync.replicas = 2`. One
broker is shut down cleanly. The other topic gets a record, for which an inner interval join emits a pair without any
watermark. With an idle timeout, the pair does not appear while the broker is down. Without an idle timeout it does,
as with commit 256570b. A stateless query continues, and so do checkpoints.

## The promise

A quiet partition holds the watermark but not the processing (EQ6). docs/kafka.md and
[the fix of bug 194](bug-194-unwritable-partition-becomes-idle.md) name only the watermark as the cost.

## The cause

While `rejects_writes_` was set, `PrefetchState::AcceptResponse` gave no confirmation. Idleness needs that, but the
same confirmation lets `PartitionInput::RaiseClock` move a quiet partition's clock, so no later step of the table ends.
The leader still confirms that nothing is unread, which suffices for the clock of a table without an idle timeout.

## The fix

The response confirms again that nothing is unread, so the clock rises. The reader reports the rejection of writes
separately (`PartitionObservation::rejects_writes`), and that withholds only idleness. The rest of bug 194's fix had
followed from the missing confirmation, and is now explicit: the time adds no silence and counts as an outage, and after
the timeout for an unreachable partition (`IdlenessTimer::IsUnwritable`) an idle partition becomes active and a checkpoint
saves the wait for producers.

A first version made the partition active without raising the clock of an idle table, as is done for an unreachable
partition. By the code, no step would then have ended that table's idleness. This was corrected before any test had finished.

The cost is that a retried record takes effect in a later step than its timestamp's, as it does without an idle timeout.

## The test

`test_partition_below_min_in_sync_replicas_holds_only_the_watermark` in `tests/integration/watermarks/test_outage_isolation.py`,
and `IdlenessTimerTest.PartitionThatRejectsWritesIsInAnOutage`.
