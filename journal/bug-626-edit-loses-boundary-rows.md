# Bug 626: an edit that keeps a window's state loses the deduplicated rows that wait for a lagging table

Found by the tester of the operator's tools.

## How it showed

A window counted the union of a deduplicated topic and a lagging one. An edit added a HAVING on the key and kept the state. 7 of 12 windows then lacked the records that had arrived exactly at their watermark.

## Cause

Such rows wait in the operator that assigns their consumer's watermark. Its state id was a hash of the consumer's signature, which the edit changes, and only states with a `StateName` are adopted.

## Fix

The consumer's `StateName` lists the ids of those operators, so they move with it through every adoption. A name of release 0.4.0 has none, and takes them from the plan before the edit.

Deriving the ids from the name, as for an idle input, would have changed them for stored jobs. The id decides the key group of a single instance, so that needs a migration.

## Limit

A repair does not know the earlier plan. So it keeps those rows only if the job has been submitted once under this release before.

## Test

`test_an_added_key_condition_keeps_the_deduplicated_rows_of_the_leading_table` in `test_edits_with_lagging_table.py`.
