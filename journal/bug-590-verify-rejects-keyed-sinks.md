# Bug 590: `verify` and `diff` reject correct keyed sinks

Found by the testers of the connectors, of the operator's tools and of the leads.

**How it showed.** Correct sinks were `different` after compaction, after an added partition, and with `--until` or a job that was ahead.

**Cause.** Each path had its own idea of a keyed sink. A topic of windows had to keep every message, a key's last row was that of the highest partition, and
rows outside the range were dropped before they could replace one inside it.

**Fix.** Both commands use the table of last rows of [bug 527](bug-527-verify-requires-nothing.md). Replaced rows are required only from a topic whose
`cleanup.policy` is `delete`. Timestamps order a key's partitions. A last row outside the range replaces the rows with earlier windows. It was tempting to require
that a compacted key's messages are a suffix of the reference's, but a key that has moved keeps its last message in the old partition.

**Cost.** The loss of a replaced message from a compacted topic cannot be found. A topic whose policy was set back to `delete` after a compaction is `different`.

**Test.** `tests/integration/verification/test_keyed_sinks.py`. For each relaxed rule it plants a lost, a changed, and a repeated or stale row.
