# Bug 400: an added query over a single file keeps the records after an outlier

Found by the tester of the last leads, from a fuzzer seed of the tester of upgrades.

**How it showed.** A job read a single file in a union with another table, and passed a timestamp outlier. A query over that file alone was then added.
It committed 87 windows whose records the reference drops as late, and `verify` exited with 1. Without the outlier, or without the union, the rows are equal.

**Cause.** The outlier rule applies to the union, but not to a query over one partition. A pipeline whose scan mode has no positions takes those of another mode, and took
their watermark too, which the outlier had not raised.

**Invariant.** Without the rule, a partition's watermark is the greatest WATERMARK value before its position, whichever pipeline read those rows.

**Fix.** A position has the ranges of its outliers, and merging ranges keeps their maximum. So `PlanPartitionStarts` computes that watermark exactly. Release 0.2.0 stored no ranges.
Admission already read them from the audit trail, or refused the query, and now stores them in the position.

**Rejected.** Refusing the query if the position has an outlier: the watermark can be decided.

**Test.** `tests/integration/job_changes/test_added_query_outlier_rule.py`, with an outlier after all records, one among them, and a store of 0.2.0.
