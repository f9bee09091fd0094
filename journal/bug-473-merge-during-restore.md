# Bug 473: a merge of runs continued through a restore

## Problem

A job with spilled runs failed after a rescale, in 1 of 40 runs.

A shard restores its former owners one after another: first an owner's runs, then its mutable table. Restoring the table can flush it or probe the runs, and
both pay for merge steps. That holds for the temporal join, the deduplication with a TTL, and the pending keys of an updating operator. So a merge could be open when the next owner's runs arrived. Their slices
join the runs with the same tier and index, among them the merge's output. The next step appended lower hashes behind them, and the run was no longer sorted.

**Rows could change.** `FinishChange` asserts the order, which is how the job failed. But with more than 64 slices it runs only once in several merge steps. Until then a probe's binary search
can miss entries, which gives a duplicate or an outdated version, and a checkpoint can commit that row. A restore sorts the slices again. No such row was observed in a job. No release has runs.

## Invariants

1. While a tier merges, nothing else adds a slice to the inputs or the output, or a run behind the output. `Restore` therefore ends all merges. The runs are consistent after each step,
   as a snapshot already requires, and a later merge takes the remainder. Each append now asserts the order at once.
2. A stored index means the same run for all slices of a snapshot, so nothing may change the runs between them. Otherwise a key's older entry could follow its newer one in
   well sorted runs. `Restore` asserts that its hashes are outside the range that has seen a change.

## Options

| Option | Verdict |
|---|---|
| No merges until the restore ends | Operators are not told of its end. A large table of an old checkpoint would also leave hundreds of runs to probe. |
| Keep each owner's runs apart | Each rescale would multiply the number of runs, and their merge would upload unchanged state again. |
| **End open merges in `Restore`** | It leaves at most one more run for each tier and owner. |

## Tests

The existing model test restored all owners with no call between them. `ProbesEqualAModelWithChangesBetweenRestoredOwners` flushes, merges, expires and probes between four owners, with 60 seeds.
Without the fix it fails at the assertion of `FinishChange`.

## Other restore paths

From reading: `RunQueue` has no merges, and numbers slices as they arrive. Every operator's snapshot has its runs before its table. An interval join advances the expiry of
its match marks only after a step, when its queue is complete. A regular join restores only runs.
