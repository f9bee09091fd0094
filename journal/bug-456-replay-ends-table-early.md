# Bug 456: a replay ended each table at its own last record

## Problem

Two live chain jobs passed `verify`, but had rows that `reference --store --end-input` lacked. I ran 50 fuzzed chain jobs on live Kafka input, in both orders, stopped
them, and compared their committed rows with each replay.

| Replay | Jobs with a committed row that it lacks |
|---|---|
| `verify`, and `reference --store` | 0 |
| `reference --store --end-input` | 2, both in append order |
| A bounded backfill with the exported overrides (10 of the jobs) | 1 |

So the jobs were right. A quiet table holds its watermark while the job passes it. The replay ended it instead, and the other tables' later records met a higher watermark.
The fix of bug 85 had deferred the ends, but only in the export, and only after idleness.

## Fix

Invariant: a replay that ends its input has the rows of one that does not, and then more. Both the export and `--end-input` now end every unbounded table in append order
after all steps. That includes a job's only table, whose last watermark was replaced by the end. Afterwards, none of 40 of those jobs lacked a row in any replay.

Watermark order is unchanged: a job never passes a quiet partition there without an override, which the replay has.
