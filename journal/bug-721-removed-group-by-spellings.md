# Bug 721: further spellings of a GROUP BY that Flink removes

Found by the tester of the fixes of SQL. It is a remainder of [bug 551](bug-551-removed-group-by.md).

**How it showed.** A SUM by a repeated PRIMARY KEY was accepted with the key `k + 0`, or beside a COUNT that only a constant condition read.

**Cause.** The rule trusted every aggregate that Lockstep's pruning left, and saw a key only in a bare column.

**Fix.** Only an aggregate on which an output [provably depends](bug-481-ttl-join-columns.md) keeps the operator. A key is also any column under CASE, COALESCE, or arithmetic with 0 or 1. That refused too much ([bug 747](bug-747-group-by-key-bucket-is-refused.md)).

**Test.** The refused cases `group_by_primary_key_plus_zero` and `group_by_primary_key_dead_count`.
