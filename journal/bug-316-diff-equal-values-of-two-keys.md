# Bug 316: `diff` leaves late records unexplained if the key is not in the value

Found by the tester of the fixes to the operator's tools. It is a regression of 1c12a340; commits 256570b and 6cdd2df do not have it.

**How it showed.** A topic with `'value.fields-include' = 'EXCEPT_KEY'` has counts by key. In one window the job counts 1 and 2, and Flink, which keeps a late record of each key, 2 and 3.
`diff` prints `different` instead of `explained`. With other counts, or with `ALL`, it explains the rows.

**Promise.** `diff` explains rows that follow from keeping late records (docs/shadow-run.md), and the migration continues only then (docs/migration.md).

**Cause.** The group of such a sink is the whole window. `HasPayloadWithOtherAttributes` finds the count 2 on both sides under different keys, and prevents the replay.

**Fix.** The replay encodes each matching row and compares its key and headers, so a wrong key is not explained by a late record either. The earlier condition only adds to the text of an unexplained difference.

**Test.** `test_diff_explains_late_records_although_two_keys_have_equal_values` in `tests/integration/cutover/test_handover_verdicts.py`.
It failed before the fix.
