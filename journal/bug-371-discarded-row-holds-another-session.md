# Bug 371: A row of Flink that consumers must discard also holds another session

Found by the tester of upgrades and the operator's tools, by following the README's advice for bug 126. Commit 256570b reports the repetition without that advice.

**How it showed.** With a gap of 30 s and a cutover at second 600, one key has records at 520, 525, 530, 555 and 580. The job fires the first three before
555 arrives, and commits the session of 555 and 580. Flink merges 555 into the first session if another partition lags, and its idle timeout splits off 580.
`reconcile --publish` tells consumers to discard that row of Flink, and publishes nothing. The three punctual records are then in no row.
If Flink's rows keep the first session separate, each record is counted once. The test writes Flink's rows itself; no Flink job was run.

**Promise.** The documented cutover counts each record once (VA16).

**Cause.** `ClassifyRow` and `is_uncommitted` take every entry of `foreign_sessions` for committed, also one whose payload is in `superseded_payloads`.

**Fix.** The job's emitted and published rows are classified first. The rows of Flink that they supersede are removed, and only then are the missing records determined.

**Cost.** A later command lists the published row as repeated too, with the same row of Flink to discard. A case of
`test_an_overlap_at_a_cutover_is_repeated_only_with_a_shared_record` expected this loss, and now expects the published session.

**Tests.** `test_discarding_a_printed_row_of_flink_loses_no_record` in `tests/integration/commands/test_operator_advice.py`, and
`test_the_other_records_of_a_discarded_row_of_flink_are_published` in `tests/integration/cutover/test_handover.py`. They fail with 652afa5.
