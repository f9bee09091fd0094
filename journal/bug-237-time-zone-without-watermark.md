# Bug 237: A time zone with the same offsets replaces a query that has no watermark yet

Found by the tester of the edits' fixes. It is a remainder of bug 124, which 256570b and 897b4eb have in full.

## How it showed

One of two partitions is empty, so all windows are open. UTC becomes Europe/London in January. The dry run reports the query as replaced, with a gap.

## Promise

Another time zone keeps the state if it has the same offsets during the query's open windows (docs/changing-jobs.md).

## Cause

`ListRootsInEarlierZones` takes the query's watermark as the start of its open windows, and returns nothing for `kMinWatermark`.

## Fix

Each partition's position has the least WATERMARK value of its rows, which starts the compared range while the query has no watermark. Comparing
the zones over all time was rejected, since UTC and Europe/London differ every summer. The range now also ends after a deferred row.

It costs one pass over each chunk's watermarks and 8 bytes per partition. Release 0.2.0 did not record the value, so a query with rows that it has read still needs a watermark.

## Test

`test_a_time_zone_with_the_same_offset_keeps_a_query_without_a_watermark` in `tests/integration/job_changes/test_state_adoption_limits.py`. The control has one partition.
`test_the_oldest_row_decides_about_a_time_zone_without_a_watermark` checks the rows, and that an older row survives a restart. Both fail at 6cdd2df.
A marked test in `test_remaining_edit_limits.py` shows what remains: the edit is refused. Its store is that of the first test with two partitions, recorded with 256570b.

## The store of 0.2.0

The time of the oldest row is only in the operators' state, in a different encoding for each, and admission reads none of it. A confirmation by the user was rejected: a wrong one would
shift windows, and waiting for a watermark costs nothing. So the edit is refused as undecidable, also with `--allow-changes`, where it could have replaced the query.
`test_the_time_zone_of_an_upgraded_query_changes_once_it_has_a_watermark` replaces the marked test. It follows the message, and checks every window.
