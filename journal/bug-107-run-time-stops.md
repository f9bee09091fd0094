# Bug 107: Some accepted jobs fail on data for which Flink gives rows

Found in the list of the fuzzers' declared stops.

## Attempted

`REQUIRE_NOT_NULL` failed the job for an overflow of a NOT NULL DECIMAL under every call that is not DECIMAL. Flink handles that NULL normally in a condition, beside a nullable operand, in
TRY_CAST, in a JSON constructor and in the sink's cast. Passing it on there gave wrong rows where Flink rewrites the condition (bug 325), so it was undone.

## Kept

The other stops prevent a placeholder such as -1, as for a NULL value under `LAG(x, 1, 0)`, or a value that depends on Flink's cost estimates. Only the data show whether a query meets one, so a
refusal at plan time would hit ordinary queries. `lag_not_null_default_of_null_value` in `tests/open_bug_cases` shows one.

## Closed as a documented failure

docs/functions.md lists the stops. The two cases are in `tests/failing_cases`, whose test expects the error and its rewrite. Both rewrites are recorded from Flink in `tests/cases`.

## Flink's value in the outermost SELECT

118 queries ran in Flink with such a NULL. Its code passes the NULL through strict functions, and writes a placeholder of the *column's* type if that is NOT NULL. So `t - LAG(t, 1, 0)` is NULL and
`LAG(t, 1, 0) + 10` is -1. If the sink casts any column, every column keeps its NULL.

`ResolveSelectedNulls` gives those values to the items of the outermost SELECT that apply only listed functions. It accepts known forms, where the undone attempt had listed the unsafe ones.
74 of the queries now give Flink's rows, the other 44 still fail the job, and none differs silently. Only the last Calc changes, so no state is renamed.

Wrong guesses, both found by those queries: that only the cast column keeps its NULL, and that the guard of LAG always surrounds its value (a test for NULL moves into it).

A select list with a ROW_NUMBER is left out, since Flink computes it below that operator, as in [bug 715](bug-715-half-pair-beside-row-number.md).

It stays open in a view or subquery, where the value depends on whether Flink merges the projections, and in conditions, COALESCE, constructors and below state, where it depends on its simplifications.
The cases `lag_not_null_default_of_null_value` and `undeclared_nulls_in_select_list` failed before; `tests/failing_cases` has the rest.
