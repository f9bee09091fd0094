# Bug 668: a moved sink lacks each key whose current row is skipped

**Found by** the second tester of the fixes of sinks. The new topic had 1 of 2 keys. Release 0.4.0 refuses every such move.

**Cause.** The rewrite of bug 526 emits each key's current row, which `sink.skip.rows` skips again. The state lacks the last valid one.

**Fix.** This was the second bug of its kind, after 636, whose refusal also ended at the first checkpoint after the move. The manifest now lists each rewrite (`SinkRewrite`) from the move until its last
checkpoint is published, and one check at every admission refuses whatever could skip one of its rows: `lockstep.skip.failing-results`, and the id of a row. That also closes the remainder of 636, a
setting that returns during a rewrite of several checkpoints, and the case in which PostgreSQL rejects a stored row of the rewrite.

The id of a key in a `jdbc` sink now starts with `key_`, and stays allowed: it asks for that key to be absent, so a key that no table accepts (bug 571) does not keep the sink from moving.

Keeping the last valid row was rejected for the reasons of bug 636. Copying it from the former destination was too, since a move is the remedy for a lost one.

**Cost.** A move with the id of a row is refused even if that row is no longer current. The id can return once all keys are written.

**Test.** `tests/integration/updates/test_moved_sink_with_skipped_row.py`, which also takes each advised way forward.
