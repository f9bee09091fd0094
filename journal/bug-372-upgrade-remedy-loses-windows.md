# Bug 372: The remedy for a query that the upgrade changes loses windows

Found by the tester of upgrades and the operator's tools. Only unreleased code has that advice.

**How it showed.** The tester followed the refusal of bug 269. The new job started at `group-offsets`, which 0.2.0 had committed past the boundary. It lost one window and committed
a partial one. Release 0.2.0 also refused `lockstep.window-end.until` for a job with a query without a window.

**Cause.** The advice omitted the new job's start, and used a setting that applies to all queries.

**Fix.** The refusal and docs/migration.md name the start, and take the last committed window as the boundary, so the earlier release needs no edit. A first version
bounded the query with `HAVING window_end <= ...`; a run with 0.2.0 showed that this replaces it there. Refusing `group-offsets` together with `lockstep.window-end.after` was
rejected, as it is right for a job that starts before the boundary. It costs nothing.

**Test.** `test_saved_keys_of_a_cast_map_are_not_resumed` checks the text. `test_query_handover.py` follows the steps with one binary. It was also run with 0.2.0 as the earlier version.
