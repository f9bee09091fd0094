# Checking equality with one generator and three comparisons

## The problem

The recorded cases cover the rules that someone thought of. Equality has to hold for queries that nobody has written yet,
on two links: the reference against Flink, and the native engine against the reference.

## Options

| Option | Outcome |
|---|---|
| Generate logical plans in C++ | Fast, but it skips the SQL planner, and Flink cannot run the result. Not built. |
| Generate SQL and files as a case directory | Chosen. Every engine and the simulator read that format, and a shrunk failure is a test as it stands. Generation takes 10 ms per job in Python. |
| One JVM per job | 15 s for the first two jobs. Replaced by a JVM per worker that reads case paths from standard input. |
| Kill real processes at random times | Kept, because it runs the real store and sinks. It cannot repeat a failure or spill 1,000 rows. |
| One simulator schedule per job | Added. It repeats exactly, and uses memory limits down to 1 KiB. |

The generator tracks only a family of types for each column, and writes DECIMAL results as text, so that the inferred scale is
compared too. It marks a query that depends on an order that Flink leaves open instead of avoiding it: the native link needs
those queries most. The Flink link drops about 11% of queries for that reason.

The reference finds timestamp outliers in a pass of its own and turns them into overrides. That costs one more decoding of
the input, and keeps lookahead out of the merge. The same list drives the Flink oracle.

## What the comparison with Flink found

Outside irregular clock changes, no difference was in the reference's window, lateness or merge logic. The wrong guess was that those are the risk: every
difference came from Flink's planner or type system.

| Difference | Resolution |
|---|---|
| FLOAT with DOUBLE takes the first operand's type | Reproduced (`expr_float_with_double`) |
| A shuffle or UNION ALL drops sub-millisecond digits, after projections have moved below it | Reproduced |
| An unused aggregate can turn slicing off, and VAR_SAMP of a NOT NULL value is -1 | Reproduced ([planner-model.md](planner-model.md)) |
| EXISTS with IS NOT DISTINCT FROM never matches NULL | Refused |
| LISTAGG with FILTER of a NOT NULL argument gives an empty string instead of NULL | Refused |
| A window join of a NOT NULL and a nullable event time is an unbounded join | Refused |
| A legacy HOP in a skipped hour, and a Top-N by signed zeros, lose rows | Added to section 14 of the specification |
| A join with a contradictory condition, and an aggregate over the keys of a ROLLUP, are removed | At first no longer generated, which hid them. Now refused, generated and counted. |
| A tie in Flink's cost model rewrote one SUM | Fails the job where the forms differ ([planner-model.md](planner-model.md)) |

The oracle itself hung when Flink replaced a scan with an empty constant source, for which it waited like for a reader.

## A wrong guess: one difference in 900 jobs means one defect

The generator had learned to avoid what it had once found. With those avoidances removed and a quarter of the jobs aimed at
the optimizer, successive runs on new seeds gave these counts. The differences were fixed between the runs.

| Jobs | 2,899 | about 6,300 | 4,722 | 6,334 | about 3,480 | about 3,000 | 3,451 |
|---|---|---|---|---|---|---|---|
| Differences | 45 | 12 | 5 | 2 | 3 | 4 | 2 |

Many of the first 45 were Flink's own failure on a NULL time attribute in a sink. The rate then stopped falling: each run
found other simplifications of Calcite's, such as `x = 0` replacing -0.0 by the constant, first below a union and then
through a CASE. The next run had no difference in 2,650 jobs, which at that rate can also be chance.

## What the native comparisons found

Legacy windows failed on a NULL event time, which Flink reads as 0. Seven of about 4,300 simulated jobs showed that a checkpoint
could save a new partition before its first override.

A run restricted to Australia/Adelaide and Australia/Lord_Howe, whose clock changes make fire times non-monotonic, crashed the
reference's HOP and CUMULATE: they had derived their timers from their slices. It also showed that a window over such a window
needs the exact sequence of watermarks, so it now runs serially.

## Planted faults

Each of 16 faults was compiled into `62438e1` by itself. The `native` and `simulation` fuzzers then ran seeds 0 to 299, which give
295 jobs, until the first difference. A cell has the seed that failed, or **none** if all passed. Each failing seed and test passes
without the fault. Other tests ran only for faults that both fuzzers missed.

| Fault | `native` | `simulation` | Otherwise caught by |
|---|---|---|---|
| The runs of one step merge by descending partition | 13, a crash | 6, no message | |
| Keep-first deduplication drops a row at the watermark | 1, by late counts | 269 | |
| A checkpoint inside a run omits the watermark of the run's consumed rows | **none** | 27 | |
| A segment of records joins one step although it crosses the step's last offset | 1 | 1 | |
| The sharded interval join's timers do not update `expiration` | **none** | **none** | `test_sharded_interval_join.py` and the case `outliers_interval_join`. Not by 266 native jobs with only interval joins. |
| The sharded interval join's restore loses `expiration` | **none** | **none** | `simulate --count 1000` at seed 501, and `simulation --operator interval` at seed 323, after 85 jobs. Not by `test_sharded_interval_join.py` or `test_recorded_savepoints.py`. |
| OVER retracts rows in time order instead of hash order | **none** | **none** | The case `over_retraction_order`, and `native --operator OVER` at seed 350, after 88 jobs |
| A temporal join keeps the first of two versions with one time | 12 | 12 | |
| A temporal join's restore loses the watermark | **none** | 129 | |
| A row logged for a spilled fragment does not lower its due time | 50 | 91 | |
| A radix partition without rows of a state block gets no header | 45 | 1 | |
| A spilled DISTINCT set ignores its values that are still in memory | 16 | 3 | |
| Spilling a DISTINCT set again frees its earlier runs | **none** | 139 | |
| The first part of a split shard keeps the other parts' rows | 1 | 1 | |
| The JSON fast path leaves the escapes in a nested string | **none** | **none** | `test_nested_values.py`, and the cases `nested_partial_access` and `unnest_forms` |
| `DivideDecimals` gives a negative quotient for two negative operands | **none** | **none** | `DecimalTest`, the cases `expr_decimal_arithmetic` and `expr_numeric_operators`, and the `flink` fuzzer at seed 103, after 99 jobs |

All 16 were caught, but 5 by neither short fuzzer run:

- Both engines share `DivideDecimals`, so no comparison between them can find that fault.
- The 295 jobs have only 60 interval joins that emit rows. Of the tests that were tried and that `make test` runs, only the
  simulator's 1,000 schedules found the loss of `expiration` in a restore.
- No job's rows depended on an escaped string inside a nested JSON value.

## What the runs of 100,000 jobs found after the planner work

Runs of a few hundred jobs after each change had found nothing.

| Run | Finding | Outcome |
|---|---|---|
| 105,800 native jobs | Two aggregates shared the OR of their filters. Building it applied Flink's merging of comparisons, so one lost its NaN rows. | The physical planner combines conditions without rewrites. |
| | A shared operator's late result had one audit entry for two drops. | The check was wrong, and now compares drops. |
| 102,200 native jobs | `run --overrides` skipped an override that raises nothing, and so ended a partition earlier than the reference and Flink. | It is a step now. |
| | Three jobs with memory limits of 1 and 64 KiB did not end in 120 s. The two that were profiled had written checkpoints and output, and were busy firing and spilling fragments. | Open. Seeds 1906005364, 1907003260 and 1909001743. |
| 3,495 Flink jobs | A comparison with a CASE, and IS NULL over a view below a window function | Both are modelled. Simplifying in every merged Calc was wrong for a window function without an aggregate. |
| 3,497 Flink jobs | A comparison of two columns that one branch of a union fills from the same NaN | Seed 1802000700. Flink computes a legacy window's aggregate arguments in each branch, which is now modelled. A window function in between prevents it. |
| About 101,000 native jobs | The first fix of the override that raises nothing gave 18 wrong jobs: its watermark change had the next row's key and undid that row's. | It emits no change. |
| 89,219 native jobs | No row differed. Two jobs timed out. | Open. Seeds 2105002184 and 2120002362. |
