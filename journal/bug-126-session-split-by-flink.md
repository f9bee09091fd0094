# Bug 126: a session that only Flink has split is in both engines' output

**Found by** the review of the known issues. It has no fix, and is [a stated limit](../docs/changing-jobs.md#what-reconcile-cannot-decide).

**Symptom.** Flink's idle timeout ends a session before a cutover, and Flink commits that part. Lockstep keeps the session open, and emits all its
records after the cutover. In the test, 6 records are counted as 8.

**Why `reconcile` cannot fix it.** Take two runs with the same input, of which Flink splits the session in only one. The job's right row has 6 records
in one run and 4 in the other. The job reads only the input, so it emits the same row in both, and no sink can retract a row. The duplicate exists before
`reconcile` runs. A fix must therefore make the job withhold every session that spans the cutover until Flink's rows are final.

**Why the job does not withhold them.** This was analysed, not built. `reconcile` could publish such sessions as it does those that a replaced query omits. But
Flink publishes nothing that shows when its rows are final; only the operator's `--flink-until` does. Until that command, the job would have to do one of two things:

- Advance its completeness markers, which would then be false for every session that is open at the cutover, in every migration. Without the command, all are lost.
- Hold the markers of its session sinks for an unbounded time, until an operator acts.

Both replace a rare duplicate, which the command detects, with a failure in every cutover. A rollback has no such duplicates, since its two
conditions are disjoint under any schedule ([session-handover.md](session-handover.md)). A session that is in part in each engine's output counts each record once.

**What was removed.** The command named only the job's row, and left it to the user to find Flink's. It now prints each row that consumers must discard,
and keeps reporting it after Flink's row has expired.

**Tests.** `test_a_session_that_only_flink_split_is_never_called_reconciled` in `test_reconciled_sessions.py` checks the verdict.
`test_the_row_that_consumers_must_discard_is_printed` covers the output.

## The attempt to withhold the sessions

The first of the two designs was then built. The job omitted every session with a record at least one gap before the cutover, and `reconcile`
published those, less the records of Flink's rows. The marked test passed. The change was removed for what it did to cutovers without any disagreement:

- In `test_cutover_divides_every_sink_without_a_gap_or_a_duplicate`, the first Vireo session sink that it compares lacked 108 sessions.
- A job whose only session spans the cutover finished with an empty sink and the final completeness marker. A consumer that bills at the marker loses that session.

No narrower condition exists, since Flink's idle timeout can end a session between any two records. Holding the marker instead would stall every session sink
until an operator acts, also where the other side is a Lockstep job or a backfill and no `reconcile` follows.

## Rows that `reconcile` itself repeats

The same report names too late a `--flink-until`, and a wrong directory has the same effect: the command publishes records that Flink has committed or
commits later. Every later command printed `reconciled`, because only the job's own rows were compared with Flink's. The rows in the log's `published_rows` now are too.
Two identical rows must both be visible for that. `test_a_published_row_that_flink_commits_later_is_repeated` fails with 6cdd2df.

## No fix exists

Reviewed again after 0.4.0. A fix must give each record one row, keep the markers true, and need no operator. The two runs above have the same input and differ only in Flink's wall-clock idleness, so a job
that reads only the input emits the same row in both, and it is wrong in one. Reading Flink's output does not help either: an absent row may be one that Flink has yet to commit, and nothing that Flink writes says that
it is final. So the job must either wait for the operator's statement or risk the repetition. `test_records_of_a_session_that_only_flink_split_are_counted_once` stays an expected failure.
