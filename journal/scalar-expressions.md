# Scalar expressions: one kernel for two evaluators

## Problem

The reference evaluates one row at a time and the native engine one column at a time. About 150 functions written twice
would drift apart, and each must also equal Flink.

## Options

| Option | Result |
|---|---|
| Call the row form from the column evaluator | 65 to 470 ns per row, because every argument is boxed in a `Value`. The watermark expression alone (66 ns) would use a ninth of the budget of 600 ns per event. |
| Write a column loop by hand for each function | Not built: the semantics would exist twice. |
| Derive both forms from one C++ function with a template (`typed_kernel.h`) | Chosen. 0.6 to 2.7 ns per row for primitive operations. |

The parameter types of the function select the loop. A constant is a column of one row, and the loop for a vector with
constants keeps them in registers. A function that cannot fail also computes its NULL rows, so its loop has no branch.

AND, OR and CASE work on byte masks. An argument is evaluated for all rows unless it can fail or builds strings; then its
input columns are gathered for the rows that reach it.

Later changes, in ns per row from `expression_benchmark`. The machine was busy, and the second run also switched to mimalloc,
so the gains of the string functions are not separated from that.

| Change | Before | After |
|---|---|---|
| Skip ASCII eight bytes at a time (`SUBSTRING`) | 45 | 18 |
| The same test, and a loop over a span (`LOWER`) | 81 | 39 |
| Compare short strings without a branch (`IN` with three strings) | 10.9 | 7.8 |
| Append digits one by one (`DATE_FORMAT`) | 111 | 102, within noise |

## What reading the runtime source missed

The functions were written from Flink's source. A first comparison of 516 expressions on 120 hostile rows still found 41
that differed, nearly all because Calcite rewrites an expression before any code is generated:

- The common type of FLOAT and DOUBLE is the first of the two. We had assumed DOUBLE.
- `x + 0` is removed, `x = x` is true for NaN, and `NOT (x < y)` becomes `x >= y`.
- `a * b IS NULL` becomes `a IS NULL OR b IS NULL`, which misses a DECIMAL overflow.
- Comparisons of a column with several constants merge into one search, which tells 0.0 from -0.0. Our first version merged
  them for any expression; Flink does so only for a column, a field or a cast.

640 random expressions then found that `IN` casts its candidates to the type of the value. The chosen list had contained
`qty IN (1, 2.5, 3)`, but no row with `qty = 2`.

## Transcendental functions

Results that differ between JDK 21 and glibc 2.36 on x86-64, of 200,000 arguments between 0 and 20:

| `log` | `log10` | `exp` | `pow` | `sin` | `cos` | `tan` | `atan` | `tanh` |
|---|---|---|---|---|---|---|---|---|
| 62 | 20,119 | 537 | 197 | 423 | 375 | 766 | 8,600 | 10 |

A second sample of the same size tried other libraries. The JVM's x86 intrinsics are not fdlibm, so Flink's own values
depend on the processor family, and no port of fdlibm can match them.

| Against JDK 21 | `log` | `log10` | `exp` | `pow` | `sin` | `cos` | `tan` | `atan` | `tanh` |
|---|---|---|---|---|---|---|---|---|---|
| JDK 21 without intrinsics (fdlibm) | 9,909 | 20,586 | 19,325 | 19,392 | 6,833 | 6,764 | 7,409 | 0 | 0 |
| SLEEF 3.5.1 | 1,612 | 1,346 | 19,635 | 3,322 | 3,371 | 3,600 | 2,432 | 9,510 | 8,868 |

One differing row is too many, so they are refused. `POWER` with the exponents 2 and 0.5 matched a product and a square root
on every value compared.
