# Bug 372: The remedy for bug 269 loses windows at `group-offsets`

Found by the tester of upgrades and the operator's tools, by following the refusal and the README.

**How it showed.** Release 0.2.0 finished the windows up to second 20 under `lockstep.window-end.until`, and committed the offset of second 35 to its group.
The new job had `lockstep.window-end.after` and the default startup mode. It omitted the window from 20 to 30, counted 5 of the next one's 10 records, and passed `verify`.
At `earliest-offset` its rows are right.

The remedy cannot be started in two cases:

- Release 0.2.0 refuses `lockstep.window-end.until` if the job also has a query without a window.
- A cluster prints the refusal after its new nodes have written a log entry of format version 2, so release 0.2.0 no longer opens the store. It needs a savepoint
  that it has created. The remedy for bug 279 also resumes the job with that release.

**Promise.** The documented cutover counts each record once (VA16).

**Cause.** The message of `CheckJobMatchesManifest` does not say that the new job must start before its first window. The earlier job always reads past the boundary.

**Fix.** The refusal and docs/migration.md name the start, and take the last committed window as the boundary, so the earlier release needs no edit. A first version
bounded the query with `HAVING window_end <= ...`; a run with 0.2.0 showed that this replaces it there. Refusing `group-offsets` together with `lockstep.window-end.after` was
rejected, as it is right for a job that starts before the boundary. It costs nothing.

**Test.** `test_saved_keys_of_a_cast_map_are_not_resumed` checks the text. `test_query_handover.py` follows the steps with one binary. It was also run with 0.2.0 as the earlier version.
`test_the_remedy_for_cast_map_keys_names_the_start_of_the_new_job` in `tests/integration/commands/test_operator_advice.py` checks the message.
