# Bug 44: a refused restore leaves overrides that a later restore adopts

**Found by** the tester of the operator's tools.

**How it showed.** After a refused restore of a newer savepoint, a job restored from an older one exported `idle` overrides that it never made, and its backfill differed.

**Cause.** The savepoint was imported before the job was checked, and an override's key has only the job id and the checkpoint id.

**Fix.** Admission checks the job against the savepoint's own store first. An import also deletes the overrides of its job id that the savepoint lacks, which covers a killed import.

**Test.** `test_refused_restore_leaves_no_overrides` in `tests/integration/job_changes/test_savepoint_admission.py`.
