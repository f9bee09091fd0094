# Bugs 636 and 639: a moved sink lacks each key whose current row is skipped

Found by the testers of the fixes of keyed sinks and of restores. Release 0.4.0 refuses every such move.

**How it showed.** With `lockstep.skip.failing-results` and `600 / SUM(v)`, the old topic had 101 keys and the new one 51.

**Cause.** The rewrite emits each key's current row, which is skipped again. Only the old destination has the last valid one.

**Fix.** The move is refused while the setting can skip a row of the query. Without the setting, a failing row fails the job, whose expression can then be repaired with all state kept.

| Option | Decision |
|---|---|
| Keep each key's last valid row. | Rejected: it is a second state for every key, and existing checkpoints lack it. |
| Refuse only after a skipped result. | Rejected: the rewrite runs beside new input, which can make a key fail before it is written. |
| Refuse the combination. | Chosen. |

The setting stays refused until all keys are emitted; see [bug 668](bug-668-moved-sink-with-a-skipped-row.md). `test_skipped_results_are_refused_until_the_rewrite_is_complete` fails a rewrite after its first checkpoints.

**Test.** `test_a_sink_moves_only_without_skipped_results` in `tests/integration/updates/test_refused_moves.py`.
