# Bug 668: a moved sink lacks each key whose current row is skipped (open)

**Found by** the second tester of the fixes of sinks. The new topic had 1 of 2 keys. Release 0.4.0 refuses every such move.

**Cause.** The rewrite of bug 526 emits each key's current row, which `sink.skip.rows` skips again. The state lacks the last valid one.

**Left to try.** `CheckUpdatedTableCanMove` could refuse it, as for bug 636. That was not built, because a key that no destination accepts, as in bug 571, would then keep its sink from ever moving.
A refusal should tell a skipped key from a skipped value.

**Test.** `test_moved_sink_has_all_keys` is expected to fail.
