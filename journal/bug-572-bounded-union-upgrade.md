# Bug 572: a job of 0.3.0 with a stateless branch over a bounded topic cannot be upgraded

**Found by** the tester of the operator's tools. It is [bug 479](bug-479-bounded-union-upgrade.md), which has the cause, the fix and the test.
