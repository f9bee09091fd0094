# Bug 722: a cast of a DECIMAL's text that overflows by rounding gives a value

Found by the tester of the fixes of SQL. It is a remainder of bug 366.

**How it showed.** `CAST(CAST(m AS STRING) AS DECIMAL(5, 1))` of -9999.950 gave -10000.0, and Flink NULL.

**Cause.** Flink converts the number itself. Lockstep parsed the text, which checks the precision before it rounds.

**Fix.** `BindFromNumberText` checks the rounded value.

**Test.** The case `decimal_text_rounds_to_overflow`.
