# Bug 199: Two kinds of unchanged query of release 0.2.0 no longer resume

Found by the tester of the planner's and the edits' fixes. It came with the fixes of bugs 191 and 180, or with those that they
complete.

## How it showed

Commit 256570b runs and stops a job, and the same `run` command now exits with status 2: "query 1, which writes 'pairs', has changed".
`--allow-changes` would replace the query, and discard its state. Both commits give Flink's rows for these queries.

- A deduplication with `PARTITION BY CAST(window_start AS TIMESTAMP(3)), id`, without `window_end`. The changelog does not list it.
  Without the cast, or with the cast in a subquery, the job resumes.
- `NULLIF(id, -1)` with `GROUP BY ..., id, id = -1, ROLLUP (ms)`. Likewise `a AND b AND c` with the key `a AND b`, and `n % 2` with the key
  `MOD(n, 2)`. The changelog lists other spellings of a key, but these keys are in every grouping set, where no spelling changes a row.

## Promise

The same `run` command resumes a job (docs/operations.md), and checkpoints of release 0.2.0 open as they are (CHANGELOG.md).

## Cause

`CreateRank` uses the keys of `RemoveBoundCasts` even if they contain only one bound, so that the operator has no window either way.
`GroupingBinder::BindOptionalKey` follows `ExposeKey` and `ConvertCall` also if the key is in every grouping set. Each changes the
expressions by which state is identified.

## Fix

`RemoveBoundCasts` returns the written keys unless it finds both bounds. `BindOptionalKey` ignores the spelling of a key that is in every
grouping set if its arguments can be computed in every set too (`IsRedundantKey`). Being in every set is not enough: with the keys
`a AND b` and `ROLLUP (a)`, computing `a AND b AND c` from `a` would give other subtotals. No attempt failed.

A deduplication by both bounds, with a cast of either, keeps its new plan: it is now a window deduplication, as in Flink (bug 191).

## Test

`test_unchanged_query_resumes` in `tests/integration/upgrades/test_needless_plan_changes.py`. All of its cases pass at commit 256570b.
