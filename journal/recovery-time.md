# The time from a failure to new rows

## Problem

On separate machines, commits resumed after a median of 6.0 s and at worst 11.6 s, against a limit of 10 s
([fault-checks.md](fault-checks.md)). The aim was about 6 s at worst.

`python3 -m bench.run_fault_job` runs Kafka, MinIO, the producer, a consumer and all nodes on one machine. Every figure below
that is not from the simulator is from virtual machines with 8 AMD EPYC cores, whose load average reached 13 during recoveries.

## Where the time went

A paused leader, at 200,000 events per second on 5 nodes. The steps are from the nodes' debug logs of one fault each.

| Step | Before | After | Change |
|---|---|---|---|
| Detection and election | 3.2 s | 2.2 s | Ticks of 250 ms and timeouts of 2 s. The log is polled after 0.75 s of silence, so the lease runs out with the pings. |
| From the new view to the attempt | 145 ms | 15 ms | A leader that ran the last attempt reuses its plan, and neither lists partitions nor claims 40 sinks again. |
| Until some node has a new row | not logged | 2.0 s | None. It includes the 1 s idle timeout, which starts again at a restore, and a few epochs for idle partitions to follow. |
| Until that row's checkpoint starts | up to 1 s | up to 0.25 s | A node reports its first output, and the leader starts a checkpoint at once. |
| Checkpoint | 0.2 to 0.5 s | 0.1 to 0.7 s | None. |
| Publishing | not logged | 0.9 s | Sinks are taken over while state is restored. The 80 ownership checks of a node share their reads of the log. |

| Seconds until the consumer had new rows; one run of each binary | Before | After |
|---|---|---|
| Leader paused | 5.0, 6.1, 4.9 | 5.7, 4.3, 5.3 |
| Follower paused | 6.1 | 4.7 |
| Leader killed | 2.6 | 1.5 |

The gain on one machine is about a second, which the timeouts alone explain; the other changes were not measured separately.
They remove round trips to the store and the brokers, which cost little on loopback. [promises.md](../docs/promises.md) has the times on separate machines.

- We had suspected the late takeover of transactional ids. But a restored attempt already took over each sink that had output in its last
  checkpoint, so preparing helps only the others. Publishing still took 0.9 s after it: 160 transactions on one cold broker.
- The first report came later than the 1.5 s after which a checkpoint starts anyway, so there is often one checkpoint without rows.
  It was kept, because a job without due rows must commit too.
- Shorter timeouts than 2 s were not tried. No run of the benchmark had a failover without a fault.
- A partition could count as idle at once after a restore if its last record is old. That needs the broker's clock, and was not built.

In the simulator (`--kind recovery`), the median went from 4.4 to 3.5 s, and the maximum from 8.6 to 7.0 s. All the slowest schedules had a leader
that lost the store in the middle of an append: its followers then found an entry that was new to them, and waited for another lease.
A leader that gives up now counts as dead at once, and the maximum of 557 schedules is 5.2 s.

## A node that alone loses Kafka

The promise checker cut one follower off from the brokers for 18 s, and output stopped for 19.7 s. The node answered pings and reached
the store, so nothing excluded it.

| Option | Verdict |
|---|---|
| Exclude a node whose requests stall | When a broker is down, its partitions' next owners stall too, and the cluster excludes itself node by node. |
| Every node probes every broker each second | 30,000 connections a second at 1,000 nodes and 30 brokers. |
| After 1 s of silence, a random member probes that broker, and then the node itself | Chosen. It costs nothing without a fault, and an outage moves nothing. |

The node then leaves after a checkpoint like a [slow one](slow-nodes.md), so no work is repeated. A fault between a node and a broker
that only a sink uses is noticed at the next commit. With `'scan.client' = 'librdkafka'` the source's requests are not watched.

## Large clusters

- The start command carries the manifest, instead of 1,000 reads of one object.
- A node without a view polls about every 2 s while the leader answers. After the leader's loss only its children compete at first.
- From 17 nodes on, the leader waits 2.5 s for a killed process to return and gives it the old index: one restart instead of two.
- Each node had its own transactional id for each sink. At 1,000 nodes and 40 sinks that is 40,000 transactions per checkpoint, and each
  takeover reads a marker of every node. A Kafka sink now has at most 32 shards. With one owner for each shard, 32 nodes would publish everything
  with 1,270 store requests per checkpoint each. So the 31 nodes of a shard divide the sinks, and each makes about 70. The commit
  command then lists every part, about 100 bytes per node. These figures are computed. The simulator runs with 1 to 3 shards; no real cluster
  of more than 32 nodes has written to Kafka.

## Rescaling

A join or a leave is a checkpoint followed by a restart from it, so it gained from the same changes and needed none of its own.

| Load | Rescales | Result |
|---|---|---|
| 200,000 events per second, 5 nodes | Leader leaves, follower leaves, join | New rows 2.5, 2.1 and 3.0 s after the signal or the start (2.7, 2.7 and 3.7 before the changes). |
| 100,000, 3 nodes, with `--check` | The same, and two more joins | New rows after 1.4 to 2.5 s. All 608,392 rows of 14.5 million events equal the reference's. |
| 1,000,000, 4 or 5 nodes, two runs | 10 | By the nodes' logs, the next checkpoint was published 1.7 to 3.6 s after the one before the restart. |

In the last two runs the consumer once waited 19.6 s between commits, and was up to 37 s behind, while the nodes' longest gap in publishing was 12.2 s.
The machine was saturated, and the one Java consumer probably could not follow the burst at each minute; that was not confirmed.

The checked run with `--recovery replay` showed a healthy node being excluded together with a killed one. It had earlier reported a paused node, and that node's
return 9 s later made the report look false. A report now counts against its sender only if the suspect asks to join during its exclusion.

### A stale publisher aborted its successor's transactions

A later log from separate machines showed new publishers being fenced three times, 500 ms apart, just after a rescale. The publisher of the old
attempt was still retrying `InitProducerId`. Kafka checks that request's epoch only if no transaction is open; otherwise it aborts the transaction and
answers `CONCURRENT_TRANSACTIONS`, which is retried for 10 s. So a transaction that takes longer than 500 ms could not commit until then. That
would explain the 19.6 s above, which was not reproduced. A test with a proxy shows the aborts. Publishers now stop with their attempt.

## The leader's clock an hour ahead

That fault once took 11.3 s: 3.4 s until the new attempt, 3.3 s until the checkpoint with the due rows, and 4.6 s to publish 188,000 rows to
brokers that were also delaying the producer by up to 8 s.

| Cause | Change |
|---|---|
| S3's rejection of the request's time was retried until the leader's timeout. | It counts as the loss of the store at once. Correcting the signature's time was rejected, because the node would keep writing wrong Kafka timestamps and expiring audit records. |
| After every restart the cut stood still for 1.2 s, because quiet partitions were raised only past clocks that had been read 1 s earlier. | Records that precede the attempt count as readable at their timestamps. |
| Checkpoints were 1 s apart. | The pause starts at 0.4 s and grows. |

The fault then took 3.9 and 3.3 s.

## A join during a recovery

With seed 278579555, the due rows took 10.6 s after the leader had lost the store: a node that returned from the previous fault joined in the middle of
the recovery, and restarted the job again. A join now waits while the jobs recover from a failure. The repeat took 6.6 s, but no join coincided with
that fault. In a third run, whose recording was lost to a full disk, the logs show a join that waited until 10 s after the fault.

## Large state

Vireo at 2 million events per second, with about 17 million groups, on nodes of 2 cores and one MinIO server that was 12% busy. A node wrote and read its part
with one request at a time. It now has up to four uploads of 8 MiB in flight, and reads three objects ahead. One event of each kind; the second binary
also had a faster exchange and decoder.

| Seconds | Before | After |
|---|---|---|
| A checkpoint of about 450 MB | 3.9 | 2.7 |
| From a rescale to the first checkpoint | 13.8 (3 to 4 nodes) | 6.4 (4 to 5) |

A node still reads every part that overlaps its key groups in full, which doubles the bytes of a rescale.
