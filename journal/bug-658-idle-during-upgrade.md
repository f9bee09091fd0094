# Bug 658: tables that are idle during the upgrade do not get the fix of bug 85

Found by the tester of the timing fixes.

## How it showed

Release 0.4.0 stopped while both tables of a union were idle. The new release resumed at once, the join above advanced, and both due windows of the union were dropped.

## Cause

`follow_idle_tables` is recorded only when a table becomes idle ([bug 85](bug-085-idle-table-stalls-join.md)). A downtime of over 1 s makes the tables active anyway, but a quicker resume did not.

## Fix

A skippable table that is restored as idle without that override becomes active for one step, as it does without `propagate_idleness` ([bug 430](bug-430-table-idle-before-the-operator.md)). That costs two overrides for each partition, once.

## Test

The tester's scenario, with a binary of 0.4.0 on a running broker, fails before the fix and passes after it. The repository has no such binary. `test_idle_union_upgrade.py` resumes a recorded store instead, but
**it also passes without the fix**, probably because the recorded broker's restart counts as a failover, which makes the tables active.
