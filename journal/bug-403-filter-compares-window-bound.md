# Bug 403: a FILTER that compares a window bound with itself changes the order of ARRAY_AGG

Found by the Flink fuzzer, on seed 1799451433953.

**How it showed.** Beside `MIN(tag) FILTER (WHERE window_end = window_end)` in a HOP, ARRAY_AGG gave `[0,18]` where Flink gives `[18,0]`.

**Probable cause,** not confirmed: Flink reduces the comparison, so the aggregate reads no window bound and merges slices. Lockstep still sees the bound, and
aggregates each window in input order.

**Open.** No fix was attempted.

**Test.** The case `aggregate_filter_compares_window_bound`.

**Closed by a refusal.** The remaining forms are refused in new and edited queries, and their cases are in `tests/refused_cases`. See [refusals-as-findings.md](refusals-as-findings.md).

**Stored queries** are now refused too: see [stored-refused-queries.md](stored-refused-queries.md).
