# Bug 610: the recorder misses a manifest

**Found by** one full test run: `test_promises_hold_when_the_leader_is_killed` failed with "was deleted before it was read" for manifest 39.

**Cause.** The recorder polls the store's log, and then reads the manifest that an entry names. A job deletes a manifest once later ones have replaced it, which at its end or at an edit takes
milliseconds. The recorder's thread also lists the store, so it can be further behind. This is from reading: the failed run's files were not kept.

| Option | Decision |
|---|---|
| Skip a missing manifest. | Built, and rejected: `durability` would not check it, and `after_checkpoint` would report its rows as early. |
| Poll in a thread of its own. | Rejected: it only shortens the race. |
| A bucket with versioning keeps the deleted objects, except for parts. | Chosen. The recorder reads every manifest, however late it is, and still fails if it cannot. |

**Test.** `test_the_recorder_reads_the_manifests_that_the_job_has_already_deleted`. The product did not change.
