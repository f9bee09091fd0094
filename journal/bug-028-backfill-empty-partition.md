# Bug 28: a backfill differed if a partition was empty

**Found by** the tester of the operator's tools.

**Symptom.** In 8 of 10 windows, the bounded backfill dropped stragglers that the live job had kept.

**Cause.** A bounded table leaves an empty partition out from the start. In the live job it held the watermark until its `idle` override.

**Fix.** The export adds an `end_partition` override at the last change of each partition that timed out and never had a row. Both engines and
the Flink oracle already replay that kind.

**Rejected on paper.** Giving `idle` that meaning in a replay: it would change the canonical order in three implementations, and the rows of
backfills that are under way.

**Cost.** A file that 0.2.0 exported must be exported again.

**Test.** `test_an_empty_partition_holds_the_watermark_until_it_is_idle` in `tests/integration/verification/test_exported_overrides.py`.
