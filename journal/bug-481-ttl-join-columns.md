# Bug 481: the columns that a join with a TTL stores

In Flink, a row that equals a stored one renews its TTL. So the result depends on which columns the join stores, and Flink prunes them
after it has simplified the query. Bug 464 was the first case, and was answered with a list of refused forms.

The guess that this list was nearly complete was wrong. A generator made for the question gave every column three or four values,
and drew expressions in, below and above the join. 207 of the 4,723 queries that Lockstep accepted differed from Flink. The smallest
have `IFNULL` or `IS NULL` of a NOT NULL column, a CASE with equal branches, or `ARRAY[a, b][1]`. The others were not traced.

| Option | Outcome |
|---|---|
| Extend the list | Rejected: it is the mechanism's second bug, and the model of the optimizer is frozen. |
| Refuse every TTL on a regular join | Rejected: that is ordinary use. |
| Accept a TTL only if each stored column has a use that no simplification can remove, such as a key or an unchanged output | Too narrow if "use" means a spelling: CASE, COALESCE and OR are ordinary. |
| Accept a column if the result provably depends on it | Chosen. |

**Fix.** A simplification keeps the value of an expression, so it cannot remove a column on which that value depends. `DependenceProver` searches for two rows that differ only in the column, satisfy the conditions that Flink can know, and give different
results. It interprets only what Flink's simplifier does, and takes other calls for arbitrary functions, so it needs no valid JSON or matching pattern. For a column of the join's condition, both rows must also have a match, or else the test
could become a filter of one input. `RequiredColumnTracer` carries the proofs from the sink down to the join. A column without a proof is refused, unless it is constant. This replaces the list of constant conditions, and
also serves bugs 545 to 547.

IFNULL differs in the other direction: Lockstep omits the fallback of a NOT NULL value, and Flink does not. The binder marks that, and it is refused above such a join.

**Check.** A generator drew joins with nested expressions in the select list, ON, WHERE and an aggregate above, and compared the columns below the join in both printed plans. Its first run found two further forms, which are now refused: `LIKE '%'`, and an input
whose only column a filter makes constant, for which Flink stores another. A second run of 2,000 queries found a contradiction inside IF, which is refused too. Lockstep accepted about 1,380 of them and refused 605, of which 281 had other columns. The differences that remained
were constant or repeated columns, or faults of the script that read the plans. The generator is not part of the fuzzers. None of the 19 workloads is refused, and one of 2,000 generated jobs is, for an OVER aggregate in a dead branch.

**Cost.** Some joins are refused although both planners store the same columns. Those that were read all had a redundant or contradictory condition, a constant NULL, or an element of a constructor. Selecting the column as well keeps a stored query's state;
simplifying the expression replaces the query. The search is bounded, so it can miss the proof for a very long expression.

**Test.** The refused cases `join_ttl_*`, `RefusalRules.JoinWithTtlNeedsACertainUseOfEachColumn` and `test_stored_rewrites.py`.
