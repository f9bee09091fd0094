# Bug 222: release 0.2.0 accepts a checkpoint of this release and drops rows

Found by the tester of the control plane.

## How it showed

A CUMULATE count of 20,000 keys and 30 steps writes an `upsert-kafka` sink with the key `(window_start, CAST(k AS
STRING))`. It runs with `--parallelism 3 --checkpoint-interval 10ms`, and is killed after its second or third
checkpoint, while its windows fire. Release 256570b resumes the store, prints "Finished" and exits with 0. The topic has
213,018, 294,948 and 583,614 of 600,000 rows in three runs, and all of them in a fourth, which was killed after its
final checkpoint. It has all rows if the current code resumes (4 of 4). Checkpoints of 897b4eb lose rows too.

No deliberate rollback is needed for 0.2.0 to resume such a store. In a cluster with nodes of both releases, as during a
rolling update, the old nodes took over another job's newer checkpoint once the new leader was killed.

## The promise

A version refuses a later checkpoint format (ED4, CK9), and restoring a checkpoint loses nothing (B3).

## The cause

The ordering operator of bug 113 (`src/physical/window_order.cpp`) keeps emitted rows under a new state id, but
`kStoreFormatVersion` and `kFingerprintVersion` are those of 0.2.0. That release ignores state for which it has no
operator. It also lacks `omitted_windows` and `skipped_sink_indexes`; their loss was not tried.

## The fix

`kStoreFormatVersion` is 2, so both earlier releases refuse every log entry, manifest and savepoint of this one. Version 1 is read
as before. The cost is that a store cannot return to an earlier release; that takes a savepoint from before the upgrade. Raising the
version only for jobs with new state was rejected, since every new field would need the same decision.

## The test

`test_checkpoint_with_an_ordering_operator_has_a_later_format_version` in `tests/integration/upgrades/test_release_change.py`.
The tests have no binary of 0.2.0, so it checks the version that would make that release refuse the checkpoint.
