# Bug 317: a logged row disables the check for expired rows of Flink

Found by the tester of the fixes to the operator's tools. It is the rest of bug 291. Commits 256570b and 6cdd2df have it.

**How it showed.** At a rollback, a first `reconcile --publish` is pending, and logs one row of Flink. Flink then commits a boundary session and two later ones, and all files but the last are
archived. The next command publishes the boundary session again and exits with 0. Without the first command it is refused.

**Promise.** The command refuses to call a session missing if Flink's output starts after a later session of Flink (docs/changing-jobs.md); VA16.

**Cause.** `ReadCommittedSessions` computes `min_flink_ends_` from the logged rows too, so Flink's output seems to start at the logged row.

**Fix.** Only visible rows count for the start of Flink's output.

**Test.** `test_a_session_that_is_archived_after_a_pending_command_is_not_repeated` in `tests/integration/cutover/test_handover_verdicts.py`.
It failed before the fix.
