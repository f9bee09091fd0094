# Bug 400: an added query over a single file keeps the records after an outlier

Found by the tester of the last leads, from a fuzzer seed of the tester of upgrades. It is open.

**How it showed.** A job read a single file in a union with another table, and passed a timestamp outlier. A query over that file alone was then added.
It committed 87 windows whose records the reference drops as late, and `verify` exited with 1. Without the outlier, or without the union, the rows are equal.

**Cause.** Inferred from those runs, and not confirmed in the code: the outlier rule applies to the union, but not to a query over one partition. The added query
starts with the union's watermark for the file, which the outlier has not raised. So its rows depend on another query of the job.

**Test.** `tests/integration/job_changes/test_added_query_outlier_rule.py`.
