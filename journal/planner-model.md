# Modelling Flink's planner

## The problem

One query can give different rows depending on the plan that Flink chooses. A HOP sum adds in another order if it is sliced,
a filter before SESSION changes the sessions, and an interval join evicts by the rows that reach it. So the front end has to
arrive at Flink's plan, not at any correct one.

## Options

| Option | Verdict |
|---|---|
| Choose operators while binding each SELECT | Rejected after reading Flink's plans. A HAVING on `window_start` in an outer view moves below the aggregate and stops its slicing, and a VAR_POP that no outer query reads rewrites nothing. Neither is known when the inner SELECT is bound. |
| Embed Calcite | Not tried: it needs a JVM at plan time. |
| Bind to relational algebra, repeat the rewrites that matter, then choose operators | Chosen. The rewrites are filter pushdown, column pruning and aggregate reduction. |

## A wrong guess: only variance rewrites its neighbours

The specification first said that AVG becomes `SUM / COUNT` only beside a VAR or STDDEV. A plan for
`AVG(qty), SUM(qty), COUNT(qty)` showed `$SUM0(qty), COUNT(qty)` and no AVG, so that average wraps in 32 bits. Yet the case
`tumble_integer_overflow` has the same three calls and keeps its AVG. The rewrite is a cost-based rule, which applies to all
calls of an aggregate at once and can apply twice.

"Choose the form with the fewest calls" is wrong for that case: 8 calls would become 7. Flink's cost per input row is

    calls + (1 - exp(-0.1 * keys)) * selectivity of HAVING * output expressions that are neither a column nor a cast

There the rewrite adds 4 such expressions at 0.26 each, which outweighs the saved call by 0.04.
`src/sql/planner/aggregate_reduction.cpp` evaluates this formula for the three forms.

Random lists of 2 to 7 calls, with 0 to 3 further keys, FILTER, HAVING, and TUMBLE or legacy windows, were planned by both
Flink 2.2.0 and Lockstep, and the aggregate functions of the two plans compared. They were equal for all 600 queries (two
seeds). Flink had rewritten 89 of the 479 that have no variance.

The formula is exact only where its inputs are known. See "Checking instead of guessing" below.

## A wrong guess: removing unused aggregates is harmless

The differential fuzzer found a HOP average with other bits. Flink removes an unused call only after it has placed the
projections. If the projection computed something for that call and nothing else, it disappears, and the rule that slices an
aggregate no longer matches, because it expects a Calc. `column_pruning.cpp` reproduces this. On 300 random queries with unused
calls, 48 of them not sliced by Flink, the first model differed in 31 and the present one differs in 3. Those 3 aggregate
`window_end` itself beside an unused SUM or variance. Most of the others had shown that the rewrite above needs a SUM, an AVG
or a variance to start.

One more known difference is a tie in cost, where Flink's choice depends on the order in which its rules ran: it rewrote
`SUM(DISTINCT x), LAST_VALUE(key)` below a second aggregate, which showed in a DECIMAL(38) overflow.

## A wrong guess: unused aggregates are always removed

Two of 2,100 fuzzed jobs had an unused variance below a Top-N, and Flink had rewritten its neighbours all the same. Flink
prunes the input of a ROW_NUMBER only after the rewrite, and looks through a subquery that only selects columns. A computed
column in either select list makes it prune first. So `PruneColumns` runs before and after the rewrite.

On two sets of 144 random aggregates with unused calls, in 18 query shapes and with an overflowing AVG, the first model
differed in 61 and 22, and the present one in 0 and 8. Those 8 filter a partition key by `= constant`, which Flink turns into
a computed column; the first model had them right.

## Checking instead of guessing

Each refinement above fixed some queries and broke others. On 5,000 queries written to stress the rewrite, the model still
chose another form than Flink under grouping sets, in stacked aggregates, on ties and beside unused calls. Above a filter
with LIKE or IS NULL, Flink even estimates other row counts for forms of the same aggregate.

| Option | Verdict |
|---|---|
| Model Calcite's row estimates and rule order | Rejected: ties depend on the order of its rule queue, so the model would be the optimizer. |
| Refuse every aggregate with an uncertain form | Rejected: it refuses an ordinary AVG under ROLLUP, although the forms agree on ordinary data. |
| Compute each form that can be cheapest, and fail on the first row where they differ | Chosen. The forms share their accumulators. |

A form is dropped only if another is cheaper over the whole range of the unknown estimate. The first version put a check
into about 590 of the 5,000 queries, and the present one into about 390. No workload in `bench` has one. The regression with
`key = constant` above is now such a check.

A check cannot cover a choice of operator, such as slicing or the removal of a join, without running both operators. Those
queries are refused, and only if their result depends on the choice.

## Other facts taken from Flink's plans

Each has a case, named `planner_*`, `sql_*` or `session_attached_window`.

- `COUNT(window_end)` becomes `COUNT(*)` and stays sliced, while `MAX(window_end)` does not. So nullability is tracked.
- A string comparison in HAVING on a key moves below the exchange, and so compares in UTF-16 order instead of UTF-8.
- `CAST(event_time AS TIMESTAMP(3))` keeps the type but turns a deduplication into a Top-N, which breaks ties the other way.
- Projections move below UNION ALL, and so see the digits of a timestamp that the union's serialization drops.
- A WHERE that rejects padded rows turns an outer interval join into an inner one, and moves into its input.
