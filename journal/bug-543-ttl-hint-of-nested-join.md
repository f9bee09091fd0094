# Bug 543: a STATE_TTL hint is ignored for a parenthesized join on the right

Found by the tester of SQL.

**How it showed.** `FROM o JOIN (p JOIN r ON ...) ON ...` with a hint for `p` and `r` gave 39,429 rows for Flink's 3,166, and the inner join's state never expired.

**Cause.** `BindJoin` passed the hint only to its left input, while the check of the hint's names saw all tables.

**Fix.** It passes the hint to both. In Flink's plans, a hint reaches joins at any depth of one FROM clause, also with commas or USING, and no subquery.

**Stored queries.** A stored plan outlives a change of the planner, so this fix would not have reached a running job, and nothing would have said so. `FindReplacedOperators` now compares the operators of a stored plan with
those of its text, and a difference is a refusal of the stored query. That also covers bugs 545 and 553. Harmless changes of the planner alter fingerprints too, so those are compared only for a query with a call that bugs 552, 713 or 714 concern.
A query that gains its first TTL gets another source digest, which [bug 719](bug-719-unedited-job-of-the-last-release.md) matches too. Removing the two tables from the hint keeps the state. With the TTL, the query is replaced, because its rows have no stamps.

**Test.** The case `ttl_hint_right_nested_join`, and `test_stored_rewrites.py`.
