# Bug 209: an idle partition that falls below `min.insync.replicas` is passed for 2 s more, and retried records are dropped

Found by the tester of the last fixes. The fix of bug 205 (commit 21de38d) reopened this part of
[bug 194](bug-194-unwritable-partition-becomes-idle.md), so commit 256570b fails the test too.

## How it showed

A table has two partitions and an idle timeout of 2 s, and both are idle. A follower shuts down cleanly, so one partition
rejects writes, and its producer retries a record. After 0.7 s the other partition gets a record that passes the window of the
retried one. The follower returns after more than 5 s, and the record is acknowledged and dropped as late.

Nothing is dropped if the other record comes 5 s into the outage, or if the source changes of commit 21de38d are reverted.

## The promise

An outage makes no record late (EQ14). Too few in-sync replicas are an outage, and a quiet partition then holds the watermark
(docs/kafka.md, Idle partitions).

## The cause

An idle partition becomes active only after an outage of `scan.order.max-append-delay` plus 2 s. That is safe for an
unreachable partition, whose clock stops at once, so that no step ends before it is active again. An unwritable partition
behaved alike until `PrefetchState::AcceptResponse` began to confirm it. Its clock now rises, but `IdlenessTimer::IsUnwritable`
waits for the same timeout. The steps of the first 2 s therefore end while it is still idle, and the other partitions raise the
table's watermark. With a watermark delay below that time, ordinary traffic suffices to pass a retried record.

## The fix

A partition that rejects writes becomes active as soon as its reader reports that. A brief rejection therefore also holds the watermark
until producers have had time to retry. The reader learns of it from the metadata, so a step can still end between the change of the
in-sync replicas and the next lookup, which it makes every 500 ms.

## The test

`test_idle_partition_that_rejects_writes_makes_no_record_late` in `tests/integration/watermarks/test_idle_partition_rejects_writes.py`.
