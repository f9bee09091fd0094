# Spilling and the memory limit

## Problem

State of 5 times `--memory-limit` may cost twice the CPU, RSS must stay within 25% of the limit, and a DOUBLE sum must
keep its bits. All figures are from a 32-core AMD EPYC machine at a load of 30 to 110, so single CPU times vary by a third.

## Designs

| Design | Status | Figures |
|---|---|---|
| Snapshot and log: a range of keys is replaced by its operator's snapshot, later rows are logged, and both are loaded together | Built | 6 million DOUBLE sums at 5 times the limit: 7.3, 8.0 and 9.3 CPU-s without a limit, 9.0, 9.2 and 12.7 with it |
| Sorted runs merged at firing | **Not built** | None |
| An embedded key-value store | **Not built** | None |

So the comparison is by argument only. Sorted runs merge partial results, which changes a DOUBLE sum's bits, and each
operator would need its own. A key-value store pays a lookup per row and state access. The log needs no code in any
operator, and keeps the order of rows by construction.

Its weakness is a job that updates and fires all its keys all the time, because every load rebuilds a hash table. Vireo
at scale 1 with a third of its state resident wrote 13 GB for 885 MiB of state and took 402 CPU-s instead of 191.
At 5 times the limit it would miss the target; that was not run. State with one key does not spill at all.

## What exceeded the limit

The first runs at 128 MiB, with 4 million events and 300 to 700 MiB of state, took 135 to 199 MiB.

**The allocator.** mimalloc postpones returning a segment's free pages with every further free. Five operators, 2 million events:

| Setting | RSS, MiB | CPU-s |
|---|---|---|
| Default | 142 to 181 | 3.5 to 4.4 |
| No segment cache | 131 to 174 | 2.6 to 5.4 |
| That, and a fixed delay of 10 ms | 117 to 134 | 4.2 to 5.9 |
| No delay | 106 to 111 | 5.8 to 8.5 |
| Chosen: no delay only above 85% of the limit (1.6 million events) | 113 to 138 | 2.2 to 5.2 |

The rest was found one at a time, at a limit of 128 MiB:

| Cause | Change | RSS before | After |
|---|---|---|---|
| A reference operator's size omitted its keys and lagged by half, and a log expands tenfold in it | Count keys, extrapolate, and weigh logged rows | 136 to 244 | 109 to 135; 176 with large distinct sets |
| One epoch's rows become 3 KB each in a reference operator | Epochs of an eighth for such jobs | 115 to 149 | 99 to 112 |
| A combiner's flush copies all its state | Flush at an eighth of the state budget | up to 152 | up to 134 |
| 40 sinks each build a file after a checkpoint | Admit publishers by bytes | 164 | 116 |

Blocks of 16,384 instead of 65,536 groups, files of 8 instead of 32 MiB, and 32 MiB set aside for code were not measured alone.

Wrong guesses:

- That Vireo's excess came from its epochs. With batches of 1,000 rows it took 118 MiB instead of 121. Sampling RSS
  showed a spike after each checkpoint instead.
- That each logged row creates a group. For repeated keys that loads too early, so the growth per row is now measured at
  each replay. It gained little: Vireo at scale 1 wrote 13.2 instead of 14.1 GB, and at scale 0.08 no less.
- That a backfill's memory grew with its backlog. `getrusage` had reported the peak of the test process, from before `exec`.

## Without memory pressure

Six million groups have 237 MiB of state and took 731 to 935 MiB. Holding at most 64 MiB of snapshots, with the rest in the
spill file, together with store objects of 16 instead of 32 MiB, gave 614 to 658 MiB. Smaller blocks and files gave 557 to
594. Vireo at scale 1 went from 2,547 to 1,985 MiB. Huge pages cost about 100 MiB of the rest and the allocator's delay
about 150; without the delay the job took 7.2 CPU-s instead of 4.2, so both stay.

## Checkpoints during a burst

Each checkpoint wrote all unfired groups of a firing window again, so its delay was 67 to 122 ms in the median of a run,
and at most 140 to 392 ms. The window no longer changes, so its blocks are now reused: 12 to 58 ms, and at most 63 to
93 ms. The first checkpoint of a burst and any compaction still copy all that remains on the data path. Copying on the
thread that writes to the store should remove that, and was not built.
