# Updating results

## Problem

GROUP BY, keep-last deduplication and Top-N without a window were refused, and with them five of Nexmark's queries (q15 to q19). Flink's changelog for them
changes with its settings, but its final table does not. So the promise is about the table after each checkpoint.

## When a change is emitted

| Option | Verdict |
|---|---|
| For each row, as Flink does | The reference does this. Output is published only at checkpoints, so all but a key's last change would be encoded for nothing. |
| At the end of each epoch, as due work | Not built. It needs no new call, but repeats a busy key about ten times in a checkpoint, and far more in a backlog. |
| **In `Operator::Flush`, before a checkpoint, and when a record leaves the table** | Chosen. The burst is bounded by the table's 64 MiB. |

A shard is divided between checkpoints, so a snapshot also lists the keys that have not been emitted. Rows of tables arrive in order even for a
COUNT. Otherwise a table that is flushed in the middle of an epoch could publish a value that no prefix of the canonical order has, and `verify` would report it.

## State

`RecordTable` is a `KeyTable` in front of runs in which a key's last entry wins. A key is read from the runs when it enters the table, and a flush writes only changed records.

- The window aggregate's DISTINCT sets were not reused. They are one value of their group, so q15's single key would be written whole at each checkpoint, and could not spill.
  Each pair of group and value is a key instead, with one bit for each FILTER, and the call becomes a plain one over the first occurrences. The top bits of its hash are the group's,
  because a shard owns a hash range.
- Keep-last deduplication is a Top-1. A key's rows are an array of pointers, so an insertion moves 16 bytes for each row.
- With a TTL the operator is the root of a chain. `ExpiringStage` passes rows whose clocks span less than the TTL, so a group can expire only at its first row of a batch, and the updates stay columnar.

## No deletions

With the rank in its key, a Top-N over appended rows only replaces rows. Only a filter above the operator could delete one. Deletions would need a row kind in every encoder, and the
previous verdict of the filter in the state, so they were not built. The planner accepts the conditions that cannot become false again.

## CPU

The official queries and generator, with the event time as a top-level JSON field, from four files into `blackhole`. CPU-seconds per million events on a 32-core machine at a
load of 20 to 60, so these only steer. Lockstep: the whole process for 5 million events, 2 threads, three runs that alternated with the build before. Flink 2.2.0: one run of 5 million
events less one of 1 million, with the profiles of `tools/flink-baseline` (`tuned` at parallelism 2) and without mini-batch. These runs compared no rows; separate runs of the same 5 million events into `print` left the tables of the reference.

| Query | Lockstep | Before DATE_FORMAT reused a second's text | Flink, RocksDB | Flink, heap | Ratios to Lockstep's median |
|---|---|---|---|---|---|
| q15 | 0.27 to 0.34 | 0.33 to 0.45 | 10.7 | 4.4 | 34, 14 |
| q16 | 0.56 to 0.95 | 0.90 to 1.02 | 33.4 | 7.2 | 40, 8.7 |
| q17 | 0.27 to 0.30 | 0.38 to 0.40 | 10.0 | 4.4 | 34, 15 |
| q18 | 0.72 to 0.86 | 0.90 to 0.95 | 15.4 | 4.4 | 21, 6.1 |
| q19 | 0.88 to 1.30 | 1.00 to 1.08 | 15.4 | 6.8 | 17, 7.6 |

q18 and q19 do not call DATE_FORMAT, so their two columns show the noise. With q16 they **miss** a tenth of the CPU of Flink's heap backend. In their profiles the kernel's zeroing of new pages takes 19 to 28%,
and for q18 and q19 `memmove` takes 18%: a flush copies each row into a string, a column, an entry and a segment. With `--memory-limit 96MiB` the five took 0.48, 1.49, 0.45, 1.20 and 1.18,
with a peak RSS of 86 to 98 MiB, against up to 841 MiB without a limit.

## Wrong guesses and faults found

- I forwarded `Flush` through two of the three wrappers of an operator. Above a chained join nothing was then emitted. The recorded cases passed; the native and simulation fuzzers found it within 70 jobs.
- The columns of first occurrences were appended after the chain's clock column, so with a TTL a DISTINCT call read the clock as its filter. The recorded cases found that.
- One of about 1,450 generated jobs that could draw a TTL differed from Flink. The oracle sampled its TTL clock only after a partition's last row and its end together, and so missed the first finite watermark.

## Not built

Deletions; a combiner before the exchange, so one busy key is limited to one thread; edits of an updating query, which could emit all keys again; `ORDER BY` processing time.

## Bugs 465 and 466

- **465.** Flink chose another operator for two forms of ROW_NUMBER. It removes a constant or repeated sort key, so `ORDER BY constant, ts DESC` keeps the last of equal times, and a Top-N the first.
  And it finds a rank bound in `r <= n`, `r = n`, `r <= 2.0` and `r < 2 OR r = 2`, where Lockstep filtered an OVER count, which drops late rows. Both are refused.
- **466.** `verify` reported missing rows for a killed job with a TTL over a `UNION ALL`, in both kills at a memory limit of 16 KiB and in neither without one. The tables were right. It assumed that a checkpoint
  has applied all rows up to its cut, but a chain with several producers releases them within a row budget. It now requires only the rows up to the saved watermark there, and all of them after a stop.
