# Bug 14: `verify` passed a sink that had lost its rows

**Found by** the tester of the operator's tools.

**Symptom.** `verified` for a deleted directory, for one from an older backup, and for deleted topics, which the command created again.
A stateless query in the same sink hid any loss of window rows.

**Cause.** Only the marker inside the sink said which rows were due. A lost or older marker made fewer rows due.

**Fix.** The store decides too. Every row that a query had emitted at the last checkpoint must be visible, staged in a pending checkpoint,
or under `_pending/`; for a drained job it must be visible. These are read in the order in which a row moves, so a running job's row cannot
escape. Reading a marker requires the job's claim and creates no topic, which also covers `reconcile`, `diff --store` and `audit`.

**Rejected on paper.** Failing when the marker is behind the last released checkpoint: that is normal for a rolling sink. Using the
manifest only for a drained job: a sink is restored from a backup mostly after a crash.

**Cost.** `verify` reads the unpublished output, and compares a second time if the checkpoint is ahead of the marker.
`test_rows_beyond_the_marker_may_be_missing` had asserted the bug: a stopped job with a deleted file and a lowered marker passed. It now
expects `different` there, and shows the tolerance on rows that await a roll.

**Test.** `tests/integration/verification/test_lost_output.py`.
