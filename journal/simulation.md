# Simulating the cluster

## Problem

Protocol bugs need three or four faults at the right moments. A test with real processes takes 5 to 15 s per schedule
and cannot be repeated.

## Options

| Question | Options | Choice |
|---|---|---|
| Blocking calls | Rewrite stores and sinks as callbacks; real threads under a lock; fibers | Fibers. The product keeps plain blocking code, and a schedule costs about 30 ms. |
| The store | One model of `ObjectStore`; the real directory store on a model of the file system | Both. Only the second can show a missing fsync, and only the first has requests that take effect after they time out. |
| Workload | A purpose-made job; the recorded cases | The cases. They cover every operator's snapshot, and grow without work here. |
| Planted bugs | Switches in the product; patches | Patches. Each replaces one object file at link time, so CI runs all of them without another build. |

## What it found

- **A wrong answer**, in 6 of 6,000 schedules. A new partition starts with an override that raises its watermark above
  all earlier cuts. A checkpoint taken before that override was consumed saved the partition with the minimum watermark,
  and a restore then treated it as an old one. It needed a new partition, a checkpoint within the first epochs of the
  attempt, and a restart. Such a partition is now left out of the checkpoint.
- Two slow recoveries and a job that could not start; see [leadership.md](leadership.md).

## Planted bugs

Failing schedules among the first 1,000 seeds:

| Bug | Failures |
|---|---|
| Output released before the log has its manifest | 888 |
| No fsync of a new object's name | 88 |
| Unpublished output left out of the next manifest | 29 |
| No fencing | 6 |
| No check for a deleted log number | 0 |

The last result showed a gap in the schedules. Pauses lasted at most 30 s, hardly longer than log entries are
kept. With a fault that pauses a node for 40 s or more, 4 of about 750 schedules caught it.

A bug as basic as missing fencing showed in under 1% of the schedules, which is why the full run has 100,000.

## A fault that the first 100,000 schedules missed

A second full run, on new seeds, gave wrong rows in 3 of 100,800 schedules, all interval joins. The join had watermark
changes pending at a checkpoint, and the table gained a partition before the restore. That partition held the table's
watermark while the pending changes were processed, so the join skipped watermarks and evicted rows at other times than
the reference. The join now waits for the partition's first override and applies it first. After the fix, 100,800 new
schedules passed, and 42,000 more on the 11 cases with interval joins, keep-first deduplication and cascades.

## Pitfalls

- The C++ runtime keeps one stack of active exceptions per thread. A fiber that is inside a `catch` is not suspended.
- The directory store's temporary names are random, so the simulated file system orders names by age.
- The checks read the store through the product's code, which syncs what it observes. Their syncs must have no effect,
  or they would hide a missing one.

## A rejection below an earlier attempt's cut

One schedule in three runs of 100,800 added a DOUBLE sum in another order than the reference. A provisional watermark had
been restored, and was rejected at one of the attempt's first cuts, which was below the last cut before the restore. The
partition's next rows then had order keys that the job had already passed. A restored suspect now waits until the cut has
reached the table's restored watermark. No test forces that sequence; only random schedules reach it.
