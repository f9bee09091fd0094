# Bug 271: A JSON constructor in a CASE stays a string under three more filters

Found by the tester of the later SQL fixes. It is the rest of bug 246, and commits 256570b and 897b4eb have it.

## How it showed

Flink embeds the inner object of `JSON_OBJECT('a' VALUE CASE WHEN country = 'US' THEN JSON_OBJECT(...) END)` as JSON, and Lockstep as a quoted string, under
`WHERE country IN ('US')`, under `ROLLUP (country) HAVING country = 'US'`, and under `WHERE country = 'US'` if the object holds an OVER aggregate.
`CONCAT(CASE ... END)` gives a string in both engines.

## Promise

Committed rows equal Flink's (docs/equality.md).

## Cause

`AddEqualities` ignores an IN with one value. `HideJsonConstructors` keeps every CASE above grouping sets. `ReduceRelation` derives no constant above an OVER aggregate.

## Fix

`AddSimplifiedEqualities` takes the constants from the normalized filter, with any comparisons that admit one value. Another kind of term on the column, such as LIKE, hides the constant from
Flink. `ReduceJsonCasesBeforePushdown` forwards the constants through OVER, ROW_NUMBER, projections and NOT NULL grouping keys, and only then hides the CASE from the constants of one grouping set.

Of 305 queries that were run on Flink, 273 have its rows and the others are refused. The new refusals are an OR that also reads the column, and a nullable constant that reaches a join through a
subquery's select list. There Flink's result changed with the operators around them.

Cost: those refusals. The filters are simplified only below such a CASE, so other plans stay.

## Test

The cases `json_case_decided_by_in_rollup_or_over` and `json_case_decided_by_simplified_filter` fail without the fix.
