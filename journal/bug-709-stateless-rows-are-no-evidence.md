# Bug 709: a table's first window query is refused because only stateless queries have read its rows

Found by the tester of the fixes of starts and operators.

**How it showed.** After 2,000 rows, one malformed record before the start, or one expired partition, refused an added window query.

**Cause.** Only ordered positions counted as rows that the job had read.

**Fix.** Any row lets the search skip malformed records. Unordered positions have no watermark, so for an expired partition the edit reads their last rows again. If 16 remain, their event times give the bound.

**Cost.** The query's first window then follows those rows, and the gap is announced.

**Test.** `test_the_rows_of_stateless_queries_are_evidence`.
