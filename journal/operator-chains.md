# Chains of keyed operators on all shards

## Problem

A deduplication below an interval join ran from its scans in one instance, at about 50,000 events per second. So did every other operator that needs the watermark
which a derived row meets, or the order in which its inputs interleave ([derived-row-order.md](derived-row-order.md)).

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| More rules of the form "this row is never late, so any watermark will do" | The billing chain has none. A deduplication emits rows at its watermark, and a late win observes which of them have arrived. |
| One instance that stamps all rows, as for OVER | Every row passes one thread and one node. |
| The producer stamps its rows | The consumer's watermark depends on the consumer's other inputs, so a producer could not be shared. |
| Send the sequence of watermarks to every shard of the consumer | Chosen. It was once rejected as one message per record and shard. One instance first reduces the partitions' changes to the tables': one for each step in append order, and at most one for each millisecond of event time in watermark order. |

In the reference, one record or one change of a scan's watermark travels along one path to the root. So a row's rank is the number of the next entry of the timeline, its
record's order key if it has one, its producer, and that producer's own order. A timer's entry follows from its fire time, so timer operators are unchanged, and
so are all consumers: the existing reordering operator holds the rows, with entry numbers in place of fire times.

## When an entry is complete

The runtime gives an operator only the least watermark of its producers. That is too little: if the left input is ten minutes ahead, its rows of those ten minutes precede the
right input's next row. Three designs were dropped before they were built:

| Design | Fault |
|---|---|
| Wait for the join's next output watermark | A late win causes a result and no watermark, so a quiet input would hold it for good. |
| A flag "nothing is pending" from each shard | A spilled shard cannot withdraw it. |
| Joins process each epoch to its end | No row budget, and no spilling by key group. |

Instead the timeline adds an entry after the last record of each epoch, so all progress is an entry number that only rises. A join inside a chain reports 2^62 plus that number as its
watermark, and the runtime's minimum over shards and spilled fragments needs no change. The only change to the runtime is that an input without key columns goes to all shards.

In watermark order, timers follow the cut, which follows the slowest table. An entry that raises a faster table would wait for that cut, and with it every later entry. So a producer
that reads only some of the chain's tables has a timeline of its own. That also holds in append order, so that a change of order keeps the state.

## The order of a sharded join's results

A result has the rank of its input row or watermark, a short sort key, and a counter of its shard. For a temporal join that key is the key's timer and the rank of its first due row.
For an interval join it is a phase, which interleaves the shard's results with the resolver's, or the padding timer. The resolver is itself an operator of the chain, and so needs no
queue. A temporal join whose own order is not needed asks only for the entry and record of its left rows, which keeps the ranks of the billing chain short.

## What remains serial

- A query that a release up to 0.3.0 started keeps its operators (`first_chained_start_id`). The first attempt recognized such queries by their state names, but an edit plans without
  those names. Converting the state would need an importer from each reference operator to its native one. So the rules of the earlier planner cannot be deleted yet.
- An interval join above an outer one, because its completeness marker is the lower join's minus its own reach, and the leader only takes minimums.
- A temporal join directly over tables, unless its consumer needs a chain. It could be chained as it is; the CPU cost was not measured.
- A join whose input repeats a rank, after UNNEST. Two shards cannot order the copies.

## Checks

`tools.fuzz --chains` draws up to five operators over each other. Half of the queries end in a hash of a LISTAGG without a key, which shows any change of order. It found a late row that was
reported twice, and a missing sort key when a temporal join had exactly one due row.

## Cost

One run of `workloads/billing/invoices.sql` from the generator, in append order with a TTL of 10 s and an interval of 5 s: 17.1 CPU-seconds for 8.8 million events. It ran under `perf` at a load
of about 160 on 32 cores, before the interval join moved to runs, and its output was not checked. Page faults were 21%, the generator about 9%, and `memcmp` and sorting 11%.
The next steps are a run on an idle machine, and sorting held rows by a fixed-size prefix of their ranks.

## Bug 453: a change of order that needs a chain

A window over a bounded OVER and another table is chained only in append order. A change of `scan.order` is therefore refused, which is safe, but the error named only `--operators` and the
release. It now names the option too. Chaining that form in both orders would permit the change; its cost in watermark order was not measured.
