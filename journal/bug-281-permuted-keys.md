# Bug 281: `reconcile` publishes the wrong session after an edit that permutes keys

Found by the tester of upgrades and connectors. It is the rest of bug 257. Commits 256570b and 6cdd2df have it.

**How it showed.** Keys a and b have sessions with equal bounds, of 2 and 3 records. Flink has committed that of a. After an edit that
writes a as b and b as a, `reconcile --publish` writes the 2 records again, omits the 3, and exits with 0. With `LOWER(k)` it writes the 3.

**Promise.** A rollback counts each record once (VA16), and only missing sessions are written (VA18).

**Cause.** `CheckKeysAfterEdit` accepts a committed row if the current query gives its key to any record at the row's start or end. It does
not compare the row's other columns.

**Fix.** The check runs the current query on the records of the row's key and session, in the same pass, and refuses unless that gives the row. Refusing only if
another key reproduces it was rejected: the edit may have changed an aggregate too.

**Cost.** After any edit of the sink, a boundary row that differs for a harmless reason, such as an edited aggregate or a late record that Flink kept, is refused too. The store
lacks the earlier query, so only the operator can tell; `--trust-session-columns` states it.

**Test.** `test_swapped_keys_with_equal_session_bounds_lose_no_session` in `tests/integration/cutover/test_reconcile_sink_rows.py` fails with 6cdd2df.
