# Bug 641: an edit at the upgrade confuses equal table names in two databases

The tester of the PostgreSQL fixes removed one of two equally named sinks, or renamed and reordered both, in the first start after release 0.4.0. A marker stalled, or the job failed.

A checkpoint of that release has both destinations for the one location hash. The fix of [528](bug-528-equal-names-on-two-servers.md) resolved that with the job's record, but only for the claim. `ResolveAmbiguousSinks` now does so once, before any part of an edit
reads the checkpoint. It costs nothing.

Tests: `test_jdbc_upgrade_edits.py`, with a store that release 0.4.0 has written.
