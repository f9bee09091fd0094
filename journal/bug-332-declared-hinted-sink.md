# Bug 332: a hinted sink cannot become a declared table

Found by the tester of the fixes to edits and upgrades. It is a regression of eefbfeb6, the fix of bug 103. Commit 6cdd2df does not have it.

**How it showed.** A query writes `template /*+ OPTIONS('path' = 'output/totals') */`. An edit appends a CREATE TABLE with that path, and inserts into it.
The query is reported as removed and added, and the job fails with "the destination of the new sink has rows that this job wrote through a removed table".
Commit 6cdd2df calls the query unchanged. Both commits fail likewise if a sink gains its first hint or loses it, even one with only `sink.parallelism`.
The earlier SQL then resumes.

**Promise.** A query that differs only in its sink's name or in harmless options is unchanged (ED7).

**Cause.** A renamed sink is recognized by its table index. `ReserveHintedTables` passes a hinted sink's index only to another hinted sink, and otherwise
keeps it reserved. It does not compare locations.

**Fix.** A new sink with the location of a removed one takes that sink's index if either is hinted. The table that had the index gets the new sink's, so no other table moves
(`SwapSinkIndexes`). The spec therefore also reserves declared tables. It costs a third compilation at such an edit.

**Test.** `test_a_sink_keeps_its_query_under_a_new_declaration` in `tests/integration/job_changes/test_edit_side_effects.py`. The control renames a declared sink.
Its hinted case failed before the fix. `test_a_sink_can_gain_and_lose_a_hint` runs a sequence of such edits.
