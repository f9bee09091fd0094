# Bug 204: without DescribeConfigs, one broker of two that is down stalls a job whose producers can write

Found by the tester of the fixes for outages and replays. Commit 256570b did not have it.

## How it showed

A topic has two replicas and `min.insync.replicas = 1`, Kafka's default. The job has an idle timeout, and its user may
read the topic but not describe its settings, which is all that commit 256570b asked for. One broker is shut down
cleanly. Both partitions accept a further record, which closes a window. The window is not emitted in the 30 s that the
test waits, and nothing in the code ended the stall before the broker returns. Commit 256570b emits it. So did the
faulty code with the permission (`test_silent_partition_becomes_idle_with_enough_in_sync_replicas`).

## The promise

Broker failures only delay a job (KS2), and the client works with only the listed permissions (KS12). The manual now
lists the permission and names the assumption, but says only that a quiet partition then holds the watermark. Here no
watermark is held: both partitions have passed the window.

## The cause

`ReplicaRequirements::GetMinInSyncReplicaCount` assumes a majority, which is both of two replicas. Every partition then
counts as rejecting writes, although its new records show otherwise, and as in [bug 205](bug-205-unwritable-partition-stops-table.md)
that stops the table's processing at the last record of its quietest partition.

## The fix

That of bug 205: a partition that counts as rejecting writes holds only its own watermark, which its records raise.

The assumption of a majority stays, because assuming 1 would bring back the lost rows of bug 194 for users without the
permission. Its cost remains too: without DescribeConfigs, a quiet partition with one of two replicas in sync does not
become idle until the other returns.

## The test

`test_job_without_describe_configs_continues_on_one_of_two_brokers` in `tests/integration/watermarks/test_outage_isolation.py`.
