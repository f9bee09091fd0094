# Bug 175: An unchanged job no longer resumes if a join key is spelled with OR or CASE

Found by the tester of the SQL fixes. The fixes of bugs 19 and 21 introduced it.

## How it showed

Release 0.2.0 runs a window join on `a.id = b.id OR (a.id IS NULL AND b.id IS NULL)` over BIGINT, and is stopped. The newer binary
refuses the same SQL with status 2: "query 1 ... has changed". With `--allow-changes` its state is discarded, which left a gap of
10 of the 150,000 rows. The old rows were right: in a window join, a key that is no FLOAT or DOUBLE does not change the result.

The same holds for an equality in each operand of an OR, in ON or WHERE, for a null-safe CASE, for `a.k + 1 IS NOT DISTINCT FROM
b.k + 1`, and for `COALESCE(n, 0)` of a NOT NULL key in `GROUP BY n, ROLLUP (u)`. Jobs whose old rows were wrong, such as temporal
joins with those keys, are refused likewise.

## Promise

Savepoints of the previous release are restored (docs/promises.md). The same `run` command resumes from the last checkpoint
(docs/operations.md).

## Cause

`ExposeJoinKeys` rewrites the conjuncts of every join, which changes its keys and therefore its signature. `BindOptionalKey`
changes the projection above grouping sets. Nothing maps the former signature to the new one. None of the recorded plans has such
a spelling.

## Fix

`NormalizeJoinConjuncts` recognizes a window join, and there rewrites a conjunct only for a key that is FLOAT, DOUBLE or nested. Other
keys do not change its rows. In any join, a null-safe equality that stays a key, such as `a.n + 1` of a NOT NULL column, keeps its form,
and so does an OR that only repeats a key. Under grouping sets, an expression that simplifies to a key of every set, and reads no other key, is that key again.

Cost: such a window join runs on one instance if it has no other key, as it did in release 0.2.0. Interval and temporal joins whose keys
have changed still need `--allow-changes`: their state is grouped by the wrong keys, whether or not the input has exposed that yet.

## Test

`test_unchanged_window_join_resumes` in `tests/integration/upgrades/test_second_release_identity.py`, and the 44 jobs of
`tests/plans/256570b-spellings.zst`.
