# Bug 110: tests and the promise checker were changed without a review

**Found by** the tester who read the project's records. **Reviewed by** the reviewer of the changed tests, who made none of the changes.
"Reverted" means that the fix alone was turned off in a build of today's code.

## Changes before release 0.2.0

| Change | Verdict | Action |
|---|---|---|
| The full-disk test went from `interval_join` at 100 MiB to `top_n` at 50 MiB, and the gzip case from 3,000 files to 10,000 smaller ones (72785b5). | Coverage was lost, but the earlier inputs pass today. | Both are back beside the new ones. |
| `PagedHeapTest` was deleted. | Right: it tested only the deleted class. | |
| Casablanca's CUMULATE went from equal rows to a refusal (5a1865e). | Right. With the old test's times and 8 keys, Flink 2.2.0 gave 5 keys the old test's counts. For the other 3 it emitted the window of 04:00 twice, and counted 23 instead of 15 in that of 03:00. | |
| The failing TUMBLE went from 10 to 11 minutes (b94b2db). | Stricter: 10 minutes must now give the reference's rows. | |
| Late records are sent after the watermark's jump (51d1e69). | As strict: in the jump's own step they are not late. The assertions are unchanged. | |
| The tests of job changes wait for the last step and send more events (2b6eb5b). | The counts stay exact, but the early event stopped being an outlier. `test_an_added_query_omits_the_window_of_an_outlier_that_it_has_missed` now covers that, and fails on 256570b. | |
| `test_the_bounded_mode_is_fixed` moved to watermark order (2b6eb5b). | The default order lost its test. | It runs in both. |

## The promise checker

Each hole has a case in `test_promise_check.py` that fails with the earlier checker.

| Hole | Now |
|---|---|
| The step of an `idle` override was unchecked. | It may not precede the previous record's tick, unless that timestamp was ignored. It may follow the next record's append time by a confirmation's age (500 ms) and a tick. |
| `active` and `after_watermark` used sampled high watermarks, so a partition could stay idle throughout a replication stall. | The samples extend idleness by at most 1.5 s past the append time: the 1 s that makes an outage, and a confirmation's age. |
| A partition was excused for 1 s after its idleness. | 400 ms, which is the end of the last step that `active` may have. |
| `after_checkpoint` trusted Lockstep's minimum. | The recorder writes the offset of each record that raises an event time. Every partition that is not idle or ended must allow a checkpoint's watermark by its records below the checkpoint. Adding 200 ms to the watermarks of a real record flags 20 of its 45 checkpoints. |

No outside record shows when a node made a decision, so the checker bounds only the step at which it takes effect.

### Conditions of the runs

The smaller broker indexes and the touched memory affect the producer, not Lockstep. The sample of 8 sinks applies only above 20 million events, but
run 13's choice of short windows and the absence of broker faults did weaken the evidence. `test_promises.py` rightly asserts no time on a shared machine;
`simulation_recovery` enforces the 10 s in simulated time. The benchmark checks that timed out are no evidence, and were not repeated.

These are all the runs with an idle timeout (1 s) and the stricter checker. Each had 3 nodes on one overloaded machine, 2,000 events per second for 60 s, a checkpoint
every second, default indexes, and the reference for all 40 sinks. They do not replace runs at 200,000 per second. No row differed, and no new rule raised an alarm.

| Seed | Fault | Overrides | Failed checks |
|---|---|---|---|
| 425440753 | Leader killed | 739 | `input_rate`, since the recorder was ready 14 s late. `store_size`, see below. |
| 251248794 | One of 3 brokers paused for 5 s | 2,155 | `input_rate` (25 s) and `recovery_time` (27 s). `overrides` for 32 `raise_clock`, by a rule that is unchanged. |
| 772588349 | Leader killed | 1,211 | None |
| 593603622 | Leader killed, after the further fix of bug 102 (25545a6) | 850 | None |

The 32 records were appended in the last second before the pause, and were still unreadable at their last sample, before or during it. Their steps lie within 300 ms of the
pause's end, so they are probably right, and the samples were missing. Accepting a time without samples would excuse any raise during it, so the rule stays.

### `store_size` counts from the publication (3e72c35)

It is as strict for the log, the manifests, finished jobs, unsaved parts and parts without output. For a part with output it is weaker by the time until the consumer has its checkpoint's
rows. That is necessary, since the output exists nowhere else, and `recovery_time` and `durability` bound that time. It still failed in the first run above, which showed another
cause of [bug 102](bug-102-obsolete-objects-in-the-store.md).

## Changes after release 0.2.0

| Test | Without the fix | Verdict |
|---|---|---|
| Slow link, 20 to 60 s | Times out on 256570b. | As strict: the bug is a stall. It takes 14 s on the busy machine. |
| Quota, 50 to 100 s | Times out on 897b4eb, and with bug 238's fix reverted. | As strict. It takes 56 s on the busy machine, including the broker's start. |
| Bug 92, 20 to 120 s | Both cases fail on 897b4eb with the bug's error. | As strict. The bound on RSS, dropped by 3ec890e, has been back since 5a52c3b. |
| Bug 155, a repair instead of a skip | All three cases are refused on 256570b. | The same totals, with more operators. The bug rightly stays open, with a marked test. |
| Bug 68, the kill waits for the record | 256570b fails only because it writes no record. With the reading of the record reverted, the row repeats. | Narrower, but a marked test covers the earlier kill. |
| `varchar-rollup`, with `--allow-changes` | It could no longer fail for the refusal. | The refusal is right: 256570b fails `declared_length_through_rollup`, so the results change. The test now also requires the refusal, and still counts every event. |
| Bug 269, a refusal instead of one group | Fails when reverted. | It excludes the wrong rows, but is weaker: the saved state was right, and the refusal names no way to keep it. The earlier case is back as an expected failure. |
| Bug 94, a ratio of times | Fails on 897b4eb. | Load during one checkpoint could fail it. It now counts the firing epochs that end between a cut and its snapshot, with the same bound of 16: there are 5, and 31 when reverted. |
