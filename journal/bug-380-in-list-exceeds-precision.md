# Bug 380: An IN list with two integers beyond a DECIMAL's precision fails the job

Found by the tester of billing queries. Release 0.2.0 gives Flink's rows.

**How it showed.** `discount_percent IN (10, 25, 50, 100, 200)` over a DECIMAL(4, 2) fails on the valid value 12.50: "a NOT NULL DECIMAL
expression overflows". The error suggests skipping that record. Without the 200, the job gives Flink's rows.

**Promise.** An unsupported query is refused at plan time, and the rows of any other equal Flink's.

**Cause.** Each integer is cast to the column's type, and the list becomes an OR. `MayRewritePredicate` (overflow_guards.cpp) guards an OR with several
operands that may overflow, so each row that reaches such a constant fails.

**Test.** The case `in_list_exceeds_decimal_precision`.
