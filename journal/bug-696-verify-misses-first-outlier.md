# Bug 696: after an upgrade, the reference misses an outlier in a table's first record

Found by the tester of the operator's tools.

**How it showed.** `verify` rejected right totals of a job of 0.4.0 that reads a file table in both orders. It came from the fix of bug 511.

**Cause.** `FindOutliers` took every override at a row's position, except `advance`, for a given outlier. `end_legacy_clock` is at position 0.

**Fix.** Only the kind `outlier` counts, as in the merge.

**Test.** `test_an_outlier_in_a_first_record_is_found_beside_another_override`.
