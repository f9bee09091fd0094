# Bug 229: the current attempt creates an archived file again

Found by the tester of the promises. Commit 897b4eb has it. Commit 256570b has no `published-CHECKPOINT` record.

**How it showed.** A consumer deleted a sink's file once `_lockstep/published-CHECKPOINT` covered it. The file then appeared again, so
its rows were delivered twice, and the job exited with 0.

| Trigger | Passes if |
|---|---|
| Two tables roll files in one path, and one upload of a rolled file is slow. No node fails. | Both queries write one table. |
| A leader is killed while its request for the record is under way, and the record arrives during the successor's upload of that file. | The record arrives before the successor starts. |

**Promise.** A consumer may move or delete the files up to that record, also while the job runs, and no recovery creates them again (`docs/stores.md`).

**Causes.** `CompletenessTracker::UpdateMarker` calls `FinalizeOutput` for each table of a path at the same time. Both rollers create the
same file, and the faster one writes the record. In a recovery, `FilePublisher` keeps the record's value from its receipt, which was read
before the upload began. Both late writers belong to the current attempt, so a check of ownership does not stop them.

**Fix.** After it has staged a file, a roller reads the roll log again, and a recovering publisher the record (`bug-024-archived-files.md`).
The tables of one path also take turns in `FinalizeOutput`.

**Test.** `tests/integration/file_sinks/test_archiving_races.py`. Both triggers fail with 897b4eb.
