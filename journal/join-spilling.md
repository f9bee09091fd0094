# Spilling joins

## Problem

An interval join, and a window join with a hot key, could not be divided by key, so they were paged by the kernel. At 5 times the memory
limit an interval join took 28 times the CPU. Its snapshot copied all state, and stopped the data path for 400 to 600 ms at 3 million rows.

Figures are CPU-seconds without a limit and at 128 MiB, on 2 threads, with the generator's time included. They are single runs on a machine with
a load of 40 to 90 on 32 cores, where the same run without a limit varied between 1.5 and 4.3. Only large differences count. The spill file was in the page cache.

## Window join

It has no result before its window fires, so it only appends rows to blocks of 4,096, which become pages under memory pressure. At firing it
indexes the smaller side and streams the other. A paged build side of more than three chunks is first partitioned by key, up to three times. A hot key
stays one partition and is joined chunk by chunk.

| Decision | Chosen | Rejected without building it |
|---|---|---|
| When to partition | At firing, when the size is known, and not at all if one side is small | When spilling, into a fixed number: quadratic beyond that number of chunks |
| Order of results | A sort key from the numbers of both rows, so any order of emission will do | Emitting in nested-loop order, which needs one side of a hot key in memory |
| A snapshot during firing | Rows with their numbers and a cursor in those numbers, which survives a division by key | A cursor of positions |

| Job | State, MiB | No limit | 128 MiB |
|---|---|---|---|
| Keys of 250 bytes | 602 | 3.1 | 3.9 |
| Keys of 10 bytes | 294 | 7.0 | 9.0 |
| 90% of one side on one key | 621 | 9.1 | 10.3 |

## Interval join

Any input row can match any spilled row.

| Option | Result |
|---|---|
| The runtime's spill by key group, with a log of rows | Chosen for shards with many keys. It delays matches, and does not help a hot key or a single instance. |
| Sorted runs with Bloom filters | Not built: a read per run and false positive, and merges |
| Only the rows in pages, with the index in memory | Not built: the index has the keys, and is half of the state |
| Blocks in pages with their 32-bit key hashes, which each batch scans | Chosen for the rest. It costs about 1 ns per spilled row and batch, and the join's algorithm is unchanged. |

Keys are random in these jobs, with 1.3 rows each, and 7% of the rows are also on the other side.

| Keys | State, MiB | No limit | By time | By key group |
|---|---|---|---|---|
| 250 bytes | 650 | 2.6 | 5.7 | 2.7 |
| 10 bytes | 485 | 3.6 | 13.9 | 4.8 |
| 250 bytes, one instance, final code | 696 | 3.9 | 3.4 | |
| 10 bytes, one instance, final code | 495 | 4.5 | 8.9 and 10.0 | |

So one instance with short random keys takes 2.0 to 2.2 times the CPU, just above the target. Its cost per row also grows
with the spilled state, unlike that of the spill by key group.

These changes were made one after another. Two jobs have 6 rows that each match all 2 million of the other side, without a key or on a hot
key, and take 8 to 10 s without a limit.

| Change | Job | Before | After |
|---|---|---|---|
| Read single values of a page if few rows of it are needed | Random keys of 250 bytes | 4.6 | 3.6 |
| Visit a row's partners by block instead of by time | No key | 57 | 52 |
| For a new row's timer, load only the key's rows that expire next, instead of those near the row's own time | No key | 52 | 23 |
| Keep a page whole if half of its rows are read | No key | 23 | 24 |
| Keep the prepared rows and the search between calls | Hot key | 51 | 29 |
| Stream the blocks in which one key is dense, instead of indexing their rows | No key; hot key | 23; 29 | 15; 15 |
| Look for a key's timer only if the key may have a later row, and read single entries of a block's index (not measured apart) | Random keys of 10 bytes | 20.6 | 13.9 |
| Move queued input to pages; as one instance, limit it (RSS 263 to 140 MiB; 231 to 144 MiB) | Hot key; no key | 15; 16 | 10.5; 11.4 |
| Two bits per key in a batch's filter; not kept, because the hits were true ones | One instance, 10 bytes | 12.3 | 11.4 and 12.8 |
| A second filter for the keys that may have a later row | The same | 12.3 | 8.9 to 10.0 |

## Snapshots

Full blocks are immutable and shared with the thread that stores them. Rankings pin their columns, and copy only NULL flags and row numbers.
The longest checkpoint delay in ms, with 3 million rows and a checkpoint every 500 ms, includes the epochs before the cut:

| State | Release | Now |
|---|---|---|
| Interval join | 615 | 27 |
| Keep-first deduplication | 163 | 41 |
| Top-N | 90 | 35 |
| Window deduplication | 38 | 36 |
| Window join | 27 | 96, and 34 at its second checkpoint |

## Wrong guesses

- The first comparison showed both spills at the same cost. The runtime was still spilling the join by key group beside its own pages, so
  the figures for "by time" were those of a mixture, and the runtime's spill became cheaper afterwards.
- With spilled key groups the resolver took 100 MiB: each group reports an evicting row for nearly every watermark, and all reports wait for the
  last group. They are now merged when they pile up.
- The cost of a hot key was first put down to reading pages in order of time. The profile showed B-tree insertions instead: each batch
  loaded the key's rows of its whole range of disorder, only to find the timer.
- A row that outlives its expiry time was accepted as the witness of its key's timer. A later row can evict it while the timer stays, which
  changed the order of padded rows in one seed of 400.

## Open

- All partners of one row are emitted in one step.
- A join whose output is ordered loads the index entries, 12 to 18 bytes each, of all partners of a batch.
- An outer side keeps one byte in memory for each spilled row of a block that has a match.
