# Bug 381: The check of a key's average keeps an unchanged job from upgrading

Found by the tester of upgrades and the operator's tools, in 1 of 950 generated jobs that release 0.2.0 started and this release resumed. It comes from the fix of bug 307.

**How it showed.** A window aggregate with AVG and an unused COUNT of its BIGINT key feeds a window join, below a temporal join. The store of 0.2.0 is refused
with "was taken with other operators", also with `--allow-changes`. The job resumes with MAX in place of AVG, or without the COUNT.

**Promise.** Checkpoints of both releases open in every later one (ED2). The changelog has no step for it.

**Cause,** from reading the code: `ReplaceNodeAverages` inserts a Calc for its check. That keeps the query's fingerprint, but changes the shape of the reference subtree,
and so the name of its state.

**Test.** `test_an_unchanged_reference_subtree_resumes` in `tests/integration/upgrades/test_second_release_key_averages.py`.

**Failed attempt.** `FormatTreeShape` skipped a Calc that only checks, as the version 1 signature does. The store was still refused, so another part of the
state's name differs too; `subtree_signature` was not examined. A fix must also skip that Calc in the node indexes that `OperatorTree` saves with each entry.

**Fix.** The other part was `subtree_signature`. Skipping the Calc in every name would have lost the state of 0.3.0, which has it. So a subtree takes the name without its
check nodes only if the job has that name and not the other. It then leaves them out of its node indexes for the rest of the job, and still runs their checks.

**Rejected.** Compiling such a query without `ReplaceKeyAverages`. It needs no change of the operator, but a sum that wraps would give a wrong row instead of an error.

**Not examined.** The signatures of 0.1.0 skip check nodes, but its migration assigns the name that has them. From the code, such a subtree would be restored with shifted node indexes. No store of that release with one was recorded.
