# Bug 102: the store kept manifests and parts beyond its bound

**Found by** the testers of histories, of the control plane and of the known issues. No row was affected.

The tests are in `test_store_cleanup.py`, and each failed before.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| 12 failed submissions left 13 manifests. | Only a checkpoint deleted manifests. | Each attempt, new leader and failure deletes those that the log does not name. The log's counter bounds the ids that can no longer be recorded. | `test_failed_runs_leave_one_manifest` |
| A job that was killed as it finished kept its parts. | The deletion ran once. | Each new leader and `run` repeats it, and the leader retries after transient failures. | `test_next_*`, `test_deletion_after_the_end_of_a_job_is_retried` |
| One object that could not be deleted retained all later ones. | Every collection began with the oldest key. | It begins with the newest. | `test_undeletable_manifest_does_not_retain_later_ones` |
| After a cluster had shrunk, a departed node's late part stayed for 256 checkpoints. | A node with more than 4 shards skipped those that it had found empty. | It lists them, or all parts of the job if it has more shards than there are nodes. | `test_late_part_of_a_departed_node_is_deleted` |

`PartCollector` also dropped a commit that arrived during a collection, and now queues the last one. That has no test of its own.

A repeated deletion can overlap a resubmission. It is bounded by attempt ids, except for a finished job, whose parts all go. A finished job can import
parts again only if it has no checkpoint of its own, so a repetition leaves that job's saved parts.

**Cost.** One listing for each attempt. Each new leader makes a read and a few listings for each ended job, one job at a time.

## The run with 7 manifests

One fault run saw 7 manifests against the bound of 4. Its record is lost, so its cause cannot be confirmed. The first and third rows each reproduce such a count.
With the first, a submission writes one manifest, a new listing of the partitions another, and an attempt that ends before its log entry a third, so a few
faults without a checkpoint between them suffice.

Checkpoints do not wait for deletions, so the count still exceeds 4 while all deletions fail or take longer than three checkpoints. Waiting was rejected: MinIO
has kept a key locked for 18 s (`fault-checks.md`), which would then stop the output for longer than a recovery may take.

## The check was wrong for unpublished output

With a sink paused for 4 s, a part outlived 8 checkpoints of later attempts. It has to: its output exists nowhere else. `store_size` now counts the 3 checkpoints
from the time at which the consumer had received all rows of the part's checkpoint. It does not use the leader's own record of what is released, which would excuse
a leader that never releases. Parts without output, parts of unsaved checkpoints and parts whose rows never arrive count from their first listing, as before.
`test_only_a_part_with_output_counts_from_its_publication` tests both sides of the limit.

## Recovery checkpoints outran the takeover of the sinks

The reviewer of that check then saw it fail on a real run (seed 425440753, leader killed). The restored checkpoint's output had been published, but its manifest
cannot say so, and the successor learns it only by taking over all 40 sinks. Meanwhile it saved 4 checkpoints in 1.3 s. That also fits the unexplained run in `fault-checks.md`.

The check stays. From the third on, the frequent checkpoints of a recovery wait until the restored output is confirmed, for at most 4 s each, and one begins as soon as it is.
`test_third_checkpoint_of_a_recovery_waits_for_the_takeover_of_the_sinks` failed before.

**Cost.** If a takeover is that slow, the last rows of the catch-up can appear one checkpoint's duration later. While one sink is down, the others get the later checkpoints of a
recovery every 4 s. The configured interval is never extended, so with one far below a takeover's duration, a part still outlives more than 3 checkpoints.
That rest is open: `test_published_part_does_not_outlive_3_checkpoints_during_a_takeover`. A job cannot tell published output from unpublished without its sink, so it must either keep the
part or stop checkpointing, and the second would let one sink stop all others.
