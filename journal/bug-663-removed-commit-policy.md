# Bug 663: another table's policy commits the partial partition of a removed table (open)

Found by the second tester of the fixes of timing and starts. It is the rest of bug 616.

**How it showed.** An hourly and a daily table shared a path. An edit removed the daily one at 04:00, and its day got a success file at once.

**Cause.** `FindMarkPolicies` in `connectors/filesystem/partition_commit.cpp` gives a mark with an unknown policy id to every policy that can parse its time. That suits an edited policy, but not a removed one.

**Fix.** None was tried, for lack of time. A mark could carry its due time, or an edit could record which ids it replaces.

**Test.** `tests/integration/completeness/test_removed_commit_policy.py`, expected to fail.
