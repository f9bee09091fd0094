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
10 s. The same fault then stopped rows for FIXED_PAUSE. The cost is about 7 more checkpoints per restart. Doubling the pause
(1, 2, 4 s) was not built: by the timings above, its third checkpoint would come after the limit.

## Failure 2: one wrong clock failed the job

In round 3 one node's clock was set 1 hour ahead. MinIO answered `403 RequestTimeTooSkewed`, which the S3 client took for
denied access, and the job failed in two of four runs. In the others, the clock was put right before the node's next write, or
the node was excluded first. No row was wrong, but the job needed an operator. The error is now transient, so the node counts as having lost the store and is excluded.

## Failures of the checker itself

- Round 1 set an idle timeout on a bounded source, where it has no effect. The manual did not say so, and now does. With an idle
  timeout the checker now runs an unbounded job.
- One run of round 1 differed from the reference in the last bits of one row's DOUBLE sum. The job had rejected 25 suspected
  outliers in a partition that seems to have stalled between producer and broker. The checker did not replay outlier overrides,
  and also misread their positions as offsets. With them replayed, that sink was equal, as the other 39 had been.
- In another run of round 1 the watermark stood still for 35 s. The producer then allowed one request in flight, which probably
  starved partitions; the record had only the producer's times and cannot show it. It has not recurred with the present producer.
