# Bug 657: the move of one sink repeats the whole table in another

Found by the tester of the fixes of keyed sinks. Release 0.4.0 refuses every such move.

**How it showed.** Two INSERT statements had the same totals. After one sink had moved, the other topic had 200 messages for 100 unchanged keys.

**Cause.** The rewrite of bug 526 runs in the operator, whose rows reach all of its sinks.

**Fix.** The edit is refused unless all sinks of that operator move together, as they do after a lost store. Routing the rewritten rows would need a flag on each row through every
exchange and spill, because the rewrite shares its batches with ordinary changes.

**Cost.** The second sink needs a new destination too.

**Test.** `test_a_move_repeats_no_row_in_another_sink` in `tests/integration/updates/test_refused_moves.py`.
