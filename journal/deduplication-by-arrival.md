# Deduplication by PROCTIME()

## Problem

Most published deduplications sort by `PROCTIME()`. Flink's operator never reads that value: it emits a key's first row at once. So the canonical order determines its result.
But every other keyed operator with one input emits from timers, and its consumers order its rows by fire time.

## Options

| Option | Verdict |
|---|---|
| A mode of the event-time operator | Not built. Its rows would have neither fire times nor a table's order keys, so each consumer would need a third rule. |
| A reference subtree | It has one instance. It remains the fallback when an input is not native. |
| **A join stage with one input** | Chosen. An interval join's results are also caused by input rows, and chains already rank those on all shards. |

The timeline had one clock, its root's. A deduplication inside a chain reads fewer tables than the root, so each node now has its own.
A ROW_NUMBER keeps all its input columns, as in Flink, which made `SELECT *` read the `PROCTIME()` column. Pruning now drops that one.

## What the recordings showed

- It is the first operator that stamps a key before the first watermark. The oracle stamped those with the least time, so one of 51 rows differed. The specified clock gives them the first
  watermark. The oracle's now counts from that watermark; the event-time case in watermark order records the same rows as before.
- My first case joined the deduplication with its own table, and 6 of 128 rows differed, all pairs of a record with itself. Flink leaves the order of one record's two paths open.
  The case now joins a second table with the same records.
