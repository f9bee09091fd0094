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
