# Bug 312: `late_rows` omitted the drops of removed queries

**Found by** a tester, who compared the status with the audit.

**Symptom.** After a query was removed or replaced, the job's `late_rows` was below the sum of the audit's `drops`, which the manual says it equals.

**Cause.** The total was the sum over the current queries, and a change discards the count of a removed one.

**Fix.** A change adds the discarded counts to an optional field of the manifest. Counts that earlier releases have discarded stay lost.

**Test.** `test_late_rows_include_those_of_a_replaced_query` in `test_stopped_job_status.py`, which failed before.
