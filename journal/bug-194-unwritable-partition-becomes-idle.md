# Bug 194: a partition below `min.insync.replicas` becomes idle, and its producer's records are dropped

Found by the tester of the input's fixes.

## How it showed

A topic has two replicas and `min.insync.replicas = 2`. The follower's broker is shut down cleanly for 15 s, as in a
rolling restart. The leader rejects the producer's record with `NOT_ENOUGH_REPLICAS`, and the producer, with Kafka's
default timeouts, delivers it after 19 s. With an idle timeout of 10 s the partition has become idle by then, another
partition has raised the watermark, and the acknowledged record is dropped as late. With `min.insync.replicas = 1`
nothing is dropped. Three replicas with two out of sync should do the same, which was not run.

## The promise

A partition is never idle during an outage (KS7), an outage makes no record late (EQ14), and broker failures and restarts
only delay a job (KS2). docs/kafka.md excepts only a producer that stalls on an available partition.

## The cause

The fix of bug 33 is incomplete. `AvailabilityHistory` takes every response with the high watermark at the log's end as
proof that producers can write. Here the leader stays the same, answers every fetch and appends nothing, so the reader
sees neither an outage nor stalled replication. The metadata that it requests every 500 ms lists the in-sync replicas,
but `ReadTopic` (`src/connectors/kafka/protocol/metadata.cpp`) skipped them.

## The fix

Lookups keep the number of in-sync replicas, and the least one among responses with the same leader epoch. While a replica
is out of sync, `ReplicaRequirements` reads the topic's `min.insync.replicas` every 30 s. Below it, a response confirms
nothing, as with stalled replication, so the time is an outage with the usual wait afterwards. This applies only to
readers on which idleness depends: the others need only know that nothing is unread.

Rejected: treating every replica out of sync as an outage. One broker of three that is down would hold all quiet
partitions, although producers can write.

The cost is that a quiet partition holds the watermark while it is below the minimum, also if its producers use `acks=1`.
Without the permission DescribeConfigs, a majority of the replicas is assumed, with a warning; a greater setting then
still has the bug.

## The test

`test_partition_below_min_in_sync_replicas_does_not_become_idle` in `tests/integration/watermarks/test_source_outages.py`.
