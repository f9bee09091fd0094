# Bug 689: an updating query's sink cannot get other columns, although the manual says to move it

Found by the tester of the operator's tools.

**How it showed.** One edit moved the sink of running totals and widened a column. It was refused as a change of expressions, with the advice to start a new job, which loses the totals of expired input.

**Cause.** The sink's casts are part of the query's fingerprint, and any change of that was refused, because a key that does not change again would keep its earlier row. A new destination has no earlier row.

**Fix.** The expressions above the state may change in the edit that gives the sink a new destination, into which every key is rewritten.

**Cost.** None.

**Test.** `test_a_moved_sink_gets_every_key_with_the_new_expressions` in `test_refused_moves.py`.
