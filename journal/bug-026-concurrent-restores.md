# Bug 26: two concurrent restores of one savepoint share a job id

**Found by** the tester of the control plane.

**How it showed.** Two submissions of one savepoint under different names both succeeded. Each job then deleted the other's parts, and one could never resume.

**Cause.** The import checked the job id against the stored log, which has the first job only after its import.

**Fix.** An admission reserves the id in the leader's `JobIdReservations` before it reads the log, and the leader releases it once the record is durable.
Allowing one restore at a time would also do, but many large restores would then exceed the API's timeout.

**Test.** `test_one_of_two_concurrent_restores_is_refused` in `tests/integration/job_changes/test_savepoint_admission.py`. A first version on a directory passed without the
fix, because the import was too quick; it now reads the savepoint through a slow S3 proxy.
