# Bug 96: `audit --overrides` crashed after a query with a hint was removed

**Found by** the tester of the operator's tools, as a segmentation fault.

**Cause.** A hint makes a table of its own, which leaves the plan with its query. The export looked up the name of each override's table by index.

**Fix.** The export omits the overrides of tables that the plan no longer has. No query could replay them, so this costs nothing.

**Test.** `test_overrides_are_exported_after_a_query_with_a_hint_was_removed` in `tests/integration/verification/test_stored_replays.py`.
