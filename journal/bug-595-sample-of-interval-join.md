# Bug 595: `verify --sample` rejects right rows of an interval join

Found by the tester of the operator's tools.

**How it showed.** Each sample reported 1 to 4 of about 15,000 rows as missing, if many records were late.

**Cause.** Whether a late row matches depends on the join's expiration, which the rows and timers of all keys raise. The sample removed the other keys before the join.

**Fix.** A sink with an interval join is verified in full. Replaying in full only after a difference was rejected: a sampled replay could equal wrong rows.

**Cost.** A sample saves no time or memory for such a sink, and `--keyed-only` omits it.

**Test.** `test_a_sample_of_an_interval_join_with_late_records_is_verified`, with planted errors.
