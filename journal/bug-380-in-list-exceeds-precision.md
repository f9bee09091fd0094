# Bug 380: An IN list with two integers beyond a DECIMAL's precision fails the job

Found by the tester of billing queries. Release 0.2.0 gives Flink's rows.

**How it showed.** `discount_percent IN (10, 25, 50, 100, 200)` over a DECIMAL(4, 2) fails on the valid value 12.50: "a NOT NULL DECIMAL
expression overflows". The error suggests skipping that record. Without the 200, the job gives Flink's rows.

**Promise.** An unsupported query is refused at plan time, and the rows of any other equal Flink's.

**Cause.** Each integer is cast to the column's type, and the list becomes an OR. `MayRewritePredicate` (overflow_guards.cpp) guards an OR with several
operands that may overflow, so each row that reaches such a constant fails.

**Test.** The case `in_list_exceeds_decimal_precision`.

**Fix, for conditions.** In a WHERE, a HAVING or the condition of a CASE outside a predicate, NULL and FALSE act alike, and such a constant forms no range.
`HasOperandOverflow` no longer counts it there. OR chains and BETWEEN with integers cast no constant, and were not affected.

**Open.** As a BOOLEAN result or under a negation, Flink's value depends on whether the operand is declared NOT NULL. Lockstep fails the job, or gives NULL
for Flink's FALSE with one such constant: `selected_in_list_exceeds_decimal_precision` and `not_null_in_list_exceeds_decimal_precision`. NOT IN fails
the job, as in 0.2.0; Flink drops every row.

**Failed attempt.** Omitting the guard for a nullable operand gave Flink's rows for nullable columns. But the logical plan has lost the NOT NULL of a source
column, so failures became wrong rows for those. The binder would have to record it in the comparison.

**Closed by a refusal.** The remaining forms are refused in new and edited queries, and their cases are in `tests/refused_cases`. See [refusals-as-findings.md](refusals-as-findings.md).

**Stored queries** are now refused too: see [stored-refused-queries.md](stored-refused-queries.md).
