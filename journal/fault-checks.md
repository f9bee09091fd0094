# Checking the promises from outside

The simulator runs the real protocol, but with its own clock, store and sinks, and it counted any commit as a recovery.
The question was what a Kafka consumer sees on real machines. The method and the final figures are in
[docs/promises.md](../docs/promises.md). Each round below is four runs at once, on separate machines with different seeds.

## Design of the checker

| Question | Choice | Rejected |
|---|---|---|
| When was a checkpoint saved? | Poll the next log key every 10 ms, and keep the last time at which it was absent. | The API's status is Lockstep's own word and up to 2 s old. |
| Which checkpoint does a row belong to? | Compare each sink's running row count with the manifests' counts. | Kafka's consumer does not reveal a row's transaction. |
| When was a bid sent? | The broker's append time. | The producer's time, used in round 1, hides the pauses that the broker sees. |
| Are the overrides right? | Check them against the pauses in the input. | `lockstep verify` replays them, so a partition wrongly taken for idle would pass. |

The reference took 45 CPU-minutes for 20 million events, not the 18 extrapolated from 360,000. It limits the number of runs.

## Failure 1: recoveries that committed nothing

In rounds 1 and 2 a checkpoint was saved 1.7 to 5.8 s after each fault, and the first version of the check passed. But those
checkpoints had no new rows. The single early checkpoint came 1 s after the restart, when the nodes had barely restored their
state and begun to fetch, and the next one came 10 s later. In round 3, with an idle timeout so that rows were always due, a
paused leader stopped new rows for 14.5 to 15 s in all four runs.

The check now requires new rows whenever an idle timeout is set. A restored attempt takes checkpoints 1 s apart for its first
10 s. The same fault then stopped rows for 9.1 to 10.6 s (round 4; see failure 5). The cost is about 7 more checkpoints per restart. Doubling the pause
(1, 2, 4 s) was not built: by the timings above, its third checkpoint would come after the limit.

## Failure 2: one wrong clock failed the job

In round 3 one node's clock was set 1 hour ahead. MinIO answered `403 RequestTimeTooSkewed`, which the S3 client took for
denied access, and the job failed in two of four runs. In the others, the node was excluded before its next write.
The error is now transient, so the node counts as having lost the store and is excluded.

## Failure 3: a leader that could send but not receive blocked its successors

In round 6 all packets to the leader were dropped for 11 s. In three of four runs the log did not grow until the network healed,
and rows resumed after 17.3 to 18.5 s. One run of round 5 had met the same fault. The leader's next lease renewal had sent its headers with `Expect: 100-continue`. Without
acknowledgements its body never followed, and MinIO evidently kept that key locked. It is the one key that a successor must create.
The simulated store has no such lock.

Suppressing the header with `Expect:` breaks the request's signature in curl 7.88. Objects of up to 64 KiB are now sent as POST
fields of a PUT, which go out with the headers. In round 7 the same fault was followed by a checkpoint after 5.9 to 6.1 s in all four runs.
A larger object can still hold its key. Parts have keys unique to the attempt, but the files of an S3 sink do not; that is untested.

## Failure 4: idle partitions waited for each other

After 4 restarts of round 6, the watermark stood still for 4 to 9 s although the input had arrived. The first guess was
a recent change to how often caught-up partitions are read. The cause is older. After each epoch an idle partition is read again to
refresh its status, and did not count as idle meanwhile. A node with a backlog reports at once, so its idle partition always
looked active, and idle partitions on other nodes advanced only to its watermark. That lasted until a sparse partition got a
record, and forever in a test with empty partitions. Reports now use the last completed read. Raising a watermark still needs a
current confirmation.

The stall broke the 10 s limit once (11.6 s). Elsewhere a few rows that had been due before the fault satisfied the check, which
asks only for some new row; it was found by reading the checkpoints' watermarks. In round 8, with the fix, 1 of 12 recoveries
still had three checkpoints without progress. Its cause is unknown.

## Failure 5, open: little margin for a paused leader

In round 4, rows resumed 10.2 and 10.6 s after a pause of the leader, against a limit of 10 s. Those times start up to 1 s before the
pause took effect, but the margin is thin anyway: 4 s for detection and election, 2 s for a first checkpoint that has no rows, 1.5 s for
the second, and about 2 s to publish it. The likely cost in the last step is each node's takeover of 40 transactional ids, which
happens only at an attempt's first output. Taking them over when the attempt starts has not been tried.

## Failures of the checker itself

- Round 1 set an idle timeout on a bounded source, where it has no effect. The manual did not say so, and now does. With an idle
  timeout the checker now runs an unbounded job.
- One run of round 1 differed from the reference in the last bits of one row's DOUBLE sum. The job had rejected 25 suspected
  outliers in a partition that seems to have stalled between producer and broker. The checker did not replay outlier overrides,
  and also misread their positions as offsets. With them replayed, that sink was equal, as the other 39 had been.
- In another run of round 1 the watermark stood still for 35 s. The producer then allowed one request in flight, which probably
  starved partitions; the record had only the producer's times and cannot show it. It has not recurred with the present producer.
