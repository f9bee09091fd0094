# Bug 43: `savepoint inspect` passes a savepoint that cannot be restored

**Found by** the tester of the operator's tools.

**How it showed.** A flipped bit in unpublished output, or a damaged or missing override object, passed `inspect`.

**Cause.** It read only the state. The savepoint did not list its overrides.

**Fix.** `VerifySavepoint` reads all that a restore reads. A new savepoint lists its overrides with checksums, and a restore checks them too.
The overrides of an older savepoint have no checksums, and remain unchecked.

**Test.** `test_inspect_reports_every_damaged_or_missing_object` in `tests/integration/job_changes/test_savepoint_admission.py`.
