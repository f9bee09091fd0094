# Bug 291: `reconcile` repeats the sessions of Flink that expire before the first `--publish`

Found by the tester of the leads. Commits 256570b and 6cdd2df have it. It is the rest of bug 142, which the fix of bug 256
widened.

**How it showed.** Flink commits a session that spans a rollback, and `reconcile` without `--publish` prints `reconciled`. Flink's
row then expires from its topic, or its file is archived, while the input remains. `reconcile --publish` writes the session to the
job's sink and exits with 0. No late record is needed. If the row is kept, nothing is published.

**Promise.** The documented cutover and rollback count each record once (VA16).

**Cause.** Only a command with `--publish` records the rows that it has seen, and the absence of any other row counts as proof
that Flink never committed it. A topic's start offset above 0 shows that rows have expired, but the command does not report it.

**Fix.** Before it calls a session missing, the command looks for evidence that Flink's output has lost rows of that age, and refuses if there is some:

- A partition of Flink's topic starts above offset 0, and its first row does not end before the earliest row that could hold a missing record.
- The input gives a session that only Flink emits and that ends at or after that time, and Flink's output has no row up to its end.

`--trust-flink-retention` overrides both. The cost is another read of the truncated partitions, and of the input if such a session may exist.

**The rest.** A directory keeps no trace of a deleted file. If Flink has no session between the boundary rows and the boundary or `--flink-until`, a directory without
those rows equals one that never had them. Recording the rows in a command without `--publish` was rejected: that command must write nothing, and rows can expire before it too.

**No rule can decide it.** Take two histories with the same input, store and arguments. In one, Flink never committed the session, and it must be published. In the other, Flink committed it
and the file was deleted, so it must not be. The command reads the same bytes in both, so it is wrong in one unless it refuses both.

That refusal was tried: a directory had to have a row that ends before the missing session, on its side of the boundary. The open case passed, but 20 other tests of the 36 that were run
failed, among them the plain cutover and the plain rollback. After a rollback the boundary sessions are Flink's first rows, so the command of release 0.2.0 would need
`--trust-flink-retention` as a rule, which also turns off the checks that have evidence. It was not kept.

**The user states it.** A session that is absent from files is now undetermined, and is not published, unless the command has `--trust-flink-files`. That option keeps the checks that have
evidence. An earlier row in the directory was rejected as proof, since files of parallel writers are not archived in the order of their rows.

**Tests.** The last two of `test_reconcile_after_retention.py`, `test_the_absence_of_a_file_decides_nothing` and
`test_reconcile_does_not_repeat_a_row_of_flink_that_expired_after_a_check`.
