# Bug 269: A group whose key is a cast MAP splits at the upgrade

Found by the tester of the later SQL fixes. Commits 256570b and 897b4eb do not have it; the fix of bug 235 in e207588c added it.

## How it showed

Release 0.2.0 stopped inside a window of `GROUP BY window_start, window_end, CAST(MAP['y', height, 'x', width] AS MAP<STRING, BIGINT>)`.
The unchanged job resumed, and committed the counts 40,522 and 109,478 for one key instead of 150,000. COUNT(DISTINCT) of a cast MAP, which
Flink rejects, changes too. The rows are right without the cast, without the upgrade, or if the entries were already in the new order.

## Promise

Committed rows equal Flink's (docs/equality.md), and a job resumes only a state that keeps its meaning.

## Cause

MAP keys of a group are compared in entry order, which the cast now changes. `DependsOnMapCastOrder` changes the fingerprint only for MAP_KEYS and
MAP_VALUES, so the saved key is restored and never matches again.

## Test

`test_equal_maps_form_one_group_across_the_upgrade`. Its job without a cast and `test_equal_cast_maps_form_one_group` are the controls.

**Fix.** An operator whose key or DISTINCT argument is a MAP, above a cast of one, has a new fingerprint. The upgrade then refuses the query as
changed, before it writes a row, and the changelog has the step. Reordering the saved keys was not attempted, so such a query loses its open windows.
`test_saved_keys_of_a_cast_map_are_not_resumed` shows the refusal; before it, the same command exited with 0 and two rows. The marked case remains for the lost windows.

The refusal names the way that keeps them: a new job computes them from the input (bug 372).

**Considered for the rest, not built.** Reordering the saved keys moves groups to other key groups, and can make two keys equal. Their sessions or order-sensitive aggregates
cannot be merged without the rows. Keeping the earlier cast for an upgraded query would keep bug 235 in all its later windows.

**A stated limit.** With `--allow-changes` or `--dry-run`, the report said only that the query is replaced. It now has the cause and the way forward too. The marked case is gone, and
`test_saved_keys_of_a_cast_map_are_refused_and_a_new_job_computes_their_windows` checks the whole window in the new job.
