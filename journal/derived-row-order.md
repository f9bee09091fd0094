# Ordering derived rows without a shared watermark sequence

## Problem

The reference pushes one record at a time through a tree of operators, so every operator sees every watermark and one
total order of rows. Shards see neither: a window result leaves whichever shard owns its key, whenever that shard has
budget. Downstream DOUBLE sums, ties and lateness must come out as in the reference all the same.

## Options

| Option | Cost | Verdict |
|---|---|---|
| Send every watermark change to every shard | Up to one message per record and shard | Grows with the cluster |
| Run everything after the first window in one instance | One core for `hot_items_*`, which rank millions of groups | Kept only as the fallback |
| Give every derived row a sort key and reorder before every consumer | At least 33 bytes and a sort per row | Pays for an order that most consumers ignore |
| Attach only what each consumer can observe | Nothing for any of Vireo's cascades | Chosen |

The first two were rejected by this arithmetic and not built.

## What a consumer can observe

`ReplaceOperators` gives each stream an origin and applies these rules.

- **Rows of tables** carry their order key. Its watermark is the operator's watermark on arrival, also over a union or a
  join of tables, because every other partition is at or ahead of it.
- **Rows of window timers** precede the watermark that fired them, so they are never late. They carry nothing unless the
  consumer depends on order. Then they carry a sort key, (fire time, window end, window start, key, sequence), and the
  consumer holds them until its watermark reaches the fire time. Each arriving batch is sorted at once and released by a
  merge, so that no step sorts a whole window.
- **A Top-N or window deduplication** never waits. It compares the sort key as its last criterion, and needs none if its
  PARTITION BY and ORDER BY cover the upstream key. A floating-point sort column does not count, since 0.0 and -0.0 tie.
- **A window join** emits the rows of a key in their order of arrival. So a demand for ordered output passes through it
  to its inputs, and is part of its state id. Every other operator attaches sort keys without a change of state.
- **Keep-first deduplication** stamps each row with its fire time minus 1. That is exact for a row at the watermark,
  which is the only kind that can be late downstream. For other rows the true watermark is lower, but no window that
  contains the row fires in between.
- **A serial operator** has one instance and reads the watermark changes of its tables. It stamps its rows with
  (its output watermark, partition -1, a sequence number), so its consumers treat it as a table.

An interval join over tables that [cannot be divided by key](sharded-interval-join.md) is a native serial operator. So is
one over the rows and timers of a single table ([ranking-and-joins.md](ranking-and-joins.md)). These run whole, from their scans,
in one instance, with reference operators for all but their stateless nodes and interval joins:

| Subtree | What the exact sequence decides |
|---|---|
| SESSION over timer rows | Whether a session has fired when a touching row arrives |
| Keep-first after a window in a local time zone | A repeated hour fires after its `window_time`, so rows can be late |
| Over a union with a derived input: an order-sensitive operator, or HOP or CUMULATE that can see late rows | How the inputs interleave |
| Any other interval join over derived rows | Which rows are still cached |
| A window join with a serial operator upstream and an input that can be late | The lagging input sets the watermark for both |
| A derived time or window column that does not trace back to its timer | Whether it is late. The binder refuses the one known source, the padded side of an outer join |

## Keep-first rows in append order

A row at its own table's watermark fires when that watermark is passed. In append order another table of the consumer can then be
behind, and the row is not late. The fuzzer found this once in 8,000 jobs.

| Option | Result |
|---|---|
| Run the subtree serially | Built first. It takes one core, and a checkpoint from watermark order has no state for it. |
| Decide when the row enters the deduplication | Impossible: it depends on which table advances first afterwards. |
| Send the consumer's watermark changes to every shard of the deduplication | Rejected: it needs a broadcast, and consumers could no longer share the deduplication. |
| Send only those rows through one small operator that sees the changes | Chosen (`native/consumer_watermark.h`). It starts empty beside restored state. |

Lowering the row's watermark is not enough. The consumer can reach exactly that time while the row still waits in a shard, so the
operator also holds its output 1 ms back and moves the row's fire time.

## Checks

`tests/integration/queries/test_derived_order.py` runs one query for each rule against the reference. Ten faults were planted, five
in these rules and five in the operators. Eight were caught, two of them first by the assertion on which queries are native. The
tests missed an unordered join input, because the join had the key of its upstream aggregate, and an `expiration` that was
not restored, which only a late row directly after the restore can observe. Each now has a test aimed at it.

## Wrong guesses

- At first every union with a derived input was serial once rows could be late. TUMBLE and window joins only judge a row by
  its own watermark, so they stay native.
- The first list of fallbacks lacked the last two rows. Both came from checking "timer rows are never late" and "a row's
  own watermark is the operator's" against each operator.
- Stamping keep-first rows is not enough for HOP and CUMULATE. A late row makes the aggregate fire that key's due
  windows first, while another shard may still hold earlier rows. Those consumers, and every reference operator, reorder
  keep-first rows even if their aggregates ignore order.
- A sharded reference operator has one watermark, which each row raises. Rows of a table would raise it ahead of derived
  rows on the other input of a join, so that combination is serial under `--operators reference`. For the same reason,
  replaying a spilled log one input at a time made rows late; the inputs of an epoch are now replayed together.
- A table's last row can raise its watermark beyond the cut and then to infinity. A serial operator postpones that second
  step until the cut catches up, so that no stamp exceeds the watermark that its consumer is given.
- A serial operator queues its input, not its output. One hot key of an interval join can turn an epoch of 65,536 rows
  into tens of millions, whereas queued input lets each step stop at its row budget.
