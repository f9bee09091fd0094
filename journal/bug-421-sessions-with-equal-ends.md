# Bug 421: Flink takes sessions with equal ends for one window

**How it showed.** A window join of two SESSION aggregates matched 2 of 21 rows in Flink that Lockstep padded.

**Cause.** Flink's window join and Top-N ignore `window_start`, although the query equates it or partitions by it. For other windows the end determines the start. Probes showed it for inner, left, full, semi and anti joins, and for
a Top-N of session aggregates. Aggregates over attached sessions were equal, since they must group by the sessions' keys.

| Option | Verdict |
|---|---|
| Ignore the start too | Rejected: the rows contradict the SQL, and both engines store the start once for each window, so their state would change. |
| Refuse every such operator over sessions | Rejected: the first row of each session, and a join of sessions with their own totals, are ordinary and equal. |
| Refuse unless the keys determine the start | Chosen, as a [finding](refusals-as-findings.md). They do if they include all keys of one set of sessions, or `CAST(window_start AS STRING)`, which is the rewrite. |

Of 35 probes, the 7 that differed are refused, as are 3 that were equal; each of these 10 equals Flink with the rewrite.

**Wrong guess.** That a deduplication of session rows would differ too. In that probe Flink pruned the unused session key, lost the window, and ran an unbounded operator with both bounds as keys. The rule does not model that, and refuses it.

**Test.** The refused case `sessions_with_equal_ends` and its rewrite, and `RefusalRules.SessionsWithEqualEnds`.

**Stored queries** are now refused too: see [stored-refused-queries.md](stored-refused-queries.md).
