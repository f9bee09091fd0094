# Bug 626: an edit that keeps a window's state loses the deduplicated rows that wait for a lagging table

Found by the tester of the operator's tools.

## How it showed

A window counted the union of a deduplicated topic and a lagging one. An edit added a HAVING on the key and kept the state. 7 of 12 windows then lacked the records that had arrived exactly at their watermark.

## Cause

Such rows wait in the operator that assigns their consumer's watermark. Its state id was a hash of the consumer's signature, which the edit changes, and only states with a `StateName` are adopted.

## Fix

The consumer's `StateName` lists the ids of those operators, so they move with it through every adoption. A name of release 0.4.0 has none, and takes them from the plan before the edit.

Deriving the ids from the name, as for an idle input, would have changed them for stored jobs. The id decides the key group of a single instance, so that needs a migration.

## A repair of a job of 0.4.0

A repair is recognized by its outline, and took the ids from the repaired plan, so it lost those rows unless this release had admitted the job before. It now takes them from the stored plan, at no cost.
`test_repair_after_upgrade.py` shows that with a job that has failed under 0.4.0.

## Test

`test_an_added_key_condition_keeps_the_deduplicated_rows_of_the_leading_table` in `test_edits_with_lagging_table.py`.
