# Bug 38: The upgrade keeps another key's state, or accepts a changed option

Found by the tester of the known issues, at commit 256570b.

## How it showed

After an upgrade from 0.1.0, a query that groups by `` `user`.id `` emitted its open window with the keys of `` `user.id` ``. The first resume
of a `lockstep run` store also accepted another CSV delimiter without `--allow-changes`.

## Cause

Release 0.1.0 gave aggregates with equal display text for their keys one combiner, which computed the keys of the first. The report
suspected that two queries get one state id. That is not needed: the final aggregates have different ids, and the second has the wrong content.

## Fix

The migration compares each aggregate's grouping signature in both schemes. A query whose old signature equals that of an earlier aggregate,
although its keys differ, counts as changed, and the log says why. Its keys were never stored, so it can only be replaced, with a gap.

## Test

`test_query_does_not_adopt_the_state_of_another_key` in `tests/integration/upgrades/test_first_release_identity.py` fails without the fix.

## The changed option

The changed option cannot be detected. `lockstep run` of 0.1.0 stored neither SQL nor options, so two jobs that differ in a delimiter and have
not emitted a row leave equivalent stores and sinks. Any rule that refuses the SQL with `|` for one also refuses the other, unchanged job.
So both are refused until the user confirms the options with `lockstep.upgrade.options-unchanged`. The next checkpoint stores them, and the setting then has no effect.

`--allow-changes` was rejected as the confirmation, since it also consents to discarding state. A setting reaches `run`, `submit` and the HTTP API alike, whereas a flag needs a field in each.
`test_unsaved_options_are_confirmed_once` replaces the marked test.
